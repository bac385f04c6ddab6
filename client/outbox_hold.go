package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/client/session"
)

// A text is failed or cancelled only with proof that no recipient shows it. Without proof it becomes MessageHeld.

// mayBeShown reports whether a recipient may have the whole text, although a mailbox lacks a fragment.
func (e *outboxEntry) mayBeShown() bool {
	isComplete := !slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.isAbsent() && !fragment.MayBeRead })
	mayBeRead := isComplete && slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.MayBeRead })
	return !e.MessageID.isZero() && (e.WasHeld || mayBeRead || e.HasStaleCopies && !e.Fragments[0].isAbsent())
}

// recordAttempt adds round to UnansweredRounds. Of the rounds up to indexRound it keeps the newest, which a later rollback would include.
func (f *outboxFragment) recordAttempt(round, indexRound uint64) {
	indexedCount, _ := slices.BinarySearch(f.UnansweredRounds, indexRound+1)
	f.UnansweredRounds = append(slices.Delete(f.UnansweredRounds, 0, max(indexedCount-1, 0)), round)
}

// discardAttempts takes a round whose submission was refused or aborted.
func (o *outbox) discardAttempts(round uint64) {
	for _, entry := range o.entries {
		for _, fragment := range entry.Fragments {
			if position, isFound := slices.BinarySearch(fragment.UnansweredRounds, round); isFound {
				fragment.UnansweredRounds = slices.Delete(fragment.UnansweredRounds, position, position+1)
				o.db.SaveRecord(entry)
			}
		}
	}
}

// markUncommittedAttempts sets MayBeRead for each unanswered attempt whose round index shows as not committed.
// An index does not distinguish an aborted round from one that a restore of the servers has erased.
func (o *outbox) markUncommittedAttempts(index session.Index) {
	for _, entry := range o.entries {
		for _, fragment := range entry.Fragments {
			isUncommitted := func(round uint64) bool {
				return (round != fragment.AttemptRound || !fragment.isInFlight) && index.IsUncommitted(round)
			}
			if !fragment.MayBeRead && slices.ContainsFunc(fragment.UnansweredRounds, isUncommitted) {
				fragment.MayBeRead = true
				o.db.SaveRecord(entry)
			}
		}
	}
}

func (f *outboxFragment) isAbsent() bool { return !f.IsStored && f.AttemptRound == 0 }

// holdEntry stops sending a text, and keeps its envelope for a retry.
func (o *outbox) holdEntry(entry *outboxEntry) {
	o.removeEntries(entry)
	held := *entry
	held.IsPartlyShown = entry.IsPartlyShown || entry.Deadline != nil
	held.AbandonedState, held.Deadline, held.IsAnnouncement = "", nil, false
	o.db.PutValue(buildHeldKey(entry), &held)
	o.setMessageState(entry, MessageHeld)
	o.observer.handleFinishedEntry(entry, MessageHeld)
}

// holdEnvelope keeps an entry that is no unsent text until takeHeldEnvelopes. The text of a retransmission is held meanwhile.
func (o *outbox) holdEnvelope(entry *outboxEntry) {
	o.removeEntries(entry)
	held := *entry
	if held.MessageID = held.ResentID; !held.ResentID.isZero() && o.findEntryMessage(&held) == nil {
		return // The member has deleted the text.
	}
	o.putHeldEntry(&held)
	o.setMessageState(&held, MessageHeld)
}

func (o *outbox) putHeldEntry(entry *outboxEntry) {
	for entry.MessageID.isZero() && o.db.HasKey(buildHeldKey(entry)) { // The outbox reuses the numbers of held entries.
		entry.Number++
	}
	o.db.PutValue(buildHeldKey(entry), entry)
	o.trackHeldEntry(entry)
}

// awaitsRetry reports whether only the member releases the held entry e.
func (e *outboxEntry) awaitsRetry() bool { return !e.MessageID.isZero() && !e.IsResend }

func (o *outbox) trackHeldEntry(entry *outboxEntry) {
	if !entry.awaitsRetry() {
		o.heldConversationIDs[entry.ConversationID] = true
	}
}

// takeHeldEnvelopes removes and returns the conversation's held entries that need no retry, in their former order.
func (o *outbox) takeHeldEnvelopes(conversation *conversationRecord) (entries []*outboxEntry) {
	delete(o.heldConversationIDs, conversation.ID)
	for _, entry := range o.messages.listHeldEntries(conversation.ID[:]) {
		switch {
		case entry.awaitsRetry():
		case !entry.MessageID.isZero() && o.findSentEnvelope(entry) == nil: // The original has expired.
			entry.IsResend, entry.ResentID, entry.OriginalRound = false, identifier{}, 0
			o.putHeldEntry(entry)
		default:
			o.db.Delete(buildHeldKey(entry))
			o.updateMessage(entry, func(message *messageRecord) { message.State = MessageDelivered })
			if entry.MessageID, entry.message = (identifier{}), nil; entry.Route.Kind != routePost || conversation.State == ConversationActive {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b *outboxEntry) int { return cmp.Compare(a.Number, b.Number) })
	return entries
}

// listNameEntries returns the entries for which isNameForContact holds.
func (o *outbox) listNameEntries(conversation *conversationRecord) []*outboxEntry {
	return slices.DeleteFunc(o.listEntries(conversation), func(entry *outboxEntry) bool { return !entry.isNameForContact() })
}
