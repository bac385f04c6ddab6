package readpolicy

import (
	"hushmarket.example/hush/client/internal/schema"
)

// CanRespond reports whether this member may write a reaction or a vote in round. It needs no announcement, and no right to post.
func (o *GroupOrder) CanRespond(conversation *schema.Conversation, round uint64) bool {
	permission := o.findPostPermission(conversation, round)
	return (permission == postAllowed || permission == postRestricted) && !IsVersionUnconfirmed(o.Environment, conversation.Group) &&
		o.CanTrustAdmins(conversation) && o.HasReadChanges(conversation, o.Connection.Status.SyncRound)
}

// awaitsEarlierChanges reports whether a response of round may follow an unread change. Its channel has no marker of one.
func (o *GroupOrder) awaitsEarlierChanges(conversation *schema.Conversation, round uint64) bool {
	return conversation.Group.Removal == nil && !o.HasReadChanges(conversation, round-1) || o.mayFollowRetransmittedChange(conversation, round)
}
