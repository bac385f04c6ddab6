package client

import (
	"cmp"
	"crypto/hmac"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	labelOwnSeed  = "hush/v1/resend/own-seed\x00"
	seedNonceSize = 16

	// maxAnswerSize is the size at which an answer takes no further text. With the largest text it fits an envelope.
	maxAnswerSize = 8 << 10
	// resentTextOverhead bounds the bytes that a text adds to an answer beside its content.
	resentTextOverhead = 96
	// maxAnswerBacklog is the number of a conversation's unsent envelopes at which its requests go unanswered.
	maxAnswerBacklog = 256
)

// computeSeedMAC returns the second half of the seed of a direct text. The first half is random. It lets
// the author, and nobody else, recognize its own text when a contact returns it.
func (c *Client) computeSeedMAC(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	mac := symmetric.ComputeMAC(c.profile.Identity.Private[:], []byte(labelOwnSeed), conversation.ID[:], payload.Seed[:seedNonceSize],
		encodeUint64(uint64(len(payload.ReplyTo))), payload.ReplyTo, payload.Content)
	return mac[:franking.SeedSize-seedNonceSize]
}

func (c *Client) isOwnSeed(conversation *conversationRecord, payload *hushpb.Payload) bool {
	return len(payload.Seed) == franking.SeedSize && hmac.Equal(payload.Seed[seedNonceSize:], c.computeSeedMAC(conversation, payload))
}

func isTextPayload(payload *hushpb.Payload) bool {
	content, err := franking.ParseContent(payload.GetContent())
	return err == nil && content.Kind == franking.KindText
}

// markEmptyEnvelope records that this member's envelope with the given ID holds no text.
func (c *Client) markEmptyEnvelope(conversation *conversationRecord, id identifier) {
	putTransient(c, buildScopedKey(conversation.ID, id), c.getCurrentRound(), true)
}

// answerResendRequest sends at most one answer. Without one, the contact asks again later.
func (c *Client) answerResendRequest(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	request, err := hushpb.Unmarshal[hushpb.ResendRequest](envelope.data[1:])
	if err != nil || len(request.EnvelopeIds) > maxResendIDCount {
		return false
	}
	// One answer serves all the attempts that accumulated while this member was offline.
	answeredKey := buildScopedKey(conversation.ID, deriveIdentifier(request.SealingKey))
	if answeredRound := findTransient[uint64](c, answeredKey); answeredRound != nil && envelope.head.Round <= *answeredRound ||
		c.checkOutboxSpace() != nil || len(c.listEntries(conversation)) >= maxAnswerBacklog {
		return true
	}
	builder := answerBuilder{answer: new(hushpb.ResendAnswer)}
	for _, id := range request.EnvelopeIds {
		if len(id) == len(identifier{}) && builder.size < maxAnswerSize {
			c.answerEnvelopeID(conversation, &builder, identifier(id))
		}
	}
	if request.LastRound != 0 {
		c.answerHistory(conversation, &builder, request)
	}
	// The contact may have missed a name, a timer or an acceptance.
	if conversation.isListed() && (len(builder.answer.EmptyIds) > 0 || request.LastRound != 0 && request.FirstSequence == 0) {
		builder.answer.State = c.newContactState(conversation, !c.isNameHeld(), false)
		c.encodePayload(conversation, builder.answer.State)
		c.saveRecord(conversation)
	}
	sealed, err := sealToKey(request.SealingKey, labelResendAnswer, c.appendContactMAC(conversation.Contact, hushpb.Marshal(builder.answer)))
	if err != nil {
		return false
	}
	putTransient(c, answeredKey, c.getCurrentRound(), max(c.getCurrentRound(), c.sessionStatus.SyncRound))
	c.enqueueResendEnvelope(conversation, typeResendAnswer, sealed, builder.answer.State)
	return true
}

type answerBuilder struct {
	answer *hushpb.ResendAnswer
	size   int
}

func (b *answerBuilder) buildText(message *messageRecord, seed []byte) *hushpb.ResentText {
	payload := newContentPayload(message.Content)
	payload.Seed, payload.Sequence, payload.IsPaired = seed, message.Sequence, message.IsPaired
	payload.Control = &hushpb.Payload_TimerSeconds{TimerSeconds: message.TimerSeconds}
	if !message.ReplyTo.isZero() {
		payload.ReplyTo = message.ReplyTo[:]
	}
	b.size += len(payload.Content) + resentTextOverhead
	return &hushpb.ResentText{Id: message.ID[:], Payload: payload, Round: message.Round}
}

func (c *Client) answerEnvelopeID(conversation *conversationRecord, builder *answerBuilder, id identifier) {
	switch message, answer := c.findMessage(id), builder.answer; {
	case message != nil && message.ConversationID == conversation.ID && message.Author == c.profile.MemberKey && message.Seed != nil:
		if message.State == MessageFailed || message.State == MessageCancelled {
			answer.EmptyIds = append(answer.EmptyIds, id[:])
		} else {
			answer.Texts = append(answer.Texts, builder.buildText(message, message.Seed))
		}
	case c.store.Get(buildScopedKey(conversation.ID, id)) != nil:
		answer.EmptyIds = append(answer.EmptyIds, id[:])
	default:
		answer.LostIds = append(answer.LostIds, id[:])
	}
}

// answerHistory returns the contact's own texts, except disappearing ones. Of this member's texts it gives
// only the rounds: the contact must read each head from the mailbox, because a relayed trailer can be forged.
func (c *Client) answerHistory(conversation *conversationRecord, builder *answerBuilder, request *hushpb.ResendRequest) {
	answer := builder.answer
	for _, message := range c.listTextsOfRounds(conversation, request) {
		if builder.size >= maxAnswerSize {
			answer.NextSequence = max(message.Sequence, request.FirstSequence+1)
			return
		}
		if message.Author == c.profile.MemberKey {
			// The last fragments of a text may be in the next period.
			period := channel.FindPeriod(c.network, message.Round, false)
			if answer.WrittenRounds = append(answer.WrittenRounds, message.Round); len(message.Content.Text) > c.network.OnionLayout.RecordBodySize/2 {
				answer.WrittenRounds = append(answer.WrittenRounds, period.LastRound+1)
			}
			builder.size += resentTextOverhead
		} else if report, err := franking.ParseReport(c.store.Get(tableEvidence.buildKey(message.ID[:]))); err == nil && message.TimerSeconds == 0 {
			seed := report.Seed[:]
			if message.IsPaired {
				seed = message.Seed
			}
			answer.ReturnedTexts = append(answer.ReturnedTexts, builder.buildText(message, seed))
		}
	}
}

// listTextsOfRounds returns the unexpired texts that request selects, in order of sequence number.
func (c *Client) listTextsOfRounds(conversation *conversationRecord, request *hushpb.ResendRequest) (texts []*messageRecord) {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.IsDescending = true
	firstRound, olderCount := max(request.FirstRound, c.getFirstLiveRound(c.getCurrentRound())), 0
	for message := range scanValues[messageRecord](c, span) {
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
