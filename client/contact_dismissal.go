package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Deleting a contact and declining a request tell the other member nothing, so that member goes on
// writing in the same session. The conversation therefore stays as a hidden record with its keys.

// dismissContact hides a direct conversation, and keeps its messages.
func (s *contactSync) dismissContact(conversation *conversationRecord) {
	if conversation.isListed() {
		contact := conversation.Contact
		contact.IsFormerContact, contact.WasPending = true, conversation.State == ConversationPending
	}
	conversation.State = conversationDismissed
	s.conversations.saveConversation(conversation)
	s.conversations.recordContact(conversation)
	s.readers.updateReaders(conversation)
}

// isKnownToContact reports whether a request or an acceptance of this member may have reached the contact.
func (s *contactSync) isKnownToContact(conversation *conversationRecord) bool {
	contact, requests := conversation.Contact, s.outbox.listEntries(conversation, routeRequest)
	// Each request starts a session, so a second session shows an earlier request. A request that an earlier process
	// queued may have been sent after these files were copied.
	isUnsent := conversation.State == ConversationPending && len(contact.Sessions) == 1 && len(requests) == 1 && requests[0] == contact.requestEntry &&
		!slices.ContainsFunc(requests[0].Fragments, func(fragment *outboxFragment) bool { return fragment.AttemptRound != 0 })
	return contact.IsFormerContact || conversation.isListed() && (!isUnsent || s.profile.Replay != nil)
}

// eraseContact is deleteConversation for a member who may think that the two are contacts. It keeps the keys, the
// cursors and the timers, and sends the queued control messages, because those can withdraw from a timer.
func (s *contactSync) eraseContact(conversation *conversationRecord) {
	s.eraser.deleteContent(conversation)
	isUnsentAcceptance := func(entry *outboxEntry) bool { return entry.Introduction != nil && !entry.isAttempted() }
	if names := s.outbox.listNameEntries(conversation); slices.ContainsFunc(names, isUnsentAcceptance) {
		s.outbox.removeEntries(names...)
	}
	s.outbox.removeEntries(slices.DeleteFunc(s.outbox.listEntries(conversation), func(entry *outboxEntry) bool {
		return entry.Route.Kind == routeContact && entry.MessageID.isZero()
	})...)
	s.dismissContact(conversation)
	*conversation = conversationRecord{
		ID: conversation.ID, State: conversation.State, Contact: conversation.Contact,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
}

// requestByText makes a former contact's text a request, unless another copy of the profile has declined it.
func (s *contactSync) requestByText(conversation *conversationRecord, message *messageRecord) {
	if s.messages.isDeclinedText(message) {
		s.messages.markDeclinedTextRead(message)
		return
	}
	if conversation.DisplayName == "" && conversation.State == conversationDismissed {
		s.sendContactState(conversation, true) // The answer has the name.
	}
	conversation.State = ConversationRequested
	s.requests.putRequest(message, requestRecord{FirstRound: s.clock.getCurrentRound(), IsText: true})
	s.conversations.saveConversation(conversation)
}

// dismissDeclinedTexts ends each request by text whose messages another copy of the profile has all answered.
func (s *contactSync) dismissDeclinedTexts() {
	isUnanswered := func(id identifier) bool {
		message := s.messages.findMessage(id)
		return message != nil && !s.messages.isDeclinedText(message) && !s.requests.isRequestAnswered(id)
	}
	for id, conversation := range scanByID(s.conversations.byID) {
		if conversation.State != ConversationRequested || len(s.account.ListSeries(id.buildRegisterKey(account.KindDeclinedMark))) == 0 {
			continue
		}
		request := s.requests.findRequest(id, conversation.Contact.MemberKey)
		if request != nil && !isUnanswered(request.MessageID) && !slices.ContainsFunc(request.EarlierIDs, isUnanswered) {
			s.requests.takeRequest(id, conversation.Contact.MemberKey)
			s.messages.markDeclinedTextsRead(conversation)
			s.dismissContact(conversation)
		}
	}
}

// sweepDismissed erases what dismissed conversations hold once none of it can be reported.
func (s *contactSync) sweepDismissed() {
	isReportable := func(message *messageRecord) bool {
		return message.Round+s.network.CountRounds(directory.ReportWindow) >= s.clock.IndexRound
	}
	for _, conversation := range scanByID(s.conversations.byID) {
		if conversation.isDeletedGroup() && !hasMembership(conversation) && len(s.outbox.listSentEnvelopes(conversation)) == 0 { // A loss may need its departure.
			s.eraser.deleteConversation(conversation)
		}
		if conversation.State != conversationDismissed {
			continue
		}
		if messages := s.messages.listUnacceptedMessages(conversation); len(messages) > 0 && !slices.ContainsFunc(messages, isReportable) {
			s.eraseConversation(conversation)
		}
	}
}

func (s *contactSync) eraseConversation(conversation *conversationRecord) {
	if conversation.Contact != nil && s.isKnownToContact(conversation) {
		s.eraseContact(conversation)
	} else {
		s.eraser.deleteExceptDepartures(conversation)
	}
}
