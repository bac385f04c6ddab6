package resender

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
)

// renewText queues a renewal of message, unless one is queued or its head is still timely in round.
func (re *Resender) renewText(conversation *schema.Conversation, message *schema.Message, round uint64) {
	if message.State == schema.MessageDelivered && message.Round < re.Clock.GetFirstTimelyRound(round) && !re.isRenewalQueued(message) {
		re.EnqueueResendEnvelope(conversation, schema.TypeResendRenewal, message.ID[:], buildResentPayload(message, message.Seed))
	}
}

func (re *Resender) isRenewalQueued(message *schema.Message) bool {
	return slices.ContainsFunc(re.outbox.Entries, func(entry *schema.OutboxEntry) bool { return entry.FindRenewedID() == message.ID })
}

// replaceMissingSeed renews this member's delivered text id with a new seed, if release 1 has discarded the original.
func (re *Resender) replaceMissingSeed(conversation *schema.Conversation, id schema.ID) {
	message := re.messages.FindMessage(id)
	if message == nil || message.Seed != nil || message.ConversationID != conversation.ID || message.Author != re.Profile.MemberKey ||
		!message.Content.Kind.IsMessage() || message.State != schema.MessageDelivered {
		return
	}
	payload := message.BuildPayload()
	authentication.StampSeed(&re.Profile, conversation, payload)
	message.Seed = payload.Seed
	re.messages.PutMessage(message)
	re.renewText(conversation, message, math.MaxUint64)
}

// ReceiveRenewal cannot verify the head without the payload, so the caller must accept a repetition of envelope.
func (re *Resender) ReceiveRenewal(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	if len(envelope.Data) != 1+len(schema.ID{}) {
		return
	}
	renewed := *envelope
	renewed.ID, renewed.Head.Fragment = schema.ID(envelope.Data[1:]), channel.Fragment{}
	unreadable := re.resends.FindUnreadable(conversation.ID, renewed.ID[:])
	if unreadable == nil {
		// A history answer leads a restored profile to the renewal, and not to the original envelope.
		if !re.messages.IsDuplicate(conversation.ID, &renewed) {
			re.resends.RecordUnreadable(conversation, &renewed)
		}
		return
	}
	if renewed.Head.Round <= unreadable.Head.Round {
		return
	}
	unreadable.Head, unreadable.CompletionRound, unreadable.RequestRound, unreadable.IsRenewed =
		renewed.Head, renewed.Head.Round, renewed.Head.Round, true
	re.resends.PutUnreadable(conversation.ID, unreadable)
	if payload, err := payloads.ParsePayload(unreadable.Payload); err == nil && unreadable.Payload != nil {
		resend := re.resends.ByConversation[conversation.ID]
		re.applyResentText(conversation, unreadable, payload, renewed.Head.Round, renewed.Head.Round)
		// The sealing key stays, because the answer that accompanies the renewal may be unread.
		resend.DueRound = 0
		if resend.IsFinished() {
			re.resends.DeleteResend(conversation.ID)
		}
	}
}

// findAnswerDeadline returns the last round of an answer that needs no renewal. It mirrors findResendAnnouncementRound.
func (re *Resender) findAnswerDeadline(conversation *schema.Conversation, unreadable *resends.Unreadable) uint64 {
	lastTimelyRound := unreadable.Head.Round + re.Network.CountRounds(clock.MaxAnnouncementDelay)
	switch round := max(unreadable.CompletionRound, conversation.OpenedRound); {
	case round > lastTimelyRound:
		return lastTimelyRound
	case unreadable.Head.Round <= re.Profile.RestoredRound:
		return math.MaxUint64
	default:
		return unreadable.RequestRound + lastTimelyRound - round
	}
}
