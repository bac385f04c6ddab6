package groupintents

import (
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A departure is a post, but its author need not read it: it counts if no change has an earlier round.

// reconcileDeparture sends this member's departure once it is no admin, its content is sent, and its requests are answered.
func (gi *Intents) reconcileDeparture(conversation *schema.Conversation) {
	g := conversation.Group
	switch isAdmin := gi.Profile.IsAdmin(conversation); {
	case g.State == nil || g.IsReadingBacklog() || !g.HasIntent(schema.IntentLeave) && conversation.State != schema.ConversationLeft:
	case isAdmin && (len(g.ListMembers()) > 1 || gi.hasUnsentContent(conversation)):
	case isAdmin && (gi.Profile.Replay != nil || !gi.groupOrder.HasReadChanges(conversation, gi.Profile.RestoredRound)):
		// Another copy may have added members.
	case isAdmin || len(g.ListMembers()) == 1:
		gi.versions.CloseAfterBacklog(conversation, max(g.VersionRound, g.HeardRound))
	case g.DepartureRound != 0 && gi.groupOrder.HasReadChanges(conversation, g.DepartureRound-1):
		gi.timeline.InsertEvent(conversation, g.DepartureRound, schema.HistoryEvent{
			Kind: schema.HistoryLeft, Actor: gi.authors.DescribeMember(conversation, gi.Profile.MemberKey),
		})
		gi.FinishDeparture(conversation, g.DepartureRound)
	case conversation.State != schema.ConversationLeft:
		conversation.State = schema.ConversationLeft
		gi.conversations.SaveConversation(conversation)
		fallthrough
	default:
		if g.ProposalID.IsZero() && !gi.hasUnsentContent(conversation) && !gi.links.HasGroupLink(conversation) {
			versionID := grouphistory.DeriveVersionID(group.DeriveForkKey(g.State.Key))
			departure := &hushpb.Payload{VersionId: versionID, Control: &hushpb.Payload_GroupLeave{GroupLeave: true}}
			g.ProposalID = gi.composer.SendVersionPayload(conversation, schema.RouteChange, departure)
		}
	}
}

// LacksDeparture reports whether this member has left, and has neither queued nor stored that. A restore deletes its schema.IntentLeave.
func (gi *Intents) LacksDeparture(conversation *schema.Conversation) bool {
	return conversation.State == schema.ConversationLeft && conversation.Group.DepartureRound == 0 &&
		!gi.outbox.HasEntry(conversation, schema.RouteChange)
}

// recordDeparture takes a finished entry of the group.
func (gi *Intents) recordDeparture(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	if g := conversation.Group; entry.Route.Kind == schema.RouteChange && entry.IsStored() && g.State != nil && g.State.IsGuarded() &&
		entry.Route.Key == g.State.Key && entry.ParsePost().GetGroupChange() == nil {
		g.DepartureRound = entry.GetCompletionRound()
		gi.DB.SaveRecord(conversation)
	}
}

// FinishDeparture closes the group, and retains a statement of the departure of round for a loss.
func (gi *Intents) FinishDeparture(conversation *schema.Conversation, round uint64) {
	gi.outbox.MarkAttemptedPostsHeld(conversation)
	gi.outbox.AnnounceMembershipEnd(conversation, round)
	statement := gi.outbox.NewFinalStatement(conversation, group.DeriveForkKey(conversation.Group.State.Key), round)
	gi.versions.CloseAfterBacklog(conversation, round)
	gi.forks.RetainRetransmission(statement, round, false)
}
