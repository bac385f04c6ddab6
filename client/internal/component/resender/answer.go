package resender

import (
	"cmp"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxPageSize is the size at which an answer takes no further text, even of ResendRequest.FirstSequence.
const maxPageSize = authentication.MaxAnswerSize + 3*schema.MaxTextSize

// AnswerResendRequest sends at most one answer. Without one, the contact asks again later.
func (re *Resender) AnswerResendRequest(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) bool {
	request, err := hushpb.Unmarshal[hushpb.ResendRequest](envelope.Data[1:])
	if err != nil || len(request.EnvelopeIds) > MaxResendIDCount || re.Profile.IsBlocked(conversation.Contact.MemberKey) {
		return false
	}
	// One answer serves all the attempts that accumulated while this member was offline.
	answeredKey := schema.BuildScopedKey(conversation.ID, schema.DeriveID(request.SealingKey))
	if answeredRound := database.FindTransient[uint64](&re.DB, answeredKey); answeredRound != nil && envelope.Head.Round <= *answeredRound ||
		re.outbox.CheckSpace() != nil || outbox.CountUnsentEntries(re.outbox.ListEntries(conversation)) >= authentication.MaxAnswerBacklog {
		return true
	}
	builder := AnswerBuilder{answer: new(hushpb.ResendAnswer)}
	round := max(re.Clock.GetCurrentRound(), re.Connection.Status.SyncRound)
	for _, id := range request.EnvelopeIds {
		if len(id) == len(schema.ID{}) && builder.size < authentication.MaxAnswerSize {
			re.replaceMissingSeed(conversation, schema.ID(id))
			re.answerEnvelopeID(conversation, &builder, schema.ID(id))
		}
	}
	if round > request.DeadlineRound {
		for _, text := range builder.answer.Texts {
			re.renewText(conversation, re.messages.FindMessage(schema.ID(text.Id)), round)
		}
	}
	if request.LastRound != 0 {
		re.answerHistory(conversation, &builder, request)
	}
	// The contact may have missed a name, a timer, an acceptance or this member's request for its state.
	if conversation.IsListed() && (len(builder.answer.EmptyIds) > 0 || request.LastRound != 0 && request.FirstSequence == 0) {
		builder.answer.State = re.contacts.NewContactState(conversation, !re.Profile.IsNameHeld(), conversation.Contact.IsPeerTimerStale)
		re.composer.EncodePayload(conversation, builder.answer.State)
		re.DB.SaveRecord(conversation)
	}
	sealed, err := payloads.SealToKey(request.SealingKey, LabelResendAnswer,
		authentication.AppendContactMAC(&re.Profile, conversation.Contact, hushpb.Marshal(builder.answer)))
	if err != nil {
		return false
	}
	database.PutTransient(&re.DB, answeredKey, re.Clock.GetCurrentRound(), round)
	destination := schema.Route{
		Kind: schema.RouteContact, Key: deriveAnswerKey(conversation.Contact.SendingKey, request.AnswerChannel),
		BucketValue: conversation.Contact.BucketValue,
	}
	if contact := conversation.Contact; request.AnswerChannel > contact.PeerAnswerChannel { // A later restore needs no earlier answer.
		contact.PeerAnswerChannel = request.AnswerChannel
		re.DB.SaveRecord(conversation)
		re.outbox.RemoveEntries(slices.DeleteFunc(re.outbox.ListEntries(conversation), func(entry *schema.OutboxEntry) bool {
			return !conversation.IsHistoryAnswer(entry)
		})...)
	}
	re.outbox.EnqueueEnvelope(conversation, destination, append([]byte{schema.TypeResendAnswer}, sealed...), builder.answer.State)
	return true
}

type AnswerBuilder struct {
	answer *hushpb.ResendAnswer
	size   int
}

func buildResentPayload(message *schema.Message, seed []byte) *hushpb.Payload {
	payload := message.BuildPayload()
	payload.Seed, payload.Control = seed, &hushpb.Payload_TimerSeconds{TimerSeconds: message.TimerSeconds}
	return payload
}

func (b *AnswerBuilder) BuildText(message *schema.Message, seed []byte) *hushpb.ResentText {
	payload := buildResentPayload(message, seed)
	b.size += len(payload.Content) + authentication.ResentTextOverhead
	return &hushpb.ResentText{Id: message.ID[:], Payload: payload, Round: message.Round}
}

func (re *Resender) answerEnvelopeID(conversation *schema.Conversation, builder *AnswerBuilder, id schema.ID) {
	switch message, answer := re.messages.FindMessage(id), builder.answer; {
	case message != nil && message.ConversationID == conversation.ID && message.Author == re.Profile.MemberKey && message.Seed != nil:
		if message.State == schema.MessageFailed || message.State == schema.MessageCancelled {
			answer.EmptyIds = append(answer.EmptyIds, id[:])
		} else {
			text := builder.BuildText(message, message.Seed)
			if re.isRenewalQueued(message) {
				text.Round = 0 // The seed may be valid only for the renewal.
			}
			answer.Texts = append(answer.Texts, text)
		}
	case re.DB.HasKey(schema.BuildScopedKey(conversation.ID, id)):
		answer.EmptyIds = append(answer.EmptyIds, id[:])
	default:
		answer.LostIds = append(answer.LostIds, id[:])
	}
}

// answerHistory returns the contact's own texts, except disappearing ones. Of this member's texts it gives
// only the rounds: the contact must read each head from the mailbox, because a relayed trailer can be forged.
func (re *Resender) answerHistory(conversation *schema.Conversation, builder *AnswerBuilder, request *hushpb.ResendRequest) {
	answer := builder.answer
	for _, message := range re.listTextsOfRounds(conversation, request) {
		// The next page must start after FirstSequence, so this one takes that number's texts: one of each honest member.
		if builder.size >= authentication.MaxAnswerSize && message.Sequence > request.FirstSequence || builder.size >= maxPageSize {
			answer.NextSequence = max(message.Sequence, request.FirstSequence+1)
			return
		}
		if message.Author == re.Profile.MemberKey {
			// An earlier release kept no FragmentRounds, and its last fragments may be in the next period.
			period := channel.FindPeriod(re.Network, message.Round, false)
			answer.WrittenRounds = append(answer.WrittenRounds, message.Round)
			if len(message.Content.Text) > re.Network.OnionLayout.RecordBodySize/2 || !message.Content.Attachment.IsZero() {
				answer.WrittenRounds = append(answer.WrittenRounds, period.LastRound+1)
			}
			answer.WrittenRounds = append(answer.WrittenRounds, message.FragmentRounds...)
			builder.size += authentication.ResentTextOverhead + len(message.FragmentRounds)*binary.MaxVarintLen64
		} else if seed := re.findReturnedSeed(message); seed != nil {
			answer.ReturnedTexts = append(answer.ReturnedTexts, builder.BuildText(message, seed))
		}
	}
}

// findReturnedSeed returns the seed of a contact's text or action, or nil if that must not be returned.
func (re *Resender) findReturnedSeed(message *schema.Message) []byte {
	text := message
	if message.IsAction() {
		text = re.messages.FindMessage(message.Target.ID)
	}
	if text == nil || text.TimerSeconds != 0 {
		return nil
	}
	if message.IsPaired {
		return message.Seed
	}
	if report, err := franking.ParseReport(re.messages.LoadEvidence(message)); err == nil {
		return report.Seed[:]
	}
	return nil
}

// listTextsOfRounds returns the unexpired texts and actions that request selects, in order of sequence number.
func (re *Resender) listTextsOfRounds(conversation *schema.Conversation, request *hushpb.ResendRequest) (texts []*schema.Message) {
	firstRound, olderCount := max(request.FirstRound, re.Clock.GetFirstLiveRound(re.Clock.GetCurrentRound())), 0
	for message := range re.messages.ScanTextsBackward(conversation) {
		switch {
		case message.Round == 0 || message.Round > request.LastRound || !message.Content.Kind.IsMessage():
		case message.Round >= firstRound && message.Sequence >= request.FirstSequence:
			texts, olderCount = append(texts, message), 0
		default:
			olderCount++
		}
		if olderCount > messages.MaxReorderDistance {
			break
		}
	}
	for action := range re.messages.ScanActions(conversation) {
		if max(firstRound, 1) <= action.Round && action.Round <= request.LastRound && action.Sequence >= request.FirstSequence {
			texts = append(texts, action)
		}
	}
	slices.SortFunc(texts, func(a, b *schema.Message) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return texts
}
