package client

import (
	"bytes"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// receiveResendAnswer ignores an answer to an earlier request, or to that of another copy of the profile.
func (re *resender) receiveResendAnswer(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	resend, contact := re.resends.byConversation[conversation.ID], conversation.Contact
	if resend == nil {
		return true
	}
	plaintext, err := openSealed(resend.SealingKey, labelResendAnswer, envelope.data[1:])
	if err != nil {
		return true
	}
	answer, err := hushpb.Unmarshal[hushpb.ResendAnswer](plaintext)
	if err != nil || !re.profile.verifyContactMAC(plaintext, contact.MemberKey, contact.IdentityKey) {
		return false
	}
	if state := answer.State; state.GetContactState() != nil && !re.profile.isBlocked(contact.MemberKey) {
		name := re.verifier.verifyContent(envelope, state, contact.MemberKey)
		if len(state.Content) > 0 && (name == nil || name.Content.Kind != franking.KindDisplayName) {
			return false // The contact repeats an answer whose trailer is invalid.
		}
		re.contacts.applyContactPayload(conversation, state, name)
	}
	previous, hasNewPayload := *resend, false
	for _, text := range answer.Texts {
		if unreadable := re.resends.findUnreadable(conversation.ID, text.Id); unreadable != nil {
			hasNewPayload = hasNewPayload || unreadable.Payload == nil
			re.applyResentText(conversation, unreadable, text.Payload, text.Round, envelope.completionRound)
		}
	}
	for _, id := range answer.EmptyIds {
		re.resends.settleUnreadable(resend, id)
	}
	for _, id := range answer.LostIds {
		switch unreadable := re.resends.settleUnreadable(resend, id); {
		case unreadable == nil:
		case re.needsLossNotice(conversation, unreadable):
			re.timeline.recordLoss(conversation, unreadable.Head.Round)
		default:
			re.timeline.addGap(conversation, gapRecord{GapLost, unreadable.Head.Round, unreadable.Head.Round})
		}
	}
	if resend.LastRound != 0 {
		re.applyHistoryAnswer(conversation, resend, answer)
	}
	if *resend != previous || hasNewPayload {
		re.resends.renewResend(resend)
		re.readers.updateReaders(conversation)
	}
	return true
}

// needsLossNotice takes an envelope that its author has deleted. It is false if no restore is needed to explain why that
// did not decrypt: it preceded the acceptance, or this member has revoked the link with its prekey.
func (re *resender) needsLossNotice(conversation *conversationRecord, unreadable *unreadableRecord) bool {
	contact, isLinkRevoked := conversation.Contact, unreadable.LacksPreKey && re.profile.RestoredRound == 0
	return (conversation.State == ConversationActive && !isLinkRevoked || !conversation.isListed() && !contact.WasPending) &&
		unreadable.Head.Round > max(conversation.OpenedRound, contact.AcceptedRound)
}

// applyResentText settles unreadable, unless payload must wait for a renewal. headRound is the text's round for its author.
func (re *resender) applyResentText(conversation *conversationRecord, unreadable *unreadableRecord, payload *hushpb.Payload, headRound, answerRound uint64) {
	var message *messageRecord
	if isTextPayload(payload) {
		envelope := &receivedEnvelope{id: unreadable.ID, head: unreadable.Head, completionRound: unreadable.CompletionRound}
		envelope.announcementRound = re.findResendAnnouncementRound(conversation, unreadable, answerRound)
		message = re.verifier.verifyContent(envelope, payload, conversation.Contact.MemberKey)
		// The contact repeats a renewal whose trailer is invalid.
		if message == nil && (unreadable.IsRenewed || headRound != unreadable.Head.Round || answerRound > re.findAnswerDeadline(conversation, unreadable)) {
			unreadable.Payload = hushpb.Marshal(payload)
			re.resends.putUnreadable(conversation.ID, unreadable)
			return
		}
	}
	re.resends.settleUnreadable(re.resends.byConversation[conversation.ID], unreadable.ID[:])
	if message == nil || re.messages.isReceived(message.ID) {
		re.timeline.recordLoss(conversation, unreadable.Head.Round)
		return
	}
	message.IsRecovered = true
	re.contacts.applyContactPayload(conversation, payload, message)
}

// findResendAnnouncementRound adds the time that the contact took to answer in answerRound, unless this
// member's own restore made the envelope unreadable.
func (re *resender) findResendAnnouncementRound(conversation *conversationRecord, unreadable *unreadableRecord, answerRound uint64) uint64 {
	round := max(unreadable.CompletionRound, conversation.OpenedRound)
	if unreadable.Head.Round <= re.profile.RestoredRound || unreadable.RequestRound == 0 {
		return round
	}
	return round + answerRound - min(answerRound, unreadable.RequestRound)
}

func (re *resender) applyHistoryAnswer(conversation *conversationRecord, resend *resendRecord, answer *hushpb.ResendAnswer) {
	re.applyReturnedTexts(conversation, answer.ReturnedTexts)
	// The client did not look for the hints of a contact that it learned of from the profile log.
	if r := re.readers.findReader(conversation.ID, conversation.Contact.ReceivingKey); r != nil {
		firstRound := re.clock.getFirstTimelyRound(resend.FirstRound) // An earlier round could only reveal a text that had no hint.
		for _, round := range answer.WrittenRounds {
			if period := channel.FindPeriod(re.network, round, false); firstRound <= round && round <= re.clock.IndexRound && !re.clock.isExpired(round) {
				re.readers.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(period.FirstRound, round) })
			}
		}
	}
	if answer.NextSequence <= resend.FirstSequence {
		resend.LastRound = 0
	}
	resend.FirstSequence = answer.NextSequence
}

// applyReturnedTexts takes each seed once. The contact chooses the IDs, and could otherwise repeat this member's text.
func (re *resender) applyReturnedTexts(conversation *conversationRecord, texts []*hushpb.ResentText) {
	if len(texts) == 0 {
		return
	}
	idsBySeed := map[string][]byte{}
	for message := range re.messages.scanTexts(conversation) {
		if message.Author == re.profile.MemberKey {
			idsBySeed[string(message.Seed)] = message.ID[:]
		}
	}
	for _, text := range texts {
		seed := string(text.GetPayload().GetSeed())
		if id, isKnown := idsBySeed[seed]; !isKnown || bytes.Equal(id, text.Id) {
			idsBySeed[seed] = text.Id
			re.applyReturnedText(conversation, text)
		}
	}
}

// applyReturnedText takes a text that this member sent from another copy of its profile.
func (re *resender) applyReturnedText(conversation *conversationRecord, text *hushpb.ResentText) {
	payload := text.GetPayload()
	content, err := franking.ParseContent(payload.GetContent())
	if err != nil || content.Kind != franking.KindText || len(text.Id) != len(identifier{}) || text.Round > re.clock.getCurrentRound() ||
		!re.profile.isOwnSeed(conversation, payload) {
		return
	}
	id := identifier(text.Id)
	if existing := re.messages.findMessage(id); existing != nil {
		if bytes.Equal(existing.Seed, payload.Seed) {
			re.messages.settleHeldMessage(existing, text.Round)
		}
		return
	}
	if re.messages.isReceived(id) { // This member has deleted it.
		return
	}
	seed, committed := commitPayload(payload)
	tag := seed.ComputeTag(text.Round, committed)
	message := &messageRecord{
		ID: id, Sequence: payload.Sequence, Author: re.profile.MemberKey, Content: content, State: MessageDelivered,
		TimeMs: re.network.CloseTime(text.Round).UnixMilli(), Round: text.Round, Tag: tag[:], Seed: payload.Seed, IsPaired: payload.IsPaired, IsRecovered: true,
	}
	if re.messages.isDeletedText(conversation, message) {
		return
	}
	copy(message.ReplyTo[:], payload.ReplyTo)
	if text.Round > re.profile.RestoredRound { // No replay of the log has covered it.
		re.notices.addNotice(NoticeOutdated, identifier{}, re.network.CloseTime(text.Round))
	}
	message.senderTimerSeconds = new(uint32) // A disappearing text is never returned.
	re.messages.insertText(conversation, message)
}
