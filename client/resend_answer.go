package client

import (
	"cmp"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxPageSize is the size at which an answer takes no further text, even of ResendRequest.FirstSequence.
const maxPageSize = maxAnswerSize + 3*MaxTextSize

// answerResendRequest sends at most one answer. Without one, the contact asks again later.
func (re *resender) answerResendRequest(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	request, err := hushpb.Unmarshal[hushpb.ResendRequest](envelope.data[1:])
	if err != nil || len(request.EnvelopeIds) > maxResendIDCount || re.profile.isBlocked(conversation.Contact.MemberKey) {
		return false
	}
	// One answer serves all the attempts that accumulated while this member was offline.
	answeredKey := buildScopedKey(conversation.ID, deriveIdentifier(request.SealingKey))
	if answeredRound := database.FindTransient[uint64](&re.db, answeredKey); answeredRound != nil && envelope.head.Round <= *answeredRound ||
		re.outbox.checkSpace() != nil || countUnsentEntries(re.outbox.listEntries(conversation)) >= maxAnswerBacklog {
		return true
	}
	builder := answerBuilder{answer: new(hushpb.ResendAnswer)}
	round := max(re.clock.getCurrentRound(), re.connection.status.SyncRound)
	for _, id := range request.EnvelopeIds {
		if len(id) == len(identifier{}) && builder.size < maxAnswerSize {
			re.replaceMissingSeed(conversation, identifier(id))
			re.answerEnvelopeID(conversation, &builder, identifier(id))
		}
	}
	if round > request.DeadlineRound {
		for _, text := range builder.answer.Texts {
			re.renewText(conversation, re.messages.findMessage(identifier(text.Id)), round)
		}
	}
	if request.LastRound != 0 {
		re.answerHistory(conversation, &builder, request)
	}
	// The contact may have missed a name, a timer, an acceptance or this member's request for its state.
	if conversation.isListed() && (len(builder.answer.EmptyIds) > 0 || request.LastRound != 0 && request.FirstSequence == 0) {
		builder.answer.State = re.contacts.newContactState(conversation, !re.profile.isNameHeld(), conversation.Contact.IsPeerTimerStale)
		re.composer.encodePayload(conversation, builder.answer.State)
		re.db.SaveRecord(conversation)
	}
	sealed, err := sealToKey(request.SealingKey, labelResendAnswer, re.profile.appendContactMAC(conversation.Contact, hushpb.Marshal(builder.answer)))
	if err != nil {
		return false
	}
	database.PutTransient(&re.db, answeredKey, re.clock.getCurrentRound(), round)
	destination := route{routeContact, deriveAnswerKey(conversation.Contact.SendingKey, request.AnswerChannel), conversation.Contact.BucketValue}
	if contact := conversation.Contact; request.AnswerChannel > contact.PeerAnswerChannel { // A later restore needs no earlier answer.
		contact.PeerAnswerChannel = request.AnswerChannel
		re.db.SaveRecord(conversation)
		re.outbox.removeEntries(slices.DeleteFunc(re.outbox.listEntries(conversation), func(entry *outboxEntry) bool {
			return !conversation.isHistoryAnswer(entry)
		})...)
	}
	re.outbox.enqueueEnvelope(conversation, destination, append([]byte{typeResendAnswer}, sealed...), builder.answer.State)
	return true
}

// isHistoryAnswer reports whether entry, which belongs to r, is for an answer's own channel.
func (r *conversationRecord) isHistoryAnswer(entry *outboxEntry) bool {
	return entry.Route.Kind == routeContact && entry.Route.Key != r.Contact.SendingKey
}

type answerBuilder struct {
	answer *hushpb.ResendAnswer
	size   int
}

func buildResentPayload(message *messageRecord, seed []byte) *hushpb.Payload {
	payload := message.buildPayload()
	payload.Seed, payload.Control = seed, &hushpb.Payload_TimerSeconds{TimerSeconds: message.TimerSeconds}
	return payload
}

func (b *answerBuilder) buildText(message *messageRecord, seed []byte) *hushpb.ResentText {
	payload := buildResentPayload(message, seed)
	b.size += len(payload.Content) + resentTextOverhead
	return &hushpb.ResentText{Id: message.ID[:], Payload: payload, Round: message.Round}
}

func (re *resender) answerEnvelopeID(conversation *conversationRecord, builder *answerBuilder, id identifier) {
	switch message, answer := re.messages.findMessage(id), builder.answer; {
	case message != nil && message.ConversationID == conversation.ID && message.Author == re.profile.MemberKey && message.Seed != nil:
		if message.State == MessageFailed || message.State == MessageCancelled {
			answer.EmptyIds = append(answer.EmptyIds, id[:])
		} else {
			text := builder.buildText(message, message.Seed)
			if re.isRenewalQueued(message) {
				text.Round = 0 // The seed may be valid only for the renewal.
			}
			answer.Texts = append(answer.Texts, text)
		}
	case re.db.HasKey(buildScopedKey(conversation.ID, id)):
		answer.EmptyIds = append(answer.EmptyIds, id[:])
	default:
		answer.LostIds = append(answer.LostIds, id[:])
	}
}

// answerHistory returns the contact's own texts, except disappearing ones. Of this member's texts it gives
// only the rounds: the contact must read each head from the mailbox, because a relayed trailer can be forged.
func (re *resender) answerHistory(conversation *conversationRecord, builder *answerBuilder, request *hushpb.ResendRequest) {
	answer := builder.answer
	for _, message := range re.listTextsOfRounds(conversation, request) {
		// The next page must start after FirstSequence, so this one takes that number's texts: one of each honest member.
		if builder.size >= maxAnswerSize && message.Sequence > request.FirstSequence || builder.size >= maxPageSize {
			answer.NextSequence = max(message.Sequence, request.FirstSequence+1)
			return
		}
		if message.Author == re.profile.MemberKey {
			// An earlier release kept no FragmentRounds, and its last fragments may be in the next period.
			period := channel.FindPeriod(re.network, message.Round, false)
			if answer.WrittenRounds = append(answer.WrittenRounds, message.Round); len(message.Content.Text) > re.network.OnionLayout.RecordBodySize/2 {
				answer.WrittenRounds = append(answer.WrittenRounds, period.LastRound+1)
			}
			answer.WrittenRounds = append(answer.WrittenRounds, message.FragmentRounds...)
			builder.size += resentTextOverhead + len(message.FragmentRounds)*binary.MaxVarintLen64
		} else if report, err := franking.ParseReport(re.messages.loadEvidence(message)); err == nil && message.TimerSeconds == 0 {
			seed := report.Seed[:]
			if message.IsPaired {
				seed = message.Seed
			}
			answer.ReturnedTexts = append(answer.ReturnedTexts, builder.buildText(message, seed))
		}
	}
}

// listTextsOfRounds returns the unexpired texts that request selects, in order of sequence number.
func (re *resender) listTextsOfRounds(conversation *conversationRecord, request *hushpb.ResendRequest) (texts []*messageRecord) {
	firstRound, olderCount := max(request.FirstRound, re.clock.getFirstLiveRound(re.clock.getCurrentRound())), 0
	for message := range re.messages.scanTextsBackward(conversation) {
		switch {
		case message.Round == 0 || message.Round > request.LastRound || message.Content.Kind != franking.KindText:
		case message.Round >= firstRound && message.Sequence >= request.FirstSequence:
			texts, olderCount = append(texts, message), 0
		default:
			olderCount++
		}
		if olderCount > maxReorderDistance {
			break
		}
	}
	slices.SortFunc(texts, func(a, b *messageRecord) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return texts
}
