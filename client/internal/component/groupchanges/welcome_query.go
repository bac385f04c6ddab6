package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schema"
)

// RecordExpiredAnswers notes that records for this member have expired unread by round. conversation may be nil, or of any kind.
func (c *Checks) RecordExpiredAnswers(conversation *schema.Conversation, round uint64) {
	for _, joining := range listOpenRequests(conversation) {
		joining.MayLackAnswer = joining.MayLackAnswer || joining.RequestRound < c.Clock.GetFirstLiveRound(round)
		c.DB.SaveRecord(conversation)
	}
	c.queryAnswers(conversation, round)
}

// listOpenRequests returns the requests of a member who has no version of the group.
func listOpenRequests(conversation *schema.Conversation) []*schema.Joining {
	if conversation == nil || conversation.Group == nil || conversation.State != schema.ConversationPending {
		return nil
	}
	return conversation.Group.ListJoinings()
}

// queryAnswers asks again for each answer that may have expired. The query can expire too, so it is renewed.
func (c *Checks) queryAnswers(conversation *schema.Conversation, round uint64) {
	for _, joining := range listOpenRequests(conversation) {
		if !joining.MayLackAnswer || joining.IsCheck() || joining.IsWithdrawn ||
			joining.QueryRound != 0 && round < joining.QueryRound+c.Network.CountRounds(groupannounce.RenewalInterval) ||
			round >= joining.RequestRound+c.Network.CountRounds(groupannounce.SentWelcomeLifetime) ||
			joining.HasWelcome() && joining.WelcomeRound >= c.Clock.GetFirstTimelyRound(round) {
			continue
		}
		joining.QueryRound, joining.SnapshotKey = round, channel.Key{} // The snapshot of a welcome that was read can have expired.
		c.outbox.SendToWithdrawalChannel(conversation, joining, outbox.EncodeWelcomeQuery(joining.WelcomeKey))
		c.conversations.SaveConversation(conversation)
		c.readers.UpdateReaders(conversation)
	}
}

// markOverdueRequests tells the member to ask again once its requests have expired without an answer. A request, a refusal and a welcome
// can each expire unread, and their writers may never return. The member keeps reading and querying, because an admin can still answer.
func (c *Checks) markOverdueRequests(conversation *schema.Conversation) {
	g, joinings := conversation.Group, listOpenRequests(conversation)
	mayBeAnswered := func(joining *schema.Joining) bool {
		return !joining.IsWithdrawn && !c.Clock.IsExpired(max(joining.RequestRound, g.RequestStoredRound, joining.WelcomeRound))
	}
	if len(joinings) == 0 || g.AreRequestsOverdue || g.IsDeleted || g.HasWithdrawn() || slices.ContainsFunc(joinings, mayBeAnswered) ||
		c.outbox.HasEntry(conversation, schema.RouteRequest) || !c.hasReadChannels(conversation) {
		return
	}
	g.AreRequestsOverdue = true
	c.notices.AddNotice(schema.NoticeRequestReturned, conversation.ID, c.Network.CloseTime(c.Clock.GetCurrentRound()))
	c.conversations.SaveConversation(conversation)
}

// hasReadChannels reports whether this member has caught up on the indexes, and has read each known record of the group.
func (c *Checks) hasReadChannels(conversation *schema.Conversation) bool {
	return c.Profile.Replay == nil && !c.Connection.IsLogOnly &&
		min(c.Clock.IndexRound, c.Clock.BroadcastRound) >= c.Connection.Status.SyncRound &&
		!slices.ContainsFunc(c.readers.Pending, func(r *readers.Reader) bool { return r.OwnerID == conversation.ID })
}
