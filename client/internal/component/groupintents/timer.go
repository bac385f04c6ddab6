package groupintents

import (
	"cmp"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// proposeTimer returns the timer of a GroupChange with the proposed intents and reproposed, or nil if those set none.
func proposeTimer(g *schema.Group, reproposed *uint32) *uint32 {
	for _, i := range g.Intents {
		if i.Kind == schema.IntentSetTimer && i.IsProposed {
			return new(i.TimerSeconds)
		}
	}
	return reproposed
}

// settleTimer gives this member's stored post the timer that its readers compute.
func (o *Outcomes) settleTimer(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	message, resolution := o.outbox.FindEntryMessage(entry), grouphistory.ResolveGroup(o.Environment, conversation)
	if message == nil || message.IsAction() || message.ExpiryMs != 0 || resolution == nil {
		return
	}
	current := resolution.ListVersionsSince(entry.GetCompletionRound())[0]
	written := current
	for _, fragment := range entry.Fragments {
		if fragment.StoredRound == entry.GetCompletionRound() {
			written = cmp.Or(resolution.FindVersion(fragment.Mailbox.Key), current)
		}
	}
	if seconds := group.FindPostTimer(written.State, current.State); seconds != message.TimerSeconds {
		o.outbox.UpdateMessage(entry, func(message *schema.Message) { message.TimerSeconds = seconds })
	}
}
