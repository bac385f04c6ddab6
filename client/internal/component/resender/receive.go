package resender

import (
	"bytes"
	"iter"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ReceiveResendAnswer ignores an answer to an earlier request, or to that of another copy of the profile.
func (re *Resender) ReceiveResendAnswer(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) bool {
	resend, contact := re.resends.ByConversation[conversation.ID], conversation.Contact
	if resend == nil {
		return true
	}
	plaintext, err := payloads.OpenSealed(resend.SealingKey, LabelResendAnswer, envelope.Data[1:])
	if err != nil {
		return true
	}
	answer, err := hushpb.Unmarshal[hushpb.ResendAnswer](plaintext)
	if err != nil || !authentication.VerifyContactMAC(&re.Profile, plaintext, contact.MemberKey, contact.IdentityKey) {
		return false
	}
	if state := answer.State; state.GetContactState() != nil && !re.Profile.IsBlocked(contact.MemberKey) {
		name := re.verifier.VerifyContent(envelope, state, contact.MemberKey)
		if len(state.Content) > 0 && (name == nil || name.Content.Kind != franking.KindDisplayName) {
			return false // The contact repeats an answer whose trailer is invalid.
		}
		re.contacts.ApplyContactPayload(conversation, state, name)
	}
	previous, hasNewPayload := *resend, false
	for _, text := range answer.Texts {
		if unreadable := re.resends.FindUnreadable(conversation.ID, text.Id); unreadable != nil {
			hasNewPayload = hasNewPayload || unreadable.Payload == nil
			re.applyResentText(conversation, unreadable, text.Payload, text.Round, envelope.CompletionRound)
		}
	}
	for _, id := range answer.EmptyIds {
		re.resends.SettleUnreadable(resend, id)
	}
	for _, id := range answer.LostIds {
		switch unreadable := re.resends.SettleUnreadable(resend, id); {
		case unreadable == nil:
		case re.needsLossNotice(conversation, unreadable):
			re.timeline.RecordLoss(conversation, unreadable.Head.Round)
		default:
			re.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapLost, FirstRound: unreadable.Head.Round, LastRound: unreadable.Head.Round})
		}
	}
	if resend.LastRound != 0 {
		re.ApplyHistoryAnswer(conversation, resend, answer)
	}
	if *resend != previous || hasNewPayload {
		re.resends.RestartResend(resend)
		re.readers.UpdateReaders(conversation)
	}
	return true
}

// needsLossNotice takes an envelope that its author has deleted. It is false if no restore is needed to explain why that
// did not decrypt: it preceded the acceptance, or this member has revoked the link with its prekey.
func (re *Resender) needsLossNotice(conversation *schema.Conversation, unreadable *resends.Unreadable) bool {
	contact, isLinkRevoked := conversation.Contact, unreadable.LacksPreKey && re.Profile.RestoredRound == 0
	return (conversation.State == schema.ConversationActive && !isLinkRevoked || !conversation.IsListed() && !contact.WasPending) &&
		unreadable.Head.Round > max(conversation.OpenedRound, contact.AcceptedRound)
}

// applyResentText settles unreadable, unless payload must wait for a renewal. headRound is the text's round for its author.
func (re *Resender) applyResentText(
	conversation *schema.Conversation, unreadable *resends.Unreadable, payload *hushpb.Payload, headRound, answerRound uint64,
) {
	var message *schema.Message
	if payloads.IsTextPayload(payload) {
		envelope := &schema.ReceivedEnvelope{ID: unreadable.ID, Head: unreadable.Head, CompletionRound: unreadable.CompletionRound}
		envelope.AnnouncementRound = re.findResendAnnouncementRound(conversation, unreadable, answerRound)
		message = re.verifier.VerifyContent(envelope, payload, conversation.Contact.MemberKey)
		// The contact repeats a renewal whose trailer is invalid.
		if message == nil &&
			(unreadable.IsRenewed || headRound != unreadable.Head.Round || answerRound > re.findAnswerDeadline(conversation, unreadable)) {
			unreadable.Payload = hushpb.Marshal(payload)
			re.resends.PutUnreadable(conversation.ID, unreadable)
			return
		}
	}
	re.resends.SettleUnreadable(re.resends.ByConversation[conversation.ID], unreadable.ID[:])
	if message == nil || re.messages.IsReceived(message.ID) {
		re.timeline.RecordLoss(conversation, unreadable.Head.Round)
		return
	}
	message.IsRecovered = true
	re.contacts.ApplyContactPayload(conversation, payload, message)
}

// findResendAnnouncementRound adds the time that the contact took to answer in answerRound, unless this
// member's own restore made the envelope unreadable.
func (re *Resender) findResendAnnouncementRound(
	conversation *schema.Conversation, unreadable *resends.Unreadable, answerRound uint64,
) uint64 {
	round := max(unreadable.CompletionRound, conversation.OpenedRound)
	if unreadable.Head.Round <= re.Profile.RestoredRound || unreadable.RequestRound == 0 {
		return round
	}
	return round + answerRound - min(answerRound, unreadable.RequestRound)
}

func (re *Resender) ApplyHistoryAnswer(conversation *schema.Conversation, resend *resends.Request, answer *hushpb.ResendAnswer) {
	re.applyReturnedTexts(conversation, answer.ReturnedTexts)
	// The client did not look for the hints of a contact that it learned of from the profile log.
	if r := re.readers.FindReader(conversation.ID, conversation.Contact.ReceivingKey); r != nil {
		firstRound := re.Clock.GetFirstTimelyRound(resend.FirstRound) // An earlier round could only reveal a text that had no hint.
		for _, round := range answer.WrittenRounds {
			if period := channel.FindPeriod(re.Network, round, false); firstRound <= round && round <= re.Clock.IndexRound &&
				!re.Clock.IsExpired(round) {
				re.readers.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(period.FirstRound, round) })
			}
		}
	}
	if answer.NextSequence <= resend.FirstSequence {
		resend.LastRound = 0
	}
	resend.FirstSequence = answer.NextSequence
}

// applyReturnedTexts takes each seed once. The contact chooses the IDs, and could otherwise repeat this member's text.
func (re *Resender) applyReturnedTexts(conversation *schema.Conversation, texts []*hushpb.ResentText) {
	if len(texts) == 0 {
		return
	}
	idsBySeed := map[string][]byte{}
	for _, rows := range []iter.Seq[*schema.Message]{re.messages.ScanTexts(conversation), re.messages.ScanActions(conversation)} {
		for message := range rows {
			if message.Author == re.Profile.MemberKey {
				idsBySeed[string(message.Seed)] = message.ID[:]
			}
		}
	}
	for _, text := range texts {
		seed := string(text.GetPayload().GetSeed())
		if id, isKnown := idsBySeed[seed]; !isKnown || bytes.Equal(id, text.Id) {
			idsBySeed[seed] = text.Id
			re.ApplyReturnedText(conversation, text)
		}
	}
}

// ApplyReturnedText takes a text that this member sent from another copy of its profile.
func (re *Resender) ApplyReturnedText(conversation *schema.Conversation, text *hushpb.ResentText) {
	payload := text.GetPayload()
	content, err := franking.ParseContent(payload.GetContent())
	if err != nil || !payloads.IsTextPayload(payload) || len(text.Id) != len(schema.ID{}) || text.Round > re.Clock.GetCurrentRound() ||
		!authentication.IsOwnSeed(&re.Profile, conversation, payload) {
		return
	}
	id := schema.ID(text.Id)
	if existing := re.messages.FindMessage(id); existing != nil {
		if bytes.Equal(existing.Seed, payload.Seed) {
			re.messages.SettleHeldMessage(existing, text.Round)
		}
		return
	}
	if re.messages.IsReceived(id) { // This member has deleted it.
		return
	}
	seed, committed := payloads.CommitPayload(payload)
	tag := seed.ComputeTag(text.Round, committed)
	message := &schema.Message{
		ID: id, Sequence: payload.Sequence, Author: re.Profile.MemberKey, Content: content, State: schema.MessageDelivered,
		TimeMs: re.Network.CloseTime(text.Round).UnixMilli(), Round: text.Round, Tag: tag[:], Seed: payload.Seed,
		IsPaired: payload.IsPaired, IsRecovered: true,
	}
	if message.IsAction() && !message.ParseAction(payload) || re.messages.IsDeletedText(conversation, message) {
		return
	}
	if !message.IsAction() {
		copy(message.ReplyTo[:], payload.ReplyTo)
	}
	if text.Round > re.Profile.RestoredRound { // No replay of the log has covered it.
		re.notices.AddNotice(schema.NoticeOutdated, schema.ID{}, re.Network.CloseTime(text.Round))
	}
	message.ParseLocators(payload)
	message.SenderTimerSeconds = new(uint32) // A disappearing text is never returned.
	re.messages.InsertText(conversation, message)
}
