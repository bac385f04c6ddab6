package outbox

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A response states its author's choice, and repeating it changes no total. So no envelope is retained: if members may lack
// one, it is sealed again for the current version.

// RequeueResponses takes the rounds whose responses of this member the group may lack.
func (o *Outbox) RequeueResponses(conversation *schema.Conversation, rounds schema.RoundRange) {
	g := conversation.Group
	// A departure that is not yet queued waits for them.
	if g == nil || conversation.State != schema.ConversationActive &&
		(conversation.State != schema.ConversationLeft || g.State == nil || g.Removal != nil || !g.ProposalID.IsZero() || g.DepartureRound != 0) {
		return
	}
	for _, action := range o.messages.ListOwnActions(conversation) {
		if action.IsResponse() && action.State == schema.MessageDelivered && rounds.ContainsRound(action.Round) &&
			!o.Clock.IsExpired(action.Round) {
			// Its route has no key, so sendgate.Gate reseals the entry before any write.
			entry := o.enqueueFragments(conversation, schema.Route{Kind: schema.RouteResponse},
				channel.Split(make([]byte, group.PostHeaderSize), o.Network.OnionLayout.RecordBodySize, true))
			entry.MessageID, entry.WasHeld = action.ID, true
			o.SetMessageState(entry, schema.MessageQueued)
		}
	}
}
