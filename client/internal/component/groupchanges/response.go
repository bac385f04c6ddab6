package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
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
