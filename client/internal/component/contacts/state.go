package contacts

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/eraser"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ReportExpiredTexts precedes the first reads after an absence. It tells each new contact whose texts, from before the
// acceptance, have expired unread by openRound.
func (s *Sync) ReportExpiredTexts(openRound uint64) {
	firstLiveRound := s.Clock.GetFirstLiveRound(openRound)
	for _, r := range s.readers.Pending {
		if r.Kind != schema.ChannelContact || firstLiveRound == 0 || !r.HasPendingRecord(firstLiveRound-1) {
			continue
		}
		conversation := s.conversations.ByID[r.OwnerID]
		contact := conversation.Contact
		mayHaveShownText := s.Profile.Replay != nil || s.authors.LoadAuthor(conversation.ID, contact.MemberKey).TextSequence != 0
		// The interval keeps a background member from sending its state with each slot.
		if !mayHaveShownText && contact.FirstShownRound+s.Network.CountRounds(MinResetInterval) < firstLiveRound &&
			s.Profile.CheckCanSend(conversation) == nil {
			contact.FirstShownRound = firstLiveRound
			s.SendContactState(conversation, false)
		}
	}
}

// A contact's name, timer and acceptance each arrive once. A client that may have missed one, because
// it blocked the contact or deleted the conversation, sends its own state and asks for the contact's.

// MinResetInterval limits how often undecryptable messages start a new session.
const MinResetInterval = 10 * time.Minute

// Sync exchanges names, timers and acceptance with contacts, and moves a contact between its states.
type Sync struct {
	*environment.Environment
	conversations *conversations.Table
	timeline      *conversations.Timeline
	messages      *messages.Table
	requests      *requests.Table
	readers       *readers.Table
	links         *links.Table
	outbox        *outbox.Outbox
	composer      *composer.Composer
	eraser        *eraser.Eraser
	authors       *conversations.Authors
}

// SendContactState queues this member's state. It includes the name, which means acceptance, only if this member may send.
func (s *Sync) SendContactState(conversation *schema.Conversation, isReplyRequested bool) {
	s.sendStatePayload(conversation, s.NewContactState(conversation, !s.Profile.IsNameHeld(), isReplyRequested))
}

func (s *Sync) NewContactState(conversation *schema.Conversation, hasName, isReplyRequested bool) *hushpb.Payload {
	contact, payload := conversation.Contact, &hushpb.Payload{}
	contact.IsNamePending = !hasName || s.Profile.Replay != nil
	if hasName && conversation.IsListed() {
		payload = s.Profile.NewNamePayload()
	}
	payload.Control = &hushpb.Payload_ContactState{ContactState: &hushpb.ContactState{
		TimerSeconds: contact.OwnTimerSeconds, TimerRound: contact.OwnTimerRound,
		FirstRound: contact.FirstRound, FirstShownRound: contact.FirstShownRound, IsReplyRequested: isReplyRequested,
	}}
	return payload
}

func (s *Sync) sendStatePayload(conversation *schema.Conversation, payload *hushpb.Payload) {
	conversation.Contact.StateEntry, _ = s.composer.SendPayload(conversation, payload)
}

// resynchronizeContact follows a time in which the contact's channel was not read.
func (s *Sync) resynchronizeContact(conversation *schema.Conversation) {
	conversation.Contact.IsPeerTimerStale = true
	s.conversations.SaveConversation(conversation)
	if conversation.IsListed() {
		s.SendContactState(conversation, true)
	}
}

func (s *Sync) applyContactState(conversation *schema.Conversation, state *hushpb.ContactState, sequence, round uint64) {
	s.applyPeerTimer(conversation, state.TimerSeconds, s.boundTimerRound(conversation, state.TimerRound, sequence), sequence)
	// A contact who asks again after the activation has lost a conversation that may have shown the texts.
	if conversation.State != schema.ConversationActive || state.FirstRound <= conversation.Contact.ActivatedRound {
		s.failUnshownTexts(conversation, conversation.Contact.FirstRound, boundFirstShownRound(conversation, state.FirstShownRound))
	}
	for _, handshake := range conversation.Contact.EarlierHandshakes {
		if state.FirstRound != 0 && state.FirstRound <= handshake.LastRound {
			s.failUnshownTexts(conversation, handshake.FirstRound, min(state.FirstShownRound, handshake.LastRound+1))
		}
	}
	if !conversation.IsListed() {
		return
	}
	contact, isReplyDue := conversation.Contact, state.IsReplyRequested
	if state.FirstRound > contact.ProbedRound { // The contact wrote while pending, and its request may not have arrived.
		s.probeContactChannel(conversation, max(state.FirstRound, s.Clock.GetFirstTimelyRound(round)))
		isReplyDue = isReplyDue || state.FirstRound < contact.FirstShownRound
	}
	if isReplyDue {
		s.answerContact(conversation)
	}
}

// boundFirstShownRound limits a contact's claim to the texts that this member stored before it had read the acceptance.
func boundFirstShownRound(conversation *schema.Conversation, round uint64) uint64 {
	if activatedRound := conversation.Contact.ActivatedRound; conversation.State == schema.ConversationActive && activatedRound != 0 {
		return min(round, activatedRound+1)
	}
	return round
}

// boundTimerRound limits the round that a ContactState with sequence claims for its timer. A change has a payload of its own, so a
// state dates one earlier than itself only for a member who may have missed that.
func (s *Sync) boundTimerRound(conversation *schema.Conversation, round, sequence uint64) uint64 {
	if conversation.State != schema.ConversationActive || conversation.Contact.IsPeerTimerStale || round <= s.Profile.RestoredRound ||
		len(s.timeline.ListGaps(conversation)) > 0 {
		return round
	}
	return max(round, projection.GetSequenceRound(sequence))
}

// failUnshownTexts fails the texts that this member wrote while pending, and that were too old to be shown on acceptance.
func (s *Sync) failUnshownTexts(conversation *schema.Conversation, firstRound, firstShownRound uint64) {
	if firstRound == 0 || firstShownRound <= firstRound {
		return
	}
	for _, message := range slices.Collect(s.messages.ScanTexts(conversation)) {
		if message.Author == s.Profile.MemberKey && message.State == schema.MessageDelivered && firstRound <= message.Round &&
			message.Round < firstShownRound && !s.outbox.IsRetransmittedSince(conversation, message.ID, firstShownRound) {
			message.State = schema.MessageFailed
			s.messages.PutMessage(message)
			s.messages.AddFailure(message)
			s.messages.EmitMessage(schema.EventMessageState, message)
		}
	}
}

// answerContact sends this member's state, unless an unsent copy is queued. So a contact cannot fill the outbox.
func (s *Sync) answerContact(conversation *schema.Conversation) {
	if s.Profile.IsBlocked(conversation.Contact.MemberKey) {
		return // The unblocking sends the state.
	}
	queued := conversation.Contact.StateEntry
	if queued == nil || !slices.Contains(s.outbox.Entries, queued) || queued.Fragments[0].AttemptRound != 0 {
		s.SendContactState(conversation, false)
	}
}

// prepareContactChannel precedes the change of state that makes this member read the contact's channel.
func (s *Sync) prepareContactChannel(conversation *schema.Conversation) {
	s.messages.RevealConversation(conversation)
	if contact := conversation.Contact; s.readers.FindReader(conversation.ID, contact.ReceivingKey) == nil {
		contact.FirstShownRound = s.Clock.GetFirstLiveRound(s.Clock.GetCurrentRound())
	}
}

// ActivateContact ends the handshake, and reads the daily mailboxes that the contact has written since firstRound.
func (s *Sync) ActivateContact(conversation *schema.Conversation, firstRound uint64) {
	if conversation.State != schema.ConversationActive {
		conversation.State, conversation.Contact.ActivatedRound = schema.ConversationActive, s.Clock.GetCurrentRound()
		s.messages.MarkDeclinedTextsUnread(conversation)
	}
	s.conversations.SaveConversation(conversation)
	s.conversations.RecordContact(conversation)
	s.readers.UpdateReaders(conversation)
	s.completeOffer(conversation)
	if firstRound <= s.Clock.GetCurrentRound() {
		s.probeContactChannel(conversation, firstRound)
	}
}

func (s *Sync) probeContactChannel(conversation *schema.Conversation, firstRound uint64) {
	contact := conversation.Contact
	if contact.ProbedRound == 0 {
		contact.FirstShownRound = max(contact.FirstShownRound, s.findFirstShownRound(conversation, firstRound))
	}
	contact.ProbedRound = max(contact.ProbedRound, firstRound, 1)
	s.readers.ProbeChannel(s.readers.FindReader(conversation.ID, contact.ReceivingKey),
		max(firstRound, contact.FirstShownRound), s.Clock.IndexRound)
}

// findFirstShownRound returns the oldest round whose texts are both read and timely after a first probe from firstRound.
// A probe reads whole daily mailboxes, and hints announce the texts since OpenedRound.
func (s *Sync) findFirstShownRound(conversation *schema.Conversation, firstRound uint64) uint64 {
	firstPeriod := channel.FindPeriod(s.Network, min(firstRound, cmp.Or(conversation.Contact.OfferedRound, firstRound)), true)
	return max(min(firstPeriod.FirstRound, conversation.OpenedRound), s.Clock.GetFirstTimelyRound(conversation.OpenedRound))
}

// ApplyContactPayload takes the verified content of payload in message, which is nil for a control message.
func (s *Sync) ApplyContactPayload(conversation *schema.Conversation, payload *hushpb.Payload, message *schema.Message) {
	timer, hasTimer := payload.Control.(*hushpb.Payload_TimerSeconds)
	state := payload.GetContactState()
	switch {
	case message == nil && hasTimer:
		s.applyPeerTimer(conversation, timer.TimerSeconds, projection.GetSequenceRound(payload.Sequence), payload.Sequence)
	case message == nil:
	case message.IsTextOrAction():
		message.SenderTimerSeconds = new(payload.GetTimerSeconds())
		if payload.IsPaired {
			message.Seed, message.IsPaired = payload.Seed, true
		}
		if !message.IsAction() && s.messages.ScreenDisappearedText(conversation, message) || !s.messages.InsertText(conversation, message) {
			break
		}
		if !conversation.IsListed() {
			s.requestByText(conversation, message)
		}
	case message.Content.Kind == franking.KindDisplayName && conversation.State != schema.ConversationDismissed:
		s.messages.InsertName(conversation, message)
	case message.UnknownContent != nil && conversation.IsListed():
		s.messages.InsertUnknown(conversation, message)
	}
	isActivating := message != nil && conversation.State == schema.ConversationPending
	if isActivating {
		s.ActivateContact(conversation, math.MaxUint64)
	}
	switch {
	case state == nil:
	case message == nil:
		s.applyContactState(conversation, state, payload.Sequence, s.Clock.GetCurrentRound())
	case message.Content.Kind == franking.KindDisplayName: // A text can be sent again, which would delay its state twice.
		s.applyContactState(conversation, state, payload.Sequence, message.AnnouncementRound)
	}
	// Unless this is an acceptance, the contact may lack the request, and so the round of this member's earlier texts.
	if isActivating && (state == nil || state.FirstRound != 0) &&
		s.authors.LoadAuthor(conversation.ID, s.Profile.MemberKey).TextSequence != 0 {
		s.answerContact(conversation)
	}
}

// ResetSessions stops sending in the existing sessions, and moves the contact to a new one.
func (s *Sync) ResetSessions(conversation *schema.Conversation) {
	contact := conversation.Contact
	contact.Sessions = contact.Sessions.MarkReceiveOnly()
	contact.NextResetRound = s.Clock.GetCurrentRound() + s.Network.CountRounds(MinResetInterval)
	s.DB.SaveRecord(conversation)
	if s.Profile.CheckCanSend(conversation) == nil {
		s.SendTimer(conversation)
	}
}

// AcceptContact answers a request, and reads what the requester has sent since firstRound.
func (s *Sync) AcceptContact(conversation *schema.Conversation, firstRound uint64) {
	conversation.Contact.AcceptedRound = s.Clock.GetCurrentRound()
	s.prepareContactChannel(conversation)
	s.ActivateContact(conversation, firstRound)
	s.SendAcceptance(conversation)
}

func (s *Sync) SendAcceptance(conversation *schema.Conversation) {
	s.sendStatePayload(conversation, s.NewContactState(conversation, true, conversation.Contact.IsPeerTimerStale))
	conversation.Contact.StateEntry.Introduction = &schema.Introduction{QueuedMs: s.Clock.GetNetworkTime().UnixMilli()}
}

// completeOffer ends this member's offer, if there is one, to a contact who has become active.
func (s *Sync) completeOffer(conversation *schema.Conversation) {
	if link := s.links.FindOfferLink(conversation.Contact.MemberKey); link != nil {
		s.timeline.InsertNote(conversation, link.Offer.Round, link.Offer.Note)
		s.links.RevokeLink(link)
	}
}
