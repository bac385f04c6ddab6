package receive

import (
	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
)

// DirectReceiver decrypts and authenticates the envelopes on a contact's channel.
type DirectReceiver struct {
	*environment.Environment
	resends       *resends.Table
	verifier      *verifier.Verifier
	links         *links.Table
	contacts      *contacts.Sync
	resender      *resender.Resender
	timeline      *conversations.Timeline
	messages      *messages.Table
	conversations *conversations.Table
}

func (d *DirectReceiver) ReceiveFromContact(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) bool {
	contact := conversation.Contact
	if d.Profile.IsBlockedEnvelope(contact, envelope) {
		return false
	}
	if envelope.IsOutOfOrder && !ratchet.IsAnswered(envelope.Data) && !ratchet.IsInitial(envelope.Data) {
		return false
	}
	switch envelope.Data[0] {
	case resender.TypeResendRequest:
		return d.resender.AnswerResendRequest(conversation, envelope)
	case schema.TypeResendAnswer:
		return d.resender.ReceiveResendAnswer(conversation, envelope)
	case schema.TypeResendRenewal:
		d.resender.ReceiveRenewal(conversation, envelope)
		return false
	}
	// If both members added each other, the contact's first message can precede its request.
	preKeys := []ratchet.KeyPair{d.Profile.Identity}
	for _, link := range d.links.ByID {
		preKeys = append(preKeys, link.PreKey)
	}
	decryption, err := contact.Sessions.Decrypt(authentication.GetParties(&d.Profile, contact), preKeys, envelope.Data)
	if envelope.IsOutOfOrder && (err != nil || !canOvertakeBacklog(contact.Sessions, decryption)) {
		return false
	}
	if err != nil && envelope.Head.Round < contact.PeerFirstRound {
		// The contact has since deleted the conversation in which it wrote this.
		d.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapLost, FirstRound: envelope.Head.Round, LastRound: envelope.Head.Round})
		return false
	}
	if err != nil {
		// Only the contact can write on this channel, so one side has lost its ratchet state.
		d.resends.RecordUnreadable(conversation, envelope)
		if conversation.State == schema.ConversationPending { // Or this member has revoked the link whose prekey the contact used.
			contact.AcceptedRound = d.Clock.GetCurrentRound()
			d.DB.SaveRecord(conversation)
		}
		if d.Clock.GetCurrentRound() >= contact.NextResetRound {
			d.contacts.ResetSessions(conversation)
		}
		return false
	}
	if contact.IsPeerProofPending &&
		!authentication.VerifyContactMAC(&d.Profile, decryption.Plaintext, contact.MemberKey, contact.IdentityKey) {
		// A text of release 1, which sent no proof, can still wait in the mailbox. The answer has a proof.
		if unproven, _ := payloads.ParsePayload(decryption.Plaintext); payloads.IsTextPayload(unproven) {
			d.resends.RecordUnreadable(conversation, envelope)
		}
		return false
	}
	payload, err := payloads.ParsePayload(decryption.Plaintext)
	if err != nil || envelope.IsOutOfOrder && d.messages.MovesManyRows(conversation, contact.MemberKey, payload.Sequence, envelope) {
		return false
	}
	var message *schema.Message
	if len(payload.Content) > 0 {
		message = d.verifier.VerifyContent(envelope, payload, contact.MemberKey)
		if message == nil {
			return false
		}
	}
	if index := decryption.SessionIndex; envelope.Head.Round <= d.Profile.RestoredRound {
		// The lost profile may have answered in this session.
		decryption.Sessions[index] = decryption.Sessions.MarkReceiveOnly()[index]
	}
	if resend := d.resends.ByConversation[conversation.ID]; resend != nil && contact.IsPeerProofPending {
		// The contact has upgraded, and now answers.
		resend.DueRound = 0
		d.DB.SaveRecord(resend)
	}
	if payload.GetContactState().GetIsReplyRequested() { // The contact may have missed this member's envelopes.
		d.resends.RepeatRequest(conversation.ID)
	}
	contact.Sessions = decryption.Sessions
	if contact.IsPeerProofPending {
		contact.IsPeerProofPending = false
		d.conversations.RecordContact(conversation)
	}
	if payload.Sequence > contact.PeerSequence {
		contact.IsOwnProofPending = !ratchet.IsAnswered(envelope.Data)
		contact.Sessions, contact.PeerSequence = contact.Sessions.Promote(decryption.SessionIndex), payload.Sequence
	}
	d.DB.SaveRecord(conversation)
	d.contacts.ApplyContactPayload(conversation, payload, message) // It can send, so the sessions are stored first.
	return true
}
