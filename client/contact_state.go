package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A contact's name, timer and acceptance each arrive once. A client that may have missed one, because
// it blocked the contact or deleted the conversation, sends its own state and asks for the contact's.

// minResetInterval limits how often undecryptable messages start a new session.
const minResetInterval = 10 * time.Minute

// contactSync exchanges names, timers and acceptance with contacts, and moves a contact between its states.
type contactSync struct {
	*environment
	conversations *conversationTable
	timeline      *timeline
	messages      *messageTable
	requests      *requestTable
	readers       *readerTable
	links         *linkTable
	outbox        *outbox
	composer      *composer
	eraser        *conversationEraser
}

// sendContactState queues this member's state. It includes the name, which means acceptance, only if this member may send.
func (s *contactSync) sendContactState(conversation *conversationRecord, isReplyRequested bool) {
	s.sendStatePayload(conversation, s.newContactState(conversation, !s.profile.isNameHeld(), isReplyRequested))
}

func (s *contactSync) newContactState(conversation *conversationRecord, hasName, isReplyRequested bool) *hushpb.Payload {
	contact, payload := conversation.Contact, &hushpb.Payload{}
	if contact.OwesName = !hasName || s.profile.Replay != nil; hasName && conversation.isListed() {
		payload = s.profile.newNamePayload()
	}
	payload.Control = &hushpb.Payload_ContactState{ContactState: &hushpb.ContactState{
		TimerSeconds: contact.OwnTimerSeconds, TimerRound: contact.OwnTimerRound,
		FirstRound: contact.FirstRound, FirstShownRound: contact.FirstShownRound, IsReplyRequested: isReplyRequested,
	}}
	return payload
}

func (s *contactSync) sendStatePayload(conversation *conversationRecord, payload *hushpb.Payload) {
	conversation.Contact.stateEntry, _ = s.composer.sendPayload(conversation, payload)
}

// resynchronizeContact follows a time in which the contact's channel was not read.
func (s *contactSync) resynchronizeContact(conversation *conversationRecord) {
	conversation.Contact.IsPeerTimerStale = true
	s.conversations.saveConversation(conversation)
	if conversation.isListed() {
		s.sendContactState(conversation, true)
	}
}

func (s *contactSync) applyContactState(conversation *conversationRecord, state *hushpb.ContactState, sequence, round uint64) {
	s.applyPeerTimer(conversation, state.TimerSeconds, state.TimerRound, sequence)
	// A contact who asks again after the activation has lost a conversation that may have shown the texts.
	if conversation.State != ConversationActive || state.FirstRound <= conversation.Contact.ActivatedRound {
		s.failUnshownTexts(conversation, conversation.Contact.FirstRound, state.FirstShownRound)
	}
	for _, handshake := range conversation.Contact.EarlierHandshakes {
		if state.FirstRound != 0 && state.FirstRound <= handshake.LastRound {
			s.failUnshownTexts(conversation, handshake.FirstRound, min(state.FirstShownRound, handshake.LastRound+1))
		}
	}
	if !conversation.isListed() {
		return
	}
	contact, isReplyDue := conversation.Contact, state.IsReplyRequested
	if state.FirstRound > contact.ProbedRound { // The contact wrote while pending, and its request may not have arrived.
		s.probeContactChannel(conversation, max(state.FirstRound, s.clock.getFirstTimelyRound(round)))
		isReplyDue = isReplyDue || state.FirstRound < contact.FirstShownRound
	}
	if isReplyDue {
		s.answerContact(conversation)
	}
}

// failUnshownTexts fails the texts that this member wrote while pending, and that were too old to be shown on acceptance.
func (s *contactSync) failUnshownTexts(conversation *conversationRecord, firstRound, firstShownRound uint64) {
	if firstRound == 0 || firstShownRound <= firstRound {
		return
	}
	for _, message := range slices.Collect(s.messages.scanTexts(conversation)) {
		if message.Author == s.profile.MemberKey && message.State == MessageDelivered && firstRound <= message.Round && message.Round < firstShownRound {
			message.State = MessageFailed
			s.messages.putMessage(message)
			s.messages.addFailure(message)
			s.messages.emitMessage(EventMessageState, message)
		}
	}
}

// answerContact sends this member's state, unless an unsent copy is queued. So a contact cannot fill the outbox.
func (s *contactSync) answerContact(conversation *conversationRecord) {
	if s.profile.isBlocked(conversation.Contact.MemberKey) {
		return // The unblocking sends the state.
	}
	queued := conversation.Contact.stateEntry
	if queued == nil || !slices.Contains(s.outbox.entries, queued) || queued.Fragments[0].AttemptRound != 0 {
		s.sendContactState(conversation, false)
	}
}

// prepareContactChannel precedes the change of state that makes this member read the contact's channel.
func (s *contactSync) prepareContactChannel(conversation *conversationRecord) {
	if contact := conversation.Contact; s.readers.findReader(conversation.ID, contact.ReceivingKey) == nil {
		contact.FirstShownRound = s.clock.getFirstLiveRound(s.clock.getCurrentRound())
	}
}

// activateContact ends the handshake, and reads the daily mailboxes that the contact has written since firstRound.
func (s *contactSync) activateContact(conversation *conversationRecord, firstRound uint64) {
	if conversation.State != ConversationActive {
		conversation.State, conversation.Contact.ActivatedRound = ConversationActive, s.clock.getCurrentRound()
		s.messages.markDeclinedTextsUnread(conversation)
	}
	s.conversations.saveConversation(conversation)
	s.conversations.recordContact(conversation)
	s.readers.updateReaders(conversation)
	s.completeOffer(conversation)
	if firstRound <= s.clock.getCurrentRound() {
		s.probeContactChannel(conversation, firstRound)
	}
}

func (s *contactSync) probeContactChannel(conversation *conversationRecord, firstRound uint64) {
	contact := conversation.Contact
	if contact.ProbedRound == 0 {
		contact.FirstShownRound = max(contact.FirstShownRound, s.findFirstShownRound(conversation, firstRound))
	}
	contact.ProbedRound = max(contact.ProbedRound, firstRound, 1)
	s.readers.probeChannel(s.readers.findReader(conversation.ID, contact.ReceivingKey), max(firstRound, contact.FirstShownRound), s.clock.IndexRound)
}

// findFirstShownRound returns the oldest round whose texts are both read and timely after a first probe from firstRound.
// A probe reads whole daily mailboxes, and hints announce the texts since OpenedRound.
func (s *contactSync) findFirstShownRound(conversation *conversationRecord, firstRound uint64) uint64 {
	firstPeriod := channel.FindPeriod(s.network, min(firstRound, cmp.Or(conversation.Contact.OfferedRound, firstRound)), true)
	return max(min(firstPeriod.FirstRound, conversation.OpenedRound), s.clock.getFirstTimelyRound(conversation.OpenedRound))
}

// applyContactPayload takes the verified content of payload in message, which is nil for a control message.
func (s *contactSync) applyContactPayload(conversation *conversationRecord, payload *hushpb.Payload, message *messageRecord) {
	timer, hasTimer := payload.Control.(*hushpb.Payload_TimerSeconds)
	state := payload.GetContactState()
	switch {
	case message == nil && hasTimer:
		s.applyPeerTimer(conversation, timer.TimerSeconds, getSequenceRound(payload.Sequence), payload.Sequence)
	case message == nil:
	case message.Content.Kind == franking.KindText:
		message.senderTimerSeconds = new(payload.GetTimerSeconds())
		if payload.IsPaired {
			message.Seed, message.IsPaired = payload.Seed, true
		}
		if s.messages.screenDisappearedText(conversation, message) || !s.messages.insertText(conversation, message) {
			break
		}
		if !conversation.isListed() {
			s.requestByText(conversation, message)
		}
	case message.Content.Kind == franking.KindDisplayName && conversation.State != conversationDismissed:
		s.messages.insertName(conversation, message)
	case message.unknownContent != nil && conversation.isListed():
		s.messages.insertUnknown(conversation, message)
	}
	isActivating := message != nil && conversation.State == ConversationPending
	if isActivating {
		s.activateContact(conversation, math.MaxUint64)
	}
	switch {
	case state == nil:
	case message == nil:
		s.applyContactState(conversation, state, payload.Sequence, s.clock.getCurrentRound())
	case message.Content.Kind == franking.KindDisplayName: // A text can be sent again, which would delay its state twice.
		s.applyContactState(conversation, state, payload.Sequence, message.announcementRound)
	}
	// Unless this is an acceptance, the contact may lack the request, and so the round of this member's earlier texts.
	if isActivating && (state == nil || state.FirstRound != 0) && s.messages.authors.loadAuthor(conversation.ID, s.profile.MemberKey).TextSequence != 0 {
		s.answerContact(conversation)
	}
}

// resetSessions stops sending in the existing sessions, and moves the contact to a new one.
func (s *contactSync) resetSessions(conversation *conversationRecord) {
	contact := conversation.Contact
	contact.Sessions = contact.Sessions.MarkReceiveOnly()
	contact.NextResetRound = s.clock.getCurrentRound() + s.network.CountRounds(minResetInterval)
	s.db.SaveRecord(conversation)
	if s.profile.checkCanSend(conversation) == nil {
		s.sendTimer(conversation)
	}
}

// acceptContact answers a request, and reads what the requester has sent since firstRound.
func (s *contactSync) acceptContact(conversation *conversationRecord, firstRound uint64) {
	conversation.Contact.AcceptedRound = s.clock.getCurrentRound()
	s.prepareContactChannel(conversation)
	s.activateContact(conversation, firstRound)
	s.sendAcceptance(conversation)
}

func (s *contactSync) sendAcceptance(conversation *conversationRecord) {
	s.sendStatePayload(conversation, s.newContactState(conversation, true, conversation.Contact.IsPeerTimerStale))
	conversation.Contact.stateEntry.Introduction = &introductionRecord{QueuedMs: s.clock.getNetworkTime().UnixMilli()}
}

// completeOffer ends this member's offer, if there is one, to a contact who has become active.
func (s *contactSync) completeOffer(conversation *conversationRecord) {
	if link := s.links.findOfferLink(conversation.Contact.MemberKey); link != nil {
		s.timeline.insertNote(conversation, link.Offer.Round, link.Offer.Note)
		s.links.revokeLink(link)
	}
}
