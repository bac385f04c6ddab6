package messages

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// This file leaves a member time to report whatever is shown (I1). An edit or a reaction has a window of its own, but it is first
// shown with its target, and erased with it.

// isTooOldToShow reports whether under the two days of grace remain to report message.
func (t *Table) isTooOldToShow(message *schema.Message) bool {
	return message.Round < t.Clock.GetFirstLiveRound(max(t.Clock.GetCurrentRound(), t.Clock.GetOpenRound()))
}

// markIfLate sets IsLate on an incoming message that is first shown now.
func (t *Table) markIfLate(message *schema.Message) {
	message.IsLate = message.IsLate || message.Author != t.Profile.MemberKey && message.Round != 0 &&
		message.Round+t.Network.CountRounds(directory.ReportWindow-directory.MessageLifetime) < t.Clock.GetOpenRound()
}

// revealActions precedes the first display of actions, which were stored earlier. It erases those that are too old to show.
func (t *Table) revealActions(actions []*schema.Message) {
	for _, action := range actions {
		switch {
		case action.Author == t.Profile.MemberKey || action.Content.Text == "":
		case t.isTooOldToShow(action):
			t.DeleteMessage(action)
		case !action.IsLate:
			if t.markIfLate(action); action.IsLate {
				t.PutMessage(action)
			}
		}
	}
}

// revealText precedes the insertion of text into its history.
func (t *Table) revealText(conversation *schema.Conversation, text *schema.Message) {
	text.ConversationID = conversation.ID
	t.markIfLate(text)
	t.revealActions(t.ListActions(text, update.KindEdit, update.KindReaction))
}

// RevealConversation precedes a change of state that lists conversation. A request shows no action.
func (t *Table) RevealConversation(conversation *schema.Conversation) {
	if !conversation.IsListed() {
		t.revealActions(slices.Collect(t.ScanActions(conversation)))
	}
}

// startReactionTimer gives a new incoming reaction the whole timer of its target, if that runs. The target's timer stays as it is.
func (t *Table) startReactionTimer(action *schema.Message) {
	if action.Content.Kind != franking.KindReaction || action.Content.Text == "" || action.Author == t.Profile.MemberKey {
		return
	}
	if target := t.findTarget(action); target != nil && target.ExpiryMs != 0 && t.FindMessage(action.ID) == nil {
		action.TimerSeconds = target.TimerSeconds
		t.StartTimer(action)
	}
}

// retainReaction reports whether action stays after the erasure of text, because only the timer of text has ended.
func (t *Table) retainReaction(text, action *schema.Message) bool {
	nowMs := t.Clock.GetNetworkTime().UnixMilli()
	isRetained := text.ExpiryMs != 0 && text.ExpiryMs <= nowMs && nowMs < action.ExpiryMs
	if isRetained { // A step of the wall clock may have removed its key.
		t.setExpiry(action, action.ExpiryMs)
	}
	return isRetained
}

// expireReaction follows the end of the timer of reaction, which stays for as long as its target does.
func (t *Table) expireReaction(reaction *schema.Message) {
	t.DB.Delete(buildExpiryKey(reaction))
	if t.FindMessage(reaction.ID) != nil && t.findTarget(reaction) == nil {
		t.DeleteMessage(reaction)
	}
}

// ListRetainedReactions returns the reactions of a conversation whose targets have disappeared.
func (t *Table) ListRetainedReactions(conversationID schema.ID) []*schema.Message {
	return slices.DeleteFunc(t.ListReferencedMessages(store.SelectPrefix(schema.TableExpiries.BuildKey()), math.MaxInt),
		func(message *schema.Message) bool {
			return message.ConversationID != conversationID || !message.IsAction() || t.findTarget(message) != nil
		})
}
