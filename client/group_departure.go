package client

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A departure is a post, but its author need not read it: it counts if no change has an earlier round.

type departureRecord struct {
	// DepartureRound stored this member's departure on the current version's channel, or is 0.
	DepartureRound uint64 `cbor:",omitzero"`
	// IsDeleted hides a group that this member deleted before its departure was complete.
	IsDeleted bool `cbor:",omitzero"`
}

// reconcileDeparture sends this member's departure once it is no admin, and its posts and requests are answered.
func (gi *groupIntents) reconcileDeparture(conversation *conversationRecord) {
	g := conversation.Group
	switch isAdmin := gi.profile.isAdmin(conversation); {
	case g.state == nil || !g.hasIntent(intentLeave) && conversation.State != ConversationLeft:
	case isAdmin && (len(g.listMembers()) > 1 || gi.outbox.hasEntry(conversation, routePost)):
	case isAdmin || len(g.listMembers()) == 1:
		gi.versions.closeGroup(conversation, ConversationLeft)
	case g.DepartureRound != 0 && gi.groupOrder.hasReadChanges(conversation, g.DepartureRound-1):
		gi.timeline.insertEvent(conversation, g.DepartureRound, historyEventRecord{Kind: HistoryLeft, Actor: gi.authors.describeMember(conversation, gi.profile.MemberKey)})
		gi.finishDeparture(conversation, g.DepartureRound)
	case conversation.State != ConversationLeft:
		conversation.State = ConversationLeft
		gi.conversations.saveConversation(conversation)
		fallthrough
	default:
		if g.ProposalID.isZero() && !gi.outbox.hasEntry(conversation, routePost) && !gi.links.hasGroupLink(conversation) {
			g.ProposalID = gi.composer.sendVersionPayload(conversation, routeChange, &hushpb.Payload{Control: &hushpb.Payload_GroupLeave{GroupLeave: true}})
		}
	}
}

// recordDeparture takes a finished entry of the group.
func (gi *groupIntents) recordDeparture(conversation *conversationRecord, entry *outboxEntry) {
	if g := conversation.Group; entry.Route.Kind == routeChange && entry.isStored() && g.state != nil && g.state.IsGuarded() && entry.Route.Key == g.state.Key {
		g.DepartureRound = entry.getCompletionRound()
		gi.db.SaveRecord(conversation)
	}
}

// finishDeparture closes the group, and retains a statement of the departure of round for a loss.
func (gi *groupIntents) finishDeparture(conversation *conversationRecord, round uint64) {
	repetition := gi.forks.newRepetition(conversation, deriveForkKey(conversation.Group.state.Key), round, gi.announceMembershipEnd(conversation, round))
	gi.versions.closeGroup(conversation, ConversationLeft)
	gi.forks.retainRepetition(repetition, round, false)
}

// announceMembershipEnd precedes the erasure of the author key, and returns the signed statement of it. A watched version
// may have a lost successor that still lists this member, so the statement is written to its fork channel.
func (gi *groupIntents) announceMembershipEnd(conversation *conversationRecord, round uint64) (envelope []byte) {
	envelope = gi.composer.sealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_HasLeft{HasLeft: true}})
	for _, w := range conversation.Group.ForkWatches {
		if !w.IsLost {
			gi.outbox.resendEnvelope(gi.forks.newRepetition(conversation, w.Key, round, envelope))
		}
	}
	return envelope
}
