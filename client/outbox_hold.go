package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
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

// holdRequests stops sending the requests, acceptances and names to a blocked member, and keeps them for releaseRequests.
func (o *outbox) holdRequests(conversation *conversationRecord) {
	for _, entry := range append(o.listEntries(conversation, routeRequest, routeReminder), o.listNameEntries(conversation)...) {
		if o.removeEntries(entry); entry.Route.Kind != routeReminder {
			for o.db.HasKey(buildHeldKey(entry)) { // The outbox reuses the numbers of held entries.
				entry.Number++
			}
			o.db.PutValue(buildHeldKey(entry), entry)
		}
	}
}

// releaseRequests queues a direct conversation's held envelopes that are not texts.
func (o *outbox) releaseRequests(conversation *conversationRecord) {
	for _, entry := range database.ListValues[outboxEntry](&o.db, tableHeld.buildKey(conversation.ID[:])) {
		if entry.MessageID.isZero() {
			o.db.Delete(buildHeldKey(entry))
			o.appendEntry(entry)
		}
	}
}

// listNameEntries returns the entries that tell a contact this member's display name, which also means acceptance.
func (o *outbox) listNameEntries(conversation *conversationRecord) []*outboxEntry {
	return slices.DeleteFunc(o.listEntries(conversation, routeContact), func(entry *outboxEntry) bool {
		content, err := franking.ParseContent(entry.Content)
		return err != nil || content.Kind != franking.KindDisplayName
	})
}
