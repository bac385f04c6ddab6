package groupjoins

import "hushmarket.example/hush/client/internal/schema"

// The change that adds a member supersedes that member's earlier requests to every admin. A second approval of the same
// author key would welcome the member to a later version, and one of another key would replace the key that it uses.

// ReplayRequest takes each envelope of a group's link. If another copy of this profile may have accepted it, this copy
// needs its welcome route. The link and the change that adds the requester are read in either order.
func (a *Admissions) ReplayRequest(link *schema.Link, envelope *schema.ReceivedEnvelope) {
	conversation := a.conversations.ByID[link.GroupID]
	if envelope.CompletionRound > a.Profile.RestoredRound || conversation == nil || conversation.State != schema.ConversationActive {
		return
	}
	plaintext, _ := link.OpenRequest(envelope.Data)
	request := a.ParseGroupRequest(link, plaintext)
	if request == nil || !request.IsAuthenticated || a.verifier.VerifyContent(envelope, request.Payload, request.member.MemberKey) == nil {
		return
	}
	welcome := schema.Intent{
		Kind: schema.IntentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute, RequestRound: envelope.CompletionRound,
	}
	switch author := a.authors.LoadAuthor(conversation.ID, request.member.MemberKey); {
	case author.UnwelcomedKey == request.member.AuthorKey:
		author.UnwelcomedKey = [32]byte{}
		a.authors.PutAuthor(conversation.ID, request.member.MemberKey, author)
		// A member who has posted has a version, unless that was in an earlier membership, which had the same author key.
		if request.LastVersionRound != 0 || !a.authors.HasProvenKey(conversation, request.member) {
			a.intents.AddIntent(conversation, welcome)
		}
	case author.Request == nil || author.Request.Member != request.member && author.Request.RequestRound < welcome.RequestRound:
		author.Request = &welcome
		a.authors.PutAuthor(conversation.ID, request.member.MemberKey, author)
	}
}
