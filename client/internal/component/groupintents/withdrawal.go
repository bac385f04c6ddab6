package groupintents

import "hushmarket.example/hush/client/internal/schema"

// EndRequests withdraws the requests of a pending group. Unlike WithdrawRequests, it keeps the history of an earlier membership.
func (v *Versions) EndRequests(conversation *schema.Conversation) {
	v.outbox.RemoveEntries(v.outbox.ListEntries(conversation, schema.RouteRequest, schema.RouteReminder)...)
	for _, sent := range v.outbox.ListSentEnvelopes(conversation) {
		if sent.Value.Route.Kind == schema.RouteRequest { // A loss would repeat it.
			v.DB.Delete(sent.Value.BuildKey())
		}
	}
	v.outbox.SendWithdrawals(conversation, conversation.Group.ListJoinings())
	v.conversations.SaveConversation(conversation)
}

// CloseUnanswered closes a pending group whose requests can no longer be accepted. A member who has withdrawn them needs no other link.
func (v *Versions) CloseUnanswered(conversation *schema.Conversation, hasWithdrawn bool) {
	state := schema.ConversationReturned
	if hasWithdrawn && !conversation.Group.IsDeleted {
		state = schema.ConversationLeft
	}
	v.CloseGroup(conversation, state)
}
