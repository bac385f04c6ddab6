package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// ReceiveResponse takes an envelope on the channel of responses of the version with versionKey.
// It is judged as a post of that version is, so all members agree, however late each reads it.
func (p *Posts) ReceiveResponse(conversation *schema.Conversation, versionKey channel.Key, envelope *schema.ReceivedEnvelope) bool {
	if g, round := conversation.Group, envelope.CompletionRound; g.IsChannelClosed(versionKey, round) || g.IsLatePost(versionKey, round) {
		return false // Its author seals it again on reading the change.
	}
	envelope.IsResponse = true
	return p.receivePost(conversation, versionKey, envelope)
}

// screenResponse reports whether post is on the channel for its kind. A response must have a valid proof for state even
// if its author is proven, because that would depend on what this member has read.
func (p *Posts) screenResponse(conversation *schema.Conversation, state *group.State, post receivedPost) bool {
	content, _ := franking.ParseContent(post.payload.Content)
	if !post.IsResponse {
		return !schema.IsResponseKind(content.Kind)
	}
	if !schema.IsResponseKind(content.Kind) || post.payload.Control != nil ||
		!state.VerifyAuthor(conversation.ID[:], post.author, post.payload.AuthorProof) {
		return false
	}
	if !slices.Contains(p.authors.LoadAuthor(conversation.ID, post.author.MemberKey).ProvenKeys, post.author.AuthorKey) {
		p.authors.MarkAuthenticated(conversation, post.author)
	}
	return true
}

// Only its author can repeat a lost response, and only while it is a member. So a response of a lost round counts for nobody
// once that membership has ended. All members know the same losses, and a repetition is another update, of a later round.

// hasMembershipEnded reports whether the author of response has been removed since its round.
func (c *Changes) hasMembershipEnded(conversation *schema.Conversation, response *schema.Message) bool {
	return !conversation.Group.HasMember(response.Author) ||
		slices.ContainsFunc(grouphistory.ResolveGroup(c.Environment, conversation).ListVersionsSince(response.Round),
			func(version *group.Version) bool {
				_, isInRoster := version.FindMember(response.Author)
				return !isInRoster && version.Round >= response.Round
			})
}

// isResponseRevoked takes a newly read response.
func (c *Changes) isResponseRevoked(conversation *schema.Conversation, response *schema.Message) bool {
	return grouphistory.LoadLosses(c.Environment).ContainsRound(response.Round) && response.Author != c.Profile.MemberKey &&
		c.hasMembershipEnded(conversation, response)
}

// revokeLostResponses follows a loss or a removal.
func (c *Changes) revokeLostResponses(conversation *schema.Conversation) {
	for _, lost := range grouphistory.LoadLosses(c.Environment) {
		c.messages.RevokeResponses(conversation, lost, func(response *schema.Message) bool {
			return c.hasMembershipEnded(conversation, response)
		})
	}
}

// revokeLateResponses follows the move to version. Its change may be a lost one, which forbids responses that this member has counted.
func (c *Changes) revokeLateResponses(conversation *schema.Conversation, version *group.Version) {
	rounds := schema.RoundRange{FirstRound: version.EnforcedRound + 1, LastRound: c.Clock.GetCurrentRound()}
	c.messages.RevokeResponses(conversation, rounds, func(response *schema.Message) bool {
		return !conversation.Group.HasMember(response.Author)
	})
}
