package client

import (
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// directReceiver decrypts and authenticates the envelopes on a contact's channel.
type directReceiver struct {
	*environment
	resends  *resendTable
	verifier *contentVerifier
	links    *linkTable
	contacts *contactSync
	resender *resender
}

func (d *directReceiver) receiveFromContact(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	contact := conversation.Contact
	if d.profile.isBlockedEnvelope(contact, envelope) {
		return false
	}
	if envelope.isAhead && !ratchet.IsAnswered(envelope.data) && !ratchet.IsInitial(envelope.data) {
		return false
	}
	switch envelope.data[0] {
	case typeResendRequest:
		return d.resender.answerResendRequest(conversation, envelope)
	case typeResendAnswer:
		return d.resender.receiveResendAnswer(conversation, envelope)
	case typeResendRenewal:
		d.resender.receiveRenewal(conversation, envelope)
		return false
	}
	// If both members added each other, the contact's first message can precede its request.
	preKeys := []ratchet.KeyPair{d.profile.Identity}
	for _, link := range d.links.byID {
		preKeys = append(preKeys, link.PreKey)
	}
	decryption, err := contact.Sessions.Decrypt(d.profile.getParties(contact), preKeys, envelope.data)
	if envelope.isAhead && (err != nil || !canOvertakeBacklog(contact.Sessions, decryption)) {
		return false
	}
	if err != nil && envelope.head.Round < contact.PeerFirstRound {
		// The contact has since deleted the conversation in which it wrote this.
		d.contacts.timeline.addGap(conversation, gapRecord{GapLost, envelope.head.Round, envelope.head.Round})
		return false
	}
	if err != nil {
		// Only the contact can write on this channel, so one side has lost its ratchet state.
		d.resends.recordUnreadable(conversation, envelope)
		if conversation.State == ConversationPending { // Or this member has revoked the link whose prekey the contact used.
			contact.AcceptedRound = d.clock.getCurrentRound()
			d.db.SaveRecord(conversation)
		}
		if d.clock.getCurrentRound() >= contact.NextResetRound {
			d.contacts.resetSessions(conversation)
		}
		return false
	}
	if contact.AwaitsProof && !d.profile.verifyContactMAC(decryption.Plaintext, contact.MemberKey, contact.IdentityKey) {
		// A text of release 1, which sent no proof, can still wait in the mailbox. The answer has a proof.
		if unproven, _ := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext); isTextPayload(unproven) {
			d.resends.recordUnreadable(conversation, envelope)
		}
		return false
	}
	payload, err := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext)
	if err != nil || envelope.isAhead && d.contacts.messages.movesManyRows(conversation, contact.MemberKey, payload.Sequence, envelope) {
		return false
	}
	var message *messageRecord
	if len(payload.Content) > 0 {
		if message = d.verifier.verifyContent(envelope, payload, contact.MemberKey); message == nil {
			return false
		}
	}
	if index := decryption.SessionIndex; envelope.head.Round <= d.profile.RestoredRound { // The lost profile may have answered in this session.
		decryption.Sessions[index] = decryption.Sessions.MarkReceiveOnly()[index]
	}
	if resend := d.resends.byConversation[conversation.ID]; resend != nil && contact.AwaitsProof { // The contact has upgraded, and now answers.
		resend.DueRound = 0
		d.db.SaveRecord(resend)
	}
	if payload.GetContactState().GetIsReplyRequested() { // The contact may have missed this member's envelopes.
		d.resends.repeatRequest(conversation.ID)
	}
	if contact.Sessions = decryption.Sessions; contact.AwaitsProof {
		contact.AwaitsProof = false
		d.contacts.conversations.recordContact(conversation)
	}
	if payload.Sequence > contact.PeerSequence {
		contact.OwesProof = !ratchet.IsAnswered(envelope.data)
		contact.Sessions, contact.PeerSequence = contact.Sessions.Promote(decryption.SessionIndex), payload.Sequence
	}
	d.db.SaveRecord(conversation)
	d.contacts.applyContactPayload(conversation, payload, message) // It can send, so the sessions are stored first.
	return true
}
