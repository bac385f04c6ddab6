package contacts

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Deleting a contact and declining a request tell the other member nothing, so that member goes on
// writing in the same session. The conversation therefore stays as a hidden record with its keys.

// DismissContact hides a direct conversation, and keeps its messages.
func (s *Sync) DismissContact(conversation *schema.Conversation) {
	if conversation.IsListed() {
		contact := conversation.Contact
		contact.IsFormerContact, contact.WasPending = true, conversation.State == schema.ConversationPending
	}
	conversation.State = schema.ConversationDismissed
	s.conversations.SaveConversation(conversation)
	s.conversations.RecordContact(conversation)
	s.readers.UpdateReaders(conversation)
}

// isKnownToContact reports whether a request or an acceptance of this member may have reached the contact.
func (s *Sync) isKnownToContact(conversation *schema.Conversation) bool {
	contact, requests := conversation.Contact, s.outbox.ListEntries(conversation, schema.RouteRequest)
	// Each request starts a session, so a second session shows an earlier request. A request that an earlier process
	// queued may have been sent after these files were copied.
	isUnsent := conversation.State == schema.ConversationPending && len(contact.Sessions) == 1 && len(requests) == 1 &&
		requests[0] == contact.RequestEntry && !contact.IsLoggedByOtherCopy &&
		!slices.ContainsFunc(requests[0].Fragments, func(fragment *schema.OutboxFragment) bool { return fragment.AttemptRound != 0 })
	return contact.IsFormerContact || conversation.IsListed() && (!isUnsent || s.Profile.Replay != nil)
}

// MarkLoggedByOtherCopy sets schema.Contact.IsLoggedByOtherCopy for the chat with id, if that exists.
func (s *Sync) MarkLoggedByOtherCopy(id schema.ID) {
	if conversation := s.conversations.ByID[id]; conversation != nil && conversation.Contact != nil {
		conversation.Contact.IsLoggedByOtherCopy = true
		s.DB.SaveRecord(conversation)
	}
}

// eraseContact is DeleteConversation for a member who may think that the two are contacts. It keeps the keys, the
// cursors and the timers, and sends the queued control messages, because those can withdraw from a timer.
func (s *Sync) eraseContact(conversation *schema.Conversation) {
	s.eraser.DeleteContent(conversation)
	isUnsentAcceptance := func(entry *schema.OutboxEntry) bool { return entry.Introduction != nil && !entry.IsAttempted() }
	if names := s.outbox.ListNameEntries(conversation); slices.ContainsFunc(names, isUnsentAcceptance) {
		s.outbox.RemoveEntries(names...)
	}
	s.outbox.RemoveEntries(slices.DeleteFunc(s.outbox.ListEntries(conversation), func(entry *schema.OutboxEntry) bool {
		return entry.Route.Kind == schema.RouteContact && entry.MessageID.IsZero()
	})...)
	s.DismissContact(conversation)
	*conversation = schema.Conversation{
		ID: conversation.ID, State: conversation.State, Contact: conversation.Contact,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
}

// requestByText makes a former contact's text a request, unless another copy of the profile has declined it.
func (s *Sync) requestByText(conversation *schema.Conversation, message *schema.Message) {
	if s.messages.IsDeclinedText(message) {
		s.messages.MarkDeclinedTextRead(message)
		return
	}
	if conversation.DisplayName == "" && conversation.State == schema.ConversationDismissed {
		s.SendContactState(conversation, true) // The answer has the name.
	}
	conversation.State = schema.ConversationRequested
	s.requests.PutRequest(message, requests.RequestRecord{FirstRound: s.Clock.GetCurrentRound(), IsText: true})
	s.conversations.SaveConversation(conversation)
}

// DismissDeclinedTexts ends each request by text whose messages another copy of the profile has all answered.
func (s *Sync) DismissDeclinedTexts() {
	isUnanswered := func(id schema.ID) bool {
		message := s.messages.FindMessage(id)
		return message != nil && !s.messages.IsDeclinedText(message) && !s.requests.IsRequestAnswered(id)
	}
	for id, conversation := range schema.ScanByID(s.conversations.ByID) {
		if conversation.State != schema.ConversationRequested || len(s.Account.ListSeries(id.BuildRegisterKey(account.KindDeclinedMark))) == 0 {
			continue
		}
		request := s.requests.FindRequest(id, conversation.Contact.MemberKey)
		if request != nil && !isUnanswered(request.MessageID) && !slices.ContainsFunc(request.EarlierIDs, isUnanswered) {
			s.requests.TakeRequest(id, conversation.Contact.MemberKey)
			s.messages.MarkDeclinedTextsRead(conversation)
			s.DismissContact(conversation)
		}
	}
}

// SweepDismissed erases what dismissed conversations hold once none of it can be reported.
func (s *Sync) SweepDismissed() {
	isReportable := func(message *schema.Message) bool {
		return message.Round+s.Network.CountRounds(directory.ReportWindow) >= s.Clock.IndexRound
	}
	for _, conversation := range schema.ScanByID(s.conversations.ByID) {
		if conversation.IsDeletedGroup() && !schema.HasMembership(conversation) && len(s.outbox.ListSentEnvelopes(conversation)) == 0 {
			// A loss may need its departure.
			s.eraser.DeleteConversation(conversation)
		}
		if conversation.State != schema.ConversationDismissed {
			continue
		}
		if messages := s.messages.ListUnacceptedMessages(conversation); len(messages) > 0 && !slices.ContainsFunc(messages, isReportable) {
			s.EraseConversation(conversation)
		}
	}
}

func (s *Sync) EraseConversation(conversation *schema.Conversation) {
	if conversation.Contact != nil && s.isKnownToContact(conversation) {
		s.eraseContact(conversation)
	} else {
		s.eraser.DeleteExceptDepartures(conversation)
	}
}
