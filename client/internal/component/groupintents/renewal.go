package groupintents

import (
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/schema"
)

// RenewNames sends the renewals of names that are due.
func (gi *Intents) RenewNames(conversation *schema.Conversation) {
	if gi.announcer.IsNameRenewalDue(conversation) && gi.canRenewPosts(conversation) {
		gi.announcer.RenewNames(conversation)
	}
}

// hasReadOwnPosts reports whether this member has read what other copies of its profile have posted, or what members relay of that.
func (gi *Intents) hasReadOwnPosts(conversation *schema.Conversation) bool {
	g := conversation.Group
	return gi.groupOrder.HasReadPosts(conversation, gi.Connection.Status.SyncRound) && gi.Profile.Replay == nil &&
		(!gi.Clock.HasRecentReturn(g) || !gi.groupOrder.AwaitsRetransmission(conversation, g.ReturnRound, readpolicy.MaxCatchUpBacklogCount))
}

// canRenewPosts reports whether a renewal would have the current text, and would reach the current members.
func (gi *Intents) canRenewPosts(conversation *schema.Conversation) bool {
	g := conversation.Group
	return conversation.State == schema.ConversationActive && g.Removal == nil && len(g.ListMembers()) > 1 && !gi.Profile.IsSuspended &&
		!g.HasIntent(schema.IntentLeave) && !readpolicy.IsVersionUnconfirmed(gi.Environment, g) && gi.hasReadOwnPosts(conversation)
}
