package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// This file derives a text's state from its outbox entry, and ends entries that must not be sent.

func (o *Outbox) CancelMessage(messageID string) (*schema.Message, error) {
	message, err := o.messages.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(o.Entries, func(entry *schema.OutboxEntry) bool { return entry.MessageID == message.ID })
	if index < 0 || message.State.IsFinal() {
		return nil, fmt.Errorf("%w: the message is already %s", schema.ErrNotAllowed, message.State)
	}
	o.AbandonEntry(o.Entries[index], schema.MessageCancelled)
	return o.messages.FindMessage(message.ID), nil
}

func (o *Outbox) AbandonTexts(entries []*schema.OutboxEntry, state schema.MessageState) {
	for _, entry := range entries {
		if !entry.MessageID.IsZero() && !entry.IsRemoved {
			o.AbandonEntry(entry, state)
		}
	}
}

// AbandonEntry stops further writes of entry, which ends in state unless queries find every fragment stored.
func (o *Outbox) AbandonEntry(entry *schema.OutboxEntry, state schema.MessageState) {
	for _, fragment := range entry.Fragments {
		// An index up to AbsentRound may still announce the loss of an attempt, so the query is repeated after it.
		if count := len(fragment.UnansweredRounds); count > 0 && fragment.IsAbsent() && !fragment.MayBeRead &&
			o.Clock.IndexRound < fragment.AbsentRound {
			fragment.AttemptRound = fragment.UnansweredRounds[count-1]
		}
	}
	if entry.MessageID.IsZero() || slices.ContainsFunc(entry.Fragments, (*schema.OutboxFragment).IsAbsent) {
		o.FinishEntry(entry, state)
		return
	}
	entry.AbandonedState = state
	o.DB.SaveRecord(entry)
	o.UpdateMessage(entry, func(message *schema.Message) { message.IsCancelling = state == schema.MessageCancelled })
}

// LoadOutbox loads the entries. The outcomes of an earlier process's attempts will never arrive.
func (o *Outbox) LoadOutbox() {
	o.Entries = database.ListValues[schema.OutboxEntry](&o.DB, schema.TableOutbox.BuildKey())
	for _, entry := range o.messages.ListHeldEntries(nil) {
		o.trackHeldEntry(entry)
	}
	for _, entry := range slices.Clone(o.Entries) {
		for _, fragment := range entry.Fragments {
			o.MarkRetrying(entry, fragment)
			if fragment.IsStored && fragment.StoredRound == 0 { // Profile version 1 has only the head's round.
				fragment.StoredRound = cmp.Or(entry.StoredRound, fragment.AttemptRound)
			}
		}
		// A stored entry may lack AbandonedState, and a closed group has no key to write under.
		if g := o.conversations.ByID[entry.ConversationID].Group; g != nil && g.State == nil && entry.Route.Kind == schema.RoutePost &&
			entry.AbandonedState == "" && !entry.IsRemoved {
			o.AbandonEntry(entry, schema.MessageFailed)
		}
	}
}

func (o *Outbox) CountReceipt(entry *schema.OutboxEntry, fragment *schema.OutboxFragment) {
	if entry.IsRemoved {
		return
	}
	fragment.ReceiptCount++
	o.DB.SaveRecord(entry)
	if !slices.ContainsFunc(entry.Fragments, func(other *schema.OutboxFragment) bool { return other.ReceiptCount == 0 && !other.IsStored }) {
		o.SetMessageState(entry, schema.MessageSaved)
	}
}

// MarkRetrying takes a fragment whose acknowledgement is overdue, or will not arrive.
func (o *Outbox) MarkRetrying(entry *schema.OutboxEntry, fragment *schema.OutboxFragment) {
	if !entry.IsRemoved && !fragment.IsStored && fragment.ReceiptCount > 0 {
		o.SetMessageState(entry, schema.MessageRetrying)
	}
}

func (o *Outbox) FinishEntry(entry *schema.OutboxEntry, state schema.MessageState) {
	if state != schema.MessageDelivered && mayBeShown(entry) {
		o.HoldEntry(entry)
		return
	}
	o.RemoveEntries(entry)
	if state == schema.MessageDelivered && entry.FindRenewedID().IsZero() {
		o.retainEnvelope(entry)
	} else if state == schema.MessageDelivered {
		o.finishRenewal(entry) // The contact asks again if the servers lose it.
	}
	o.SetMessageState(entry, state)
	if entry.Route.Kind == schema.RouteResponse && state == schema.MessageDelivered && entry.HasLostFragment() {
		o.RequeueResponses(o.conversations.ByID[entry.ConversationID],
			schema.RoundRange{FirstRound: entry.StoredRound, LastRound: entry.StoredRound})
	}
	o.observer.HandleFinishedEntry(entry, state)
}

// SetMessageState never goes back from MessageRetrying to MessageSaved.
func (o *Outbox) SetMessageState(entry *schema.OutboxEntry, state schema.MessageState) {
	if message := o.FindEntryMessage(entry); message == nil || message.State == state ||
		message.State == schema.MessageRetrying && state == schema.MessageSaved {
		return
	}
	o.UpdateMessage(entry, func(message *schema.Message) {
		message.State, message.IsCancelling = state, message.IsCancelling && !state.IsFinal()
		switch state {
		case schema.MessageDelivered:
			message.MarkDelivered(entry, entry.StoredRound)
			message.CompletionRound = entry.GetCompletionRound()
			if entry.AwaitsRetransmission {
				message.State = schema.MessageRetrying
			}
			for _, fragment := range entry.Fragments {
				if entry.Route.Kind == schema.RouteContact &&
					channel.FindPeriod(o.Network, fragment.StoredRound, false) != channel.FindPeriod(o.Network, message.Round, false) {
					message.FragmentRounds = append(message.FragmentRounds, fragment.StoredRound)
				}
			}
			if message.ExpiryMs == 0 { // A held text may have been delivered before.
				o.messages.StartTimer(message)
			}
			o.messages.RecordSentMark(message, 0)
		case schema.MessageFailed:
			o.messages.AddFailure(message)
		}
	})
}

// FindEntryMessage returns nil if entry is not a text, or if that has been deleted.
func (o *Outbox) FindEntryMessage(entry *schema.OutboxEntry) *schema.Message {
	if entry.Message == nil && !entry.MessageID.IsZero() {
		entry.Message = o.messages.FindMessage(entry.MessageID)
	}
	return entry.Message
}

func (o *Outbox) UpdateMessage(entry *schema.OutboxEntry, change func(*schema.Message)) {
	if message := o.FindEntryMessage(entry); message != nil && (message.ExpiryMs == 0 || o.messages.FindMessage(message.ID) != nil) {
		change(message)
		o.messages.SaveState(message)
	}
}

// RenewStaleFragments takes an entry whose fragments are all stored. It has those written again
// that are too old for the newest, and reports whether there are any.
func (o *Outbox) RenewStaleFragments(entry *schema.OutboxEntry) bool {
	firstRound := o.Clock.GetFirstTimelyRound(entry.GetCompletionRound())
	if entry.Fragments[0].StoredRound >= firstRound {
		// Recipients accept this head, which a renewal could make stale. DeferHead keeps the others within this bound.
		firstRound = o.Clock.GetFirstTimelyRound(firstRound)
	}
	return o.renewFragmentsBefore(entry, firstRound)
}

func (o *Outbox) renewFragmentsBefore(entry *schema.OutboxEntry, firstRound uint64) (hasStaleFragment bool) {
	for _, fragment := range entry.Fragments {
		if fragment.IsStored && fragment.StoredRound < firstRound {
			fragment.IsStored, fragment.AttemptRound, entry.HasStaleTransmissions, hasStaleFragment = false, 0, true, true
			o.MarkRetrying(entry, fragment)
			o.DB.SaveRecord(entry)
		}
	}
	return hasStaleFragment
}

// DeferHead reports whether the absent head of entry must wait in round, and renews the fragments that are too old for it.
// A head that cannot be the first record is the last, so no interruption can follow the one that recipients accept.
func (o *Outbox) DeferHead(entry *schema.OutboxEntry, round uint64) bool {
	others := entry.Fragments[1:]
	if !slices.ContainsFunc(others, func(fragment *schema.OutboxFragment) bool { return !fragment.IsStored }) {
		return o.renewFragmentsBefore(entry, o.Clock.GetFirstTimelyRound(round))
	}
	return entry.HasStaleTransmissions ||
		slices.ContainsFunc(others, func(fragment *schema.OutboxFragment) bool { return !fragment.IsAbsent() })
}
