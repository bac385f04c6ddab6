package client

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An answer that takes over maxAnnouncementDelay would shorten the reporting window of its texts. Their author then
// franks each again in a renewal, which replaces the head that the recipient has kept. The recipient holds a late
// payload until its renewal arrives, so the two may come in either order.
//
//	renewal = 5 || the ID of the text
const typeResendRenewal = 5

// renewText queues a renewal of message, unless one is queued or its head is still timely in round.
func (re *resender) renewText(conversation *conversationRecord, message *messageRecord, round uint64) {
	if message.State == MessageDelivered && message.Round < re.clock.getFirstTimelyRound(round) && !re.isRenewalQueued(message) {
		re.enqueueResendEnvelope(conversation, typeResendRenewal, message.ID[:], buildResentPayload(message, message.Seed))
	}
}

func (re *resender) isRenewalQueued(message *messageRecord) bool {
	return slices.ContainsFunc(re.outbox.entries, func(entry *outboxEntry) bool { return entry.findRenewedID() == message.ID })
}

// replaceMissingSeed renews this member's delivered text id with a new seed, if release 1 has discarded the original.
func (re *resender) replaceMissingSeed(conversation *conversationRecord, id identifier) {
	message := re.messages.findMessage(id)
	if message == nil || message.Seed != nil || message.ConversationID != conversation.ID || message.Author != re.profile.MemberKey ||
		message.Content.Kind != franking.KindText || message.State != MessageDelivered {
		return
	}
	payload := message.buildPayload()
	re.profile.stampSeed(conversation, payload)
	message.Seed = payload.Seed
	re.messages.putMessage(message)
	re.renewText(conversation, message, math.MaxUint64)
}

// findRenewedID returns the zero identifier unless e is a renewal.
func (e *outboxEntry) findRenewedID() identifier {
	if data := e.Fragments[0].Fragment.Data; e.Route.Kind == routeContact && len(data) == 1+len(identifier{}) && data[0] == typeResendRenewal {
		return identifier(data[1:])
	}
	return identifier{}
}

// finishRenewal gives a text the round and the tag of entry, its stored renewal.
func (o *outbox) finishRenewal(entry *outboxEntry) {
	if message := o.messages.findMessage(entry.findRenewedID()); message != nil {
		message.markDelivered(entry, entry.StoredRound)
		o.messages.removeFailure(message)
		o.messages.saveState(message)
	}
}

// receiveRenewal cannot verify the head without the payload, so the caller must accept a repetition of envelope.
func (re *resender) receiveRenewal(conversation *conversationRecord, envelope *receivedEnvelope) {
	if len(envelope.data) != 1+len(identifier{}) {
		return
	}
	renewed := *envelope
	renewed.id, renewed.head.Fragment = identifier(envelope.data[1:]), channel.Fragment{}
	unreadable := re.resends.findUnreadable(conversation.ID, renewed.id[:])
	if unreadable == nil {
		// A history answer leads a restored profile to the renewal, and not to the original envelope.
		if !re.messages.isDuplicate(conversation.ID, &renewed) {
			re.resends.recordUnreadable(conversation, &renewed)
		}
		return
	}
	if renewed.head.Round <= unreadable.Head.Round {
		return
	}
	unreadable.Head, unreadable.CompletionRound, unreadable.RequestRound, unreadable.IsRenewed = renewed.head, renewed.head.Round, renewed.head.Round, true
	re.resends.putUnreadable(conversation.ID, unreadable)
	if payload, err := hushpb.Unmarshal[hushpb.Payload](unreadable.Payload); err == nil && unreadable.Payload != nil {
		resend := re.resends.byConversation[conversation.ID]
		re.applyResentText(conversation, unreadable, payload, renewed.head.Round, renewed.head.Round)
		// The sealing key stays, because the answer that accompanies the renewal may be unread.
		if resend.DueRound = 0; resend.isFinished() {
			re.resends.deleteResend(conversation.ID)
		}
	}
}

// findAnswerDeadline returns the last round of an answer that needs no renewal. It mirrors findResendAnnouncementRound.
func (re *resender) findAnswerDeadline(conversation *conversationRecord, unreadable *unreadableRecord) uint64 {
	lastTimelyRound := unreadable.Head.Round + re.network.CountRounds(maxAnnouncementDelay)
	switch round := max(unreadable.CompletionRound, conversation.OpenedRound); {
	case round > lastTimelyRound:
		return lastTimelyRound
	case unreadable.Head.Round <= re.profile.RestoredRound:
		return math.MaxUint64
	default:
		return unreadable.RequestRound + lastTimelyRound - round
	}
}
