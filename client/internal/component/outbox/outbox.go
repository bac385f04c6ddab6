package outbox

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// EntryObserver takes the steps that wait for an entry to leave the outbox.
type EntryObserver interface {
	HandleFinishedEntry(*schema.OutboxEntry, schema.MessageState)
}

// Outbox holds the envelopes that are not yet stored in their mailboxes (I7).
type Outbox struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	observer      EntryObserver

	// Entries is in order of Number.
	Entries []*schema.OutboxEntry
	// HeldConversationIDs includes each conversation for which TakeHeldEnvelopes has a result.
	HeldConversationIDs map[schema.ID]bool
}

// CheckSpace counts no retransmission: those are bounded by the retained envelopes, which may be all of the last 30 days.
func (o *Outbox) CheckSpace() error {
	if unsentCount := CountUnsentEntries(o.Entries); unsentCount >= schema.MaxOutboxSize {
		return fmt.Errorf("%w: the outbox holds %d unsent messages", schema.ErrLimitExceeded, unsentCount)
	}
	return nil
}

// CountUnsentEntries counts the entries that are not retransmissions.
func CountUnsentEntries(entries []*schema.OutboxEntry) (unsentCount int) {
	for _, entry := range entries {
		if !entry.IsRetransmission {
			unsentCount++
		}
	}
	return unsentCount
}

// EnqueueEnvelope queues envelope, which carries payload. payload is nil for a snapshot.
func (o *Outbox) EnqueueEnvelope(
	conversation *schema.Conversation, destination schema.Route, envelope []byte, payload *hushpb.Payload,
) *schema.OutboxEntry {
	entry := o.enqueueFragments(conversation, destination,
		channel.Split(envelope, o.Network.OnionLayout.RecordBodySize, destination.Kind != schema.RoutePost))
	entry.Seed, entry.Content = payloads.CommitPayload(payload)
	if payloads.FindPayloadName(payload) == o.Profile.Name {
		entry.Name, entry.HasContactState = o.Profile.Name, payload.GetContactState() != nil
	}
	entry.SealedRound, entry.Origin = o.Clock.GetOpenRound(), o.Profile.Branch.NewOrigin()
	entry.IsOrdered = payloads.IsOrderedPayload(payload) && payload.Sequence != 0 || destination.Kind == schema.RouteRequest
	return entry
}

func (o *Outbox) enqueueFragments(
	conversation *schema.Conversation, destination schema.Route, fragments []channel.Fragment,
) *schema.OutboxEntry {
	entry := &schema.OutboxEntry{ConversationID: conversation.ID, Route: destination}
	entry.SetFragments(fragments)
	o.AppendEntry(entry)
	return entry
}

// AppendEntry gives entry the next number.
func (o *Outbox) AppendEntry(entry *schema.OutboxEntry) {
	entry.Number, entry.ReadyRound = 0, o.Clock.FilledRound+1
	if len(o.Entries) > 0 {
		entry.Number = o.Entries[len(o.Entries)-1].Number + 1
	}
	o.Entries = append(o.Entries, entry)
	o.DB.SaveRecord(entry)
}

// ListEntries returns the conversation's entries, or only those on the given routes.
func (o *Outbox) ListEntries(conversation *schema.Conversation, kinds ...schema.RouteKind) (entries []*schema.OutboxEntry) {
	for _, entry := range o.Entries {
		if entry.ConversationID == conversation.ID && (len(kinds) == 0 || slices.Contains(kinds, entry.Route.Kind)) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (o *Outbox) RemoveEntries(entries ...*schema.OutboxEntry) {
	for _, entry := range entries {
		entry.IsRemoved = true
		o.DB.DeleteRecord(entry)
	}
	o.Entries = slices.DeleteFunc(o.Entries, func(entry *schema.OutboxEntry) bool { return entry.IsRemoved })
}

func (o *Outbox) HasEntry(conversation *schema.Conversation, kind schema.RouteKind) bool {
	return slices.ContainsFunc(o.Entries, func(entry *schema.OutboxEntry) bool {
		return entry.ConversationID == conversation.ID && entry.Route.Kind == kind
	})
}

// Wire connects o to its dependencies, and precedes every other use.
func (o *Outbox) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, observer EntryObserver,
) {
	*o = Outbox{Environment: env, conversations: &conversations.Table, messages: messages, observer: observer}
	o.HeldConversationIDs = map[schema.ID]bool{}
}
