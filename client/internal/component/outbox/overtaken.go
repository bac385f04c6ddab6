package outbox

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/schema"
)

// FindOvertakingRound returns the round of a later text that orders the text of entry before an addition, or 0.
// The retry of a held text is for the members of its own time.
func (o *Outbox) FindOvertakingRound(conversation *schema.Conversation, entry *schema.OutboxEntry, history *conversations.Timeline) uint64 {
	message := o.FindEntryMessage(entry)
	if message == nil || message.IsAction() || entry.WasHeld || entry.SealedRound > conversation.Group.VersionRound {
		return 0
	}
	next := o.OpenLog(conversation.ID).FindNext(message.BuildLogKey())
	if next == nil || next.OrderRound > conversation.Group.VersionRound || o.Clock.IsExpired(next.OrderRound) {
		return 0
	}
	if times := history.ListAdditionTimes(conversation); len(times) == 0 ||
		slices.Max(times) < o.Network.CloseTime(next.OrderRound).UnixMilli() {
		return 0
	}
	return next.OrderRound
}

// MayBeOvertaken reports whether a later text, whose result is not yet known, may be stored under a superseded key.
func (o *Outbox) MayBeOvertaken(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	g := conversation.Group
	if entry.MessageID.IsZero() || entry.SealedRound > g.VersionRound {
		return false
	}
	return slices.ContainsFunc(o.ListEntries(conversation, schema.RoutePost), func(later *schema.OutboxEntry) bool {
		return later.Number > entry.Number && !later.MessageID.IsZero() &&
			!slices.ContainsFunc(later.Fragments, func(fragment *schema.OutboxFragment) bool {
				return !fragment.IsStored && fragment.AttemptRound == 0 || fragment.Mailbox.Key == g.State.Key
			})
	})
}
