package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// requestInbox receives the requests on this member's links, and applies the member's answers.
type requestInbox struct {
	*environment
	conversations   *conversationTable
	messages        *messageTable
	requests        *requestTable
	links           *linkTable
	outbox          *outbox
	contacts        *contactSync
	contactRequests *contactHandshake
	admissions      *groupAdmissions
}

func (ri *requestInbox) receiveRequest(link *linkRecord, envelope *receivedEnvelope) bool {
	if !link.GroupID.isZero() {
		if ri.admissions.replayRequest(link, envelope); ri.requests.isRequestAnswered(envelope.id) {
			ri.keepAnsweredGroupRequest(link, envelope)
			return true
		}
	}
	if link.IsPaused {
		ri.links.recordSkippedRequest(link, envelope.head.Round)
		return false
	}
	if link.IsRevoked && envelope.completionRound > link.RevokedRound && !ri.requests.isRequestLogged(envelope.id) {
		return false
	}
	receive := ri.contactRequests.receiveContactRequest
	if !link.GroupID.isZero() {
		receive = ri.admissions.receiveGroupRequest
	}
	if plaintext, err := link.openRequest(envelope.data); err != nil || !receive(link, envelope, plaintext) {
		return false
	}
	link.RequestCount++
	ri.links.saveLink(link)
	if link.IsSingleUse {
		ri.links.revokeLink(link)
	}
	return true
}

// keepAnsweredGroupRequest stores a request that another copy has answered, so that it stays reportable.
func (ri *requestInbox) keepAnsweredGroupRequest(link *linkRecord, envelope *receivedEnvelope) {
	conversation := ri.conversations.byID[link.GroupID]
	plaintext, err := link.openRequest(envelope.data)
	if err != nil || conversation == nil {
		return
	}
	if request := ri.admissions.parseGroupRequest(link, plaintext); request != nil && request.isAuthenticated {
		if message := ri.admissions.verifier.verifyRequest(envelope, request.payload, request.MemberKey); message != nil {
			ri.messages.insertMessage(conversation, message)
		}
	}
}

func (ri *requestInbox) acceptRequest(requestID, localName string) (*conversationRecord, error) {
	message, request, err := ri.requests.getRequest(requestID)
	if err = cmp.Or(err, ri.outbox.checkSpace()); err != nil {
		return nil, err
	}
	conversation := ri.conversations.byID[message.ConversationID]
	switch {
	case ri.profile.IsSuspended:
		err = ErrSuspended
	case ri.profile.isBlocked(message.Author):
		err = fmt.Errorf("%w: the requester is blocked", ErrNotAllowed)
	case conversation.Group != nil:
		err = ri.admissions.approveGroupRequest(conversation, message.Author, request)
	case request.OfferedLink != "":
		_, err = ri.contactRequests.requestContact(request.OfferedLink, localName, "")
	default:
		if localName, err = ri.conversations.normalizeLocalName(localName, conversation.ID); err == nil {
			ri.contacts.acceptContact(conversation, request.FirstRound)
			ri.conversations.setOptionalNickname(conversation, localName)
		}
	}
	if err != nil {
		return nil, err
	}
	ri.requests.takeRequest(message.ConversationID, message.Author)
	ri.requests.resetRequestQuota(message.Author)
	return conversation, nil
}

func (ri *requestInbox) declineRequest(requestID string) error {
	message, request, err := ri.requests.getRequest(requestID)
	if err != nil {
		return err
	}
	for _, id := range append(slices.Clone(request.EarlierIDs), request.MessageID) {
		if text := ri.messages.findMessage(id); text != nil && text.Content.Kind == franking.KindText {
			ri.account.raiseMark(text.ConversationID.buildRegisterKey(account.KindDeclinedMark), text.getMark())
		}
	}
	ri.closeRequest(message)
	return nil
}

// closeRequest ends the unanswered request of message, and dismisses a requester who is not a contact.
func (ri *requestInbox) closeRequest(message *messageRecord) {
	conversation := ri.conversations.byID[message.ConversationID]
	ri.requests.takeRequest(message.ConversationID, message.Author)
	if ri.conversations.saveConversation(conversation); conversation.State == ConversationRequested {
		ri.messages.markDeclinedTextsRead(conversation)
		ri.contacts.dismissContact(conversation)
	}
}

func (t *messageTable) isDeclinedText(message *messageRecord) bool {
	mark, _ := t.account.FindMark(message.ConversationID.buildRegisterKey(account.KindDeclinedMark), false)
	return message.Content.Kind == franking.KindText && mark.Covers(message.Sequence, message.Round)
}

func (t *messageTable) markDeclinedTextsRead(conversation *conversationRecord) {
	for _, message := range t.listReferencedMessages(selectUnread(conversation.ID), math.MaxInt) {
		t.markDeclinedTextRead(message)
	}
}

// markDeclinedTextRead lets no timer end while its text can be reported.
func (t *messageTable) markDeclinedTextRead(message *messageRecord) {
	t.clearUnread(message)
	t.startTimerAtLeast(message, t.network.CloseTime(message.Round).Add(directory.ReportWindow).Sub(t.clock.getNetworkTime()))
	t.putMessage(message)
}

// markDeclinedTextsUnread undoes markDeclinedTextsRead for disappearing texts, whose timers then start at reading.
func (t *messageTable) markDeclinedTextsUnread(conversation *conversationRecord) {
	for _, message := range slices.Collect(t.scanTexts(conversation)) {
		if message.Author != t.profile.MemberKey && message.ExpiryMs > t.clock.getNetworkTime().UnixMilli()+1000*int64(message.TimerSeconds) {
			t.db.Delete(message.buildExpiryKey())
			message.ExpiryMs = 0
			t.markUnread(message)
		}
	}
}
