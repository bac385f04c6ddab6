package outbox

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// DiscardAbortedAttempts takes an index whose rounds from firstRound on were decided while this client was online,
// and are in no earlier index. Those that did not commit were aborted, because the client would have seen a commit.
func (o *Outbox) DiscardAbortedAttempts(index session.Index, firstRound uint64) {
	isAborted := func(round uint64) bool { return round >= firstRound && index.IsUncommitted(round) }
	for _, entry := range o.Entries {
		for _, fragment := range entry.Fragments {
			if slices.ContainsFunc(fragment.UnansweredRounds, isAborted) {
				fragment.UnansweredRounds = slices.DeleteFunc(fragment.UnansweredRounds, isAborted)
				o.DB.SaveRecord(entry)
			}
		}
	}
}

// A text is failed or cancelled only with proof that no recipient shows it. Without proof it becomes MessageHeld.

// mayBeShown reports whether a recipient may have the whole text, although a mailbox lacks a fragment.
func mayBeShown(e *schema.OutboxEntry) bool {
	isComplete := !slices.ContainsFunc(e.Fragments, func(fragment *schema.OutboxFragment) bool {
		return fragment.IsAbsent() && !fragment.MayBeRead
	})
	mayBeRead := isComplete && slices.ContainsFunc(e.Fragments, func(fragment *schema.OutboxFragment) bool { return fragment.MayBeRead })
	return !e.MessageID.IsZero() && (e.WasHeld || mayBeRead || e.HasStaleTransmissions && !e.Fragments[0].IsAbsent())
}

// DiscardAttempts takes a round whose submission was refused or aborted.
func (o *Outbox) DiscardAttempts(round uint64) {
	for _, entry := range o.Entries {
		for _, fragment := range entry.Fragments {
			if position, isFound := slices.BinarySearch(fragment.UnansweredRounds, round); isFound {
				fragment.UnansweredRounds = slices.Delete(fragment.UnansweredRounds, position, position+1)
				o.DB.SaveRecord(entry)
			}
		}
	}
}

// MarkAttemptsRead sets MayBeRead for the attempts of round, which a decision has shown as aborted only after an interruption.
// The round may have committed meanwhile, because restored servers give the same decision for one that they have lost.
func (o *Outbox) MarkAttemptsRead(round uint64) {
	for _, entry := range o.Entries {
		for _, fragment := range entry.Fragments {
			if slices.Contains(fragment.UnansweredRounds, round) {
				fragment.MayBeRead = true
				o.DB.SaveRecord(entry)
			}
		}
	}
}

// MarkUncommittedAttempts sets MayBeRead for each unanswered attempt whose round index shows as not committed.
// An index does not distinguish an aborted round from one that a restore of the servers has erased.
func (o *Outbox) MarkUncommittedAttempts(index session.Index) {
	for _, entry := range o.Entries {
		for _, fragment := range entry.Fragments {
			isUncommitted := func(round uint64) bool {
				return (round != fragment.AttemptRound || !fragment.IsInFlight) && index.IsUncommitted(round)
			}
			if !fragment.MayBeRead && slices.ContainsFunc(fragment.UnansweredRounds, isUncommitted) {
				fragment.MayBeRead = true
				o.DB.SaveRecord(entry)
			}
		}
	}
}

// HoldEntry stops sending a text, and keeps its envelope for a retry.
func (o *Outbox) HoldEntry(entry *schema.OutboxEntry) {
	o.RemoveEntries(entry)
	held := *entry
	held.IsPartlyShown = entry.IsPartlyShown || entry.Deadline != nil
	held.AbandonedState, held.Deadline, held.IsAnnouncement = "", nil, false
	o.DB.PutValue(schema.BuildHeldKey(entry), &held)
	o.SetMessageState(entry, schema.MessageHeld)
	o.observer.HandleFinishedEntry(entry, schema.MessageHeld)
}

// HoldEnvelope keeps an entry that is no unsent text until TakeHeldEnvelopes. The text of a retransmission is held meanwhile.
func (o *Outbox) HoldEnvelope(entry *schema.OutboxEntry) {
	o.RemoveEntries(entry)
	held := *entry
	held.MessageID = held.OriginalID
	if !held.OriginalID.IsZero() && o.FindEntryMessage(&held) == nil {
		return // The member has deleted the text.
	}
	o.PutHeldEntry(&held)
	o.SetMessageState(&held, schema.MessageHeld)
}

func (o *Outbox) PutHeldEntry(entry *schema.OutboxEntry) {
	for entry.MessageID.IsZero() && o.DB.HasKey(schema.BuildHeldKey(entry)) { // The outbox reuses the numbers of held entries.
		entry.Number++
	}
	o.DB.PutValue(schema.BuildHeldKey(entry), entry)
	o.trackHeldEntry(entry)
}

// awaitsRetry reports whether only the member releases the held entry e.
func awaitsRetry(e *schema.OutboxEntry) bool { return !e.MessageID.IsZero() && !e.IsRetransmission }

func (o *Outbox) trackHeldEntry(entry *schema.OutboxEntry) {
	if !awaitsRetry(entry) {
		o.HeldConversationIDs[entry.ConversationID] = true
	}
}

// TakeHeldEnvelopes removes and returns the conversation's held entries that need no retry, in their former order.
func (o *Outbox) TakeHeldEnvelopes(conversation *schema.Conversation) (entries []*schema.OutboxEntry) {
	delete(o.HeldConversationIDs, conversation.ID)
	for _, entry := range o.messages.ListHeldEntries(conversation.ID[:]) {
		switch {
		case awaitsRetry(entry):
		case !entry.MessageID.IsZero() && o.FindSentEnvelope(entry) == nil: // The original has expired.
			entry.IsRetransmission, entry.OriginalID, entry.OriginalRound = false, schema.ID{}, 0
			o.PutHeldEntry(entry)
		default:
			o.DB.Delete(schema.BuildHeldKey(entry))
			o.UpdateMessage(entry, func(message *schema.Message) { message.State = schema.MessageDelivered })
			entry.MessageID, entry.Message = (schema.ID{}), nil
			if entry.Route.Kind != schema.RoutePost || conversation.State == schema.ConversationActive {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b *schema.OutboxEntry) int { return cmp.Compare(a.Number, b.Number) })
	return entries
}

// ListNameEntries returns the entries for which IsNameForContact holds.
func (o *Outbox) ListNameEntries(conversation *schema.Conversation) []*schema.OutboxEntry {
	return slices.DeleteFunc(o.ListEntries(conversation), func(entry *schema.OutboxEntry) bool { return !entry.IsNameForContact() })
}

// MarkTextsInBackup precedes a backup, and sets IsUnsentInBackup.
func (o *Outbox) MarkTextsInBackup() {
	for _, entry := range append(o.messages.ListHeldEntries(nil), o.Entries...) {
		if message := o.FindEntryMessage(entry); message != nil && message.TimerSeconds != 0 {
			message.IsUnsentInBackup = true
			o.messages.PutMessage(message)
		}
	}
}
