package inbox

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// Inbox receives the requests on this member's links, and applies the member's answers.
type Inbox struct {
	*environment.Environment
	conversations   *conversations.Table
	messages        *messages.Table
	requests        *requests.Table
	links           *links.Table
	outbox          *outbox.Outbox
	contacts        *contacts.Sync
	contactRequests *contacts.Handshake
	pins            *groupannounce.Pins
	admissions      *groupjoins.Admissions
	verifier        *verifier.Verifier
}

func (ri *Inbox) ReceiveRequest(link *schema.Link, envelope *schema.ReceivedEnvelope) bool {
	if !link.GroupID.IsZero() {
		ri.admissions.ReplayRequest(link, envelope)
		if ri.requests.IsRequestAnswered(envelope.ID) {
			ri.keepAnsweredGroupRequest(link, envelope)
			return true
		}
	}
	if link.IsPaused {
		ri.links.RecordSkippedRequest(link, envelope.Head.Round)
		return false
	}
	if link.IsRevoked && envelope.CompletionRound > link.RevokedRound && !ri.requests.IsRequestLogged(envelope.ID) {
		return false
	}
	receive := ri.contactRequests.ReceiveContactRequest
	if !link.GroupID.IsZero() {
		receive = ri.admissions.ReceiveGroupRequest
	}
	if plaintext, err := link.OpenRequest(envelope.Data); err != nil || !receive(link, envelope, plaintext) {
		return false
	}
	link.RequestCount++
	ri.links.SaveLink(link)
	if link.IsSingleUse {
		ri.links.RevokeLink(link)
	}
	return true
}

// keepAnsweredGroupRequest stores a request that another copy has answered, so that it stays reportable.
func (ri *Inbox) keepAnsweredGroupRequest(link *schema.Link, envelope *schema.ReceivedEnvelope) {
	conversation := ri.conversations.ByID[link.GroupID]
	plaintext, err := link.OpenRequest(envelope.Data)
	if err != nil || conversation == nil {
		return
	}
	if request := ri.admissions.ParseGroupRequest(link, plaintext); request != nil && request.IsAuthenticated {
		if message := ri.verifier.VerifyRequest(envelope, request.Payload, request.MemberKey); message != nil {
			ri.messages.InsertMessage(conversation, message)
		}
	}
}

func (ri *Inbox) AcceptRequest(requestID, localName string) (*schema.Conversation, error) {
	message, request, err := ri.requests.GetRequest(requestID)
	if err = cmp.Or(err, ri.outbox.CheckSpace()); err != nil {
		return nil, err
	}
	conversation := ri.conversations.ByID[message.ConversationID]
	switch {
	case ri.Profile.IsSuspended:
		err = schema.ErrSuspended
	case ri.Profile.IsBlocked(message.Author):
		err = fmt.Errorf("%w: the requester is blocked", schema.ErrNotAllowed)
	case conversation.Group != nil:
		err = ri.admissions.ApproveGroupRequest(conversation, message.Author, request)
	case request.OfferedLink != "":
		_, err = ri.contactRequests.RequestContact(request.OfferedLink, localName, "")
	default:
		if localName, err = ri.conversations.NormalizeLocalName(localName, conversation.ID); err == nil {
			ri.contacts.AcceptContact(conversation, request.FirstRound)
			ri.conversations.SetOptionalNickname(conversation, localName)
		}
	}
	if err != nil {
		return nil, err
	}
	ri.requests.TakeRequest(message.ConversationID, message.Author)
	ri.requests.ResetRequestQuota(message.Author)
	return conversation, nil
}

func (ri *Inbox) DeclineRequest(requestID string) error {
	message, request, err := ri.requests.GetRequest(requestID)
	if err != nil {
		return err
	}
	for _, id := range append(slices.Clone(request.EarlierIDs), request.MessageID) {
		if text := ri.messages.FindMessage(id); text != nil && text.Content.Kind.IsMessage() {
			ri.Account.RaiseMark(text.ConversationID.BuildRegisterKey(account.KindDeclinedMark), text.GetMark())
		}
	}
	ri.admissions.ShareDecline(ri.conversations.ByID[message.ConversationID], request)
	ri.CloseRequest(message)
	return nil
}

// CloseRequest ends the unanswered request of message, and dismisses a requester who is not a contact.
func (ri *Inbox) CloseRequest(message *schema.Message) {
	conversation := ri.conversations.ByID[message.ConversationID]
	ri.requests.TakeRequest(message.ConversationID, message.Author)
	ri.conversations.SaveConversation(conversation)
	if conversation.State == schema.ConversationRequested {
		ri.messages.MarkDeclinedTextsRead(conversation)
		ri.contacts.DismissContact(conversation)
	}
}

// Wire connects ri to its dependencies, and precedes every other use.
func (ri *Inbox) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, requests *requests.Table,
	verifier *verifier.Verifier, links *links.Table, outbox *outbox.Outbox, contacts *contacts.Components,
	groupannounce *groupannounce.Components, groupjoins *groupjoins.Components,
) {
	*ri = Inbox{
		Environment: env, conversations: &conversations.Table, messages: messages, requests: requests, links: links,
		outbox: outbox, contacts: &contacts.Sync, contactRequests: &contacts.Handshake, admissions: &groupjoins.Admissions, verifier: verifier,
		pins: &groupannounce.Pins,
	}
}

// EraseText is messages.Table.DeleteMessage, and also erases a post's fragments, or removes a former contact's text from its request.
func (ri *Inbox) EraseText(message *schema.Message) {
	_, request, requestErr := ri.requests.GetRequest(message.ID.String())
	ri.messages.DeleteMessage(message)
	if conversation := ri.conversations.ByID[message.ConversationID]; conversation.Group != nil {
		ri.messages.ErasePostFragments(message)
		ri.pins.EraseCopies(conversation, message)
	}
	if requestErr == nil {
		ri.requests.TakeRequest(message.ConversationID, message.Author)
		ids := append(slices.Clone(request.EarlierIDs), request.MessageID)
		request.EarlierIDs = nil
		for _, id := range ids {
			if remaining := ri.messages.FindMessage(id); remaining != nil {
				ri.requests.PutRequest(remaining, request)
			}
		}
		if ri.requests.FindRequest(message.ConversationID, message.Author) == nil {
			ri.contacts.DismissContact(ri.conversations.ByID[message.ConversationID])
		}
	}
}
