package groupchanges

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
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
