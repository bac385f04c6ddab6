package client

import "hushmarket.example/hush/internal/protocol/hushpb"

// A departure is a post, but its author need not read it: it counts if no change has an earlier round.

type departureRecord struct {
	// DepartureRound stored this member's departure on the current version's channel, or is 0.
	DepartureRound uint64 `cbor:",omitzero"`
	// IsDeleted hides a group that this member deleted before its departure was complete.
	IsDeleted bool `cbor:",omitzero"`
}

// reconcileDeparture sends this member's departure once it is no admin, and its posts and requests are answered.
func (c *Client) reconcileDeparture(conversation *conversationRecord) {
	g := conversation.Group
	switch isAdmin := c.isAdmin(conversation); {
	case g.state == nil || !g.hasIntent(intentLeave) && conversation.State != ConversationLeft:
	case isAdmin && (len(g.listMembers()) > 1 || c.hasEntry(conversation, routePost)):
	case isAdmin || len(g.listMembers()) == 1:
		c.closeGroup(conversation, ConversationLeft)
	case g.DepartureRound != 0 && c.hasReadChanges(conversation, g.DepartureRound-1):
		c.insertEvent(conversation, g.DepartureRound, historyEventRecord{Kind: HistoryLeft, Actor: c.describeMember(conversation, c.profile.MemberKey)})
		c.closeGroup(conversation, ConversationLeft)
	case conversation.State != ConversationLeft:
		conversation.State = ConversationLeft
		c.saveConversation(conversation)
		fallthrough
	default:
		if g.ProposalID.isZero() && !c.hasEntry(conversation, routePost) && !c.hasGroupLink(conversation) {
			g.ProposalID = c.sendVersionPayload(conversation, routeChange, &hushpb.Payload{Control: &hushpb.Payload_GroupLeave{GroupLeave: true}})
		}
	}
}

// recordDeparture takes a finished entry of the group.
func (c *Client) recordDeparture(conversation *conversationRecord, entry *outboxEntry) {
	if g := conversation.Group; entry.Route.Kind == routeChange && entry.isStored() && g.state != nil && g.state.IsGuarded() && entry.Route.Key == g.state.Key {
		g.DepartureRound = entry.getCompletionRound()
		c.saveRecord(conversation)
	}
}

func (r *conversationRecord) isDeletedGroup() bool { return r.Group != nil && r.Group.IsDeleted }

// hideGroup erases the content of a group that this member is leaving. It keeps what the departure needs, and
// which authors are authenticated, because an admin's departure can fail. sweepDismissed deletes the remainder.
func (c *Client) hideGroup(conversation *conversationRecord) {
	g, authors := conversation.Group, map[[32]byte]authorRecord{}
	for memberKey := range mapRoster(g.state) {
		authors[memberKey] = c.loadAuthor(conversation.ID, memberKey)
	}
	c.returnRequests(conversation)
	c.deleteContent(conversation)
	for memberKey, author := range authors {
		c.putAuthor(conversation.ID, memberKey, authorRecord{NeedsProof: author.NeedsProof, ProvenKeys: author.ProvenKeys})
	}
	c.removeEntries(c.listEntries(conversation, routePost)...)
	*conversation = conversationRecord{
		ID: conversation.ID, State: conversation.State, Group: g,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
	g.IsDeleted = true
	c.saveConversation(conversation)
}
