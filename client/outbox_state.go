package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
)

// This file derives a text's state from its outbox entry, and ends entries that must not be sent.

func (o *outbox) cancelMessage(messageID string) (*messageRecord, error) {
	message, err := o.messages.getMessage(messageID)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(o.entries, func(entry *outboxEntry) bool { return entry.MessageID == message.ID })
	if index < 0 || message.State.IsFinal() {
		return nil, fmt.Errorf("%w: the message is already %s", ErrNotAllowed, message.State)
	}
	o.abandonEntry(o.entries[index], MessageCancelled)
	return o.messages.findMessage(message.ID), nil
}

func (o *outbox) abandonTexts(entries []*outboxEntry, state MessageState) {
	for _, entry := range entries {
		if !entry.MessageID.isZero() && !entry.isRemoved {
			o.abandonEntry(entry, state)
		}
	}
}

// abandonEntry stops further writes of entry, which ends in state unless queries find every fragment stored.
func (o *outbox) abandonEntry(entry *outboxEntry, state MessageState) {
	for _, fragment := range entry.Fragments {
		// An index up to AbsentRound may still announce the loss of an attempt, so the query is repeated after it.
		if count := len(fragment.UnansweredRounds); count > 0 && fragment.isAbsent() && !fragment.MayBeRead && o.clock.IndexRound < fragment.AbsentRound {
			fragment.AttemptRound = fragment.UnansweredRounds[count-1]
		}
	}
	if entry.MessageID.isZero() || slices.ContainsFunc(entry.Fragments, (*outboxFragment).isAbsent) {
		o.finishEntry(entry, state)
		return
	}
	entry.AbandonedState = state
	o.db.SaveRecord(entry)
	o.updateMessage(entry, func(message *messageRecord) { message.IsCancelling = state == MessageCancelled })
}

// loadOutbox loads the entries. The outcomes of an earlier process's attempts will never arrive.
func (o *outbox) loadOutbox() {
	o.entries = database.ListValues[outboxEntry](&o.db, tableOutbox.buildKey())
	for _, entry := range o.messages.listHeldEntries(nil) {
		o.trackHeldEntry(entry)
	}
	for _, entry := range slices.Clone(o.entries) {
		for _, fragment := range entry.Fragments {
			o.markRetrying(entry, fragment)
			if fragment.IsStored && fragment.StoredRound == 0 { // Profile version 1 has only the head's round.
				fragment.StoredRound = cmp.Or(entry.StoredRound, fragment.AttemptRound)
			}
		}
		// A stored entry may lack AbandonedState, and a closed group has no key to write under.
		if g := o.conversations.byID[entry.ConversationID].Group; g != nil && g.state == nil && entry.Route.Kind == routePost && entry.AbandonedState == "" && !entry.isRemoved {
			o.abandonEntry(entry, MessageFailed)
		}
	}
}

func (o *outbox) countReceipt(entry *outboxEntry, fragment *outboxFragment) {
	if entry.isRemoved {
		return
	}
	fragment.ReceiptCount++
	o.db.SaveRecord(entry)
	if !slices.ContainsFunc(entry.Fragments, func(other *outboxFragment) bool { return other.ReceiptCount == 0 && !other.IsStored }) {
		o.setMessageState(entry, MessageSaved)
	}
}

// markRetrying takes a fragment whose acknowledgement is overdue, or will not arrive.
func (o *outbox) markRetrying(entry *outboxEntry, fragment *outboxFragment) {
	if !entry.isRemoved && !fragment.IsStored && fragment.ReceiptCount > 0 {
		o.setMessageState(entry, MessageRetrying)
	}
}

func (o *outbox) finishEntry(entry *outboxEntry, state MessageState) {
	if state != MessageDelivered && entry.mayBeShown() {
		o.holdEntry(entry)
		return
	}
	o.removeEntries(entry)
	if state == MessageDelivered && entry.findRenewedID().isZero() {
		o.retainEnvelope(entry)
	} else if state == MessageDelivered {
		o.finishRenewal(entry) // The contact asks again if the servers lose it.
	}
	o.setMessageState(entry, state)
	o.observer.handleFinishedEntry(entry, state)
}

// setMessageState never goes back from MessageRetrying to MessageSaved.
func (o *outbox) setMessageState(entry *outboxEntry, state MessageState) {
	if message := o.findEntryMessage(entry); message == nil || message.State == state || message.State == MessageRetrying && state == MessageSaved {
		return
	}
	o.updateMessage(entry, func(message *messageRecord) {
		message.State, message.IsCancelling = state, message.IsCancelling && !state.IsFinal()
		switch state {
		case MessageDelivered:
			message.markDelivered(entry, entry.StoredRound)
			message.completionRound = entry.getCompletionRound()
			if entry.awaitsCopy {
				message.State = MessageRetrying
			}
			for _, fragment := range entry.Fragments {
				if entry.Route.Kind == routeContact && channel.FindPeriod(o.network, fragment.StoredRound, false) != channel.FindPeriod(o.network, message.Round, false) {
					message.FragmentRounds = append(message.FragmentRounds, fragment.StoredRound)
				}
			}
			if message.ExpiryMs == 0 { // A held text may have been delivered before.
				o.messages.startTimer(message)
			}
			o.messages.recordSentMark(message, 0)
		case MessageFailed:
			o.messages.addFailure(message)
		}
	})
}

// findEntryMessage returns nil if entry is not a text, or if that has been deleted.
func (o *outbox) findEntryMessage(entry *outboxEntry) *messageRecord {
	if entry.message == nil && !entry.MessageID.isZero() {
		entry.message = o.messages.findMessage(entry.MessageID)
	}
	return entry.message
}

func (o *outbox) updateMessage(entry *outboxEntry, change func(*messageRecord)) {
	if message := o.findEntryMessage(entry); message != nil && (message.ExpiryMs == 0 || o.messages.findMessage(message.ID) != nil) {
		change(message)
		o.messages.saveState(message)
	}
}

// renewStaleFragments takes an entry whose fragments are all stored. It has those written again
// that are too old for the newest, and reports whether there are any.
func (o *outbox) renewStaleFragments(entry *outboxEntry) bool {
	firstRound := o.clock.getFirstTimelyRound(entry.getCompletionRound())
	if entry.Fragments[0].StoredRound >= firstRound {
		// Recipients accept this head, which a renewal could make stale. deferHead keeps the others within this bound.
		firstRound = o.clock.getFirstTimelyRound(firstRound)
	}
	return o.renewFragmentsBefore(entry, firstRound)
}

func (o *outbox) renewFragmentsBefore(entry *outboxEntry, firstRound uint64) (hasStaleFragment bool) {
	for _, fragment := range entry.Fragments {
		if fragment.IsStored && fragment.StoredRound < firstRound {
			fragment.IsStored, fragment.AttemptRound, entry.HasStaleCopies, hasStaleFragment = false, 0, true, true
			o.markRetrying(entry, fragment)
			o.db.SaveRecord(entry)
		}
	}
	return hasStaleFragment
}

// deferHead reports whether the absent head of entry must wait in round, and renews the fragments that are too old for it.
// A head that cannot be the first record is the last, so no interruption can follow the one that recipients accept.
func (o *outbox) deferHead(entry *outboxEntry, round uint64) bool {
	others := entry.Fragments[1:]
	if !slices.ContainsFunc(others, func(fragment *outboxFragment) bool { return !fragment.IsStored }) {
		return o.renewFragmentsBefore(entry, o.clock.getFirstTimelyRound(round))
	}
	return entry.HasStaleCopies || slices.ContainsFunc(others, func(fragment *outboxFragment) bool { return !fragment.isAbsent() })
}
