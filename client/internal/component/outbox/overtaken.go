package outbox

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/schema"
)

// FindOvertakingRound returns the round of a later text that orders the text of entry before an addition, or that of an
// addition that has overtaken its upload, or 0.
// The retry of a held text is for the members of its own time.
func (o *Outbox) FindOvertakingRound(conversation *schema.Conversation, entry *schema.OutboxEntry, history *conversations.Timeline) uint64 {
	message := o.FindEntryMessage(entry)
	if message == nil || message.IsAction() || entry.WasHeld {
		return 0
	}
	round := o.findLaterTextRound(conversation, entry, history)
	for _, audience := range conversation.Group.Audiences {
		if message.Sequence < audience.Sequence && !o.Clock.IsExpired(audience.Round) {
			return min(audience.Round, cmp.Or(round, audience.Round))
		}
	}
	return round
}

// findLaterTextRound returns the round of a later text that orders the text of entry before an addition, or 0.
func (o *Outbox) findLaterTextRound(conversation *schema.Conversation, entry *schema.OutboxEntry, history *conversations.Timeline) uint64 {
	if entry.SealedRound > conversation.Group.VersionRound {
		return 0
	}
	next := o.OpenLog(conversation.ID).FindNext(o.FindEntryMessage(entry).BuildLogKey())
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

// AwaitsUpload reports whether entry has an unfinished upload, or quotes a queued message that has one, and whose ID may yet change.
func (o *Outbox) AwaitsUpload(entry *schema.OutboxEntry) bool {
	message := o.FindEntryMessage(entry)
	return o.messages.AwaitsUpload(message) || message != nil && !message.ReplyTo.IsZero() &&
		slices.ContainsFunc(o.Entries, func(quoted *schema.OutboxEntry) bool {
			return quoted.MessageID == message.ReplyTo && o.messages.AwaitsUpload(o.FindEntryMessage(quoted))
		})
}

// RecordAudiences follows this admin's change of round. It keeps the texts that its additions have overtaken from the new members.
func (o *Outbox) RecordAudiences(conversation *schema.Conversation, round uint64) {
	g, posts := conversation.Group, o.ListEntries(conversation, schema.RoutePost)
	var sequence uint64
	for _, i := range g.Intents {
		if i.Kind == schema.IntentAdd && i.IsProposed && slices.ContainsFunc(posts, i.PrecedesAddition) {
			sequence = max(sequence, i.Sequence)
		}
	}
	g.Audiences = slices.DeleteFunc(g.Audiences, func(audience schema.Audience) bool {
		return !slices.ContainsFunc(posts, schema.Intent{Sequence: audience.Sequence}.PrecedesAddition)
	})
	if sequence != 0 && (len(g.Audiences) == 0 || slices.ContainsFunc(posts, func(entry *schema.OutboxEntry) bool {
		return schema.Intent{Sequence: sequence}.PrecedesAddition(entry) &&
			!schema.Intent{Sequence: g.Audiences[len(g.Audiences)-1].Sequence}.PrecedesAddition(entry)
	})) {
		g.Audiences = append(g.Audiences, schema.Audience{Sequence: sequence, Round: round})
	}
}
