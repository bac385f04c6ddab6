package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who cannot decrypt a contact's envelope keeps its head, and asks for its payload. The payload
// is verified against that head, so the text has its original ID, round and tag. Requests and answers
// bypass the ratchet, so they work whichever side lost its state, and never cause further requests.
//
//	request = 3 || ResendRequest
//	answer  = 4 || HPKE(the request's one-time key, info "resend/answer", ResendAnswer)

const (
	// The first byte of an envelope on a contact's channel. The ratchet uses 1 and 2.
	typeResendRequest = 3
	typeResendAnswer  = 4

	labelAnswerChannel = "hush/v1/resend/answer-channel\x00"
	labelResendAnswer  = "hush/v1/resend/answer\x00"

	// maxResendIDCount keeps a request within one record.
	maxResendIDCount = 32
	// maxUnreadableCount bounds the stored heads of one conversation. Further envelopes stay in the mailbox: see rereadOverflow.
	maxUnreadableCount = MaxOutboxSize
	// firstResendTimeout doubles with each attempt.
	firstResendTimeout = 30 * time.Second
	// maxRepeatCount bounds resendRecord.RepeatCount.
	maxRepeatCount = 8
	// resendNoticeAttempt is the attempt, 7.5 minutes after the first, that raises a notice.
	resendNoticeAttempt = 4
)

// resender asks contacts for envelopes and history, and answers their requests.
type resender struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	timeline      *timeline
	messages      *messageTable
	resends       *resendTable
	connection    *connectionState
	verifier      *contentVerifier
	readers       *readerTable
	outbox        *outbox
	composer      *composer
	contacts      *contactSync
}

// isResendDue is false while the answer would not be read.
func (re *resender) isResendDue(resend *resendRecord, round uint64) bool {
	if round < resend.DueRound {
		return false
	}
	conversation := re.conversations.byID[resend.ConversationID]
	return re.readers.findReader(conversation.ID, conversation.Contact.ReceivingKey) != nil &&
		(conversation.Contact.RecoversBeforeBlock || !re.profile.isBlocked(conversation.Contact.MemberKey))
}

// hasBacklog reports whether the contact's channel may hold unread records from before this session.
func (re *resender) hasBacklog(resend *resendRecord) bool {
	syncRound := re.connection.status.SyncRound
	return re.clock.IndexRound < syncRound ||
		slices.ContainsFunc(re.readers.pending, func(r *reader) bool { return r.ownerID == resend.ConversationID && r.hasPendingRecord(syncRound) })
}

func (re *resender) sendResendRequests(round uint64) {
	for _, resend := range scanByID(re.resends.byConversation) {
		// An offline contact answers only the first request, so that one waits for the envelopes that a catch-up may add.
		if re.isResendDue(resend, round) && re.outbox.checkSpace() == nil && (resend.UnreadableCount >= maxResendIDCount || !re.hasBacklog(resend)) {
			re.sendResendRequest(re.conversations.byID[resend.ConversationID], resend, round)
		}
	}
}

func (re *resender) sendResendRequest(conversation *conversationRecord, resend *resendRecord, round uint64) {
	if re.clock.isExpired(resend.LastRound) {
		resend.LastRound = 0
	}
	if resend.LastRound != 0 && resend.AnswerChannel == 0 {
		resend.AnswerChannel = round<<16 | random.N[uint64](1<<16)
		conversation.Contact.AnswerKey = deriveAnswerKey(conversation.Contact.ReceivingKey, resend.AnswerChannel)
		re.db.SaveRecord(conversation)
		re.readers.updateReaders(conversation)
	}
	request := &hushpb.ResendRequest{
		SealingKey: resend.SealingKey.Public[:], Attempt: resend.Attempt + resend.RepeatCount,
		FirstRound: resend.FirstRound, LastRound: resend.LastRound, FirstSequence: resend.FirstSequence, AnswerChannel: resend.AnswerChannel,
	}
	// The oldest come first, so that each text is inserted after its predecessors.
	unreadables := re.resends.listUnreadable(conversation.ID)
	r := re.readers.findReader(conversation.ID, conversation.Contact.ReceivingKey)
	hasBacklog := re.hasBacklog(resend) // A renewal or an answer may be among the unread records.
	for _, unreadable := range unreadables {
		if re.clock.isExpired(unreadable.Head.Round) && !hasBacklog {
			re.resends.settleUnreadable(resend, unreadable.ID[:])
			re.timeline.recordLoss(conversation, unreadable.Head.Round)
			continue
		}
		if unreadable.RequestRound == 0 {
			unreadable.RequestRound = round
			re.resends.putUnreadable(conversation.ID, unreadable)
		}
		if len(request.EnvelopeIds) < maxResendIDCount {
			request.EnvelopeIds = append(request.EnvelopeIds, unreadable.ID[:])
			request.DeadlineRound = min(cmp.Or(request.DeadlineRound, math.MaxUint64), re.findAnswerDeadline(conversation, unreadable))
		}
	}
	if resend.UnreadableCount == 0 {
		re.rereadOverflow(conversation, resend, r)
	}
	if len(request.EnvelopeIds) == 0 && request.LastRound == 0 {
		re.resends.deleteResend(conversation.ID)
		re.readers.updateReaders(conversation)
		return
	}
	if resend.Attempt == resendNoticeAttempt && len(request.EnvelopeIds) > 0 {
		re.notices.addNotice(NoticeAwaitingResend, conversation.ID, re.clock.getNetworkTime())
	}
	resend.DueRound = round + re.network.CountRoundsCeil(firstResendTimeout<<min(resend.Attempt, 12))
	resend.Attempt, resend.SentRound = resend.Attempt+1, round
	re.db.SaveRecord(resend)
	re.enqueueResendEnvelope(conversation, typeResendRequest, hushpb.Marshal(request), nil)
}

// deriveAnswerKey returns the key of hushpb.ResendRequest.AnswerChannel. A history can fill hundreds of records. On the
// contact's channel those would delay its new texts, and each later restore would have to read them all again.
func deriveAnswerKey(contactKey channel.Key, answerChannel uint64) channel.Key {
	if answerChannel == 0 {
		return contactKey
	}
	return symmetric.ComputeMAC(contactKey[:], []byte(labelAnswerChannel), encodeUint64(answerChannel))
}

// rereadOverflow rewinds r's mailboxes to resend.OverflowRounds. Envelopes that have been received or settled are dropped as duplicates.
func (re *resender) rereadOverflow(conversation *conversationRecord, resend *resendRecord, r *reader) {
	overflow := resend.OverflowRounds
	if resend.OverflowRounds = (roundRange{}); overflow == (roundRange{}) {
		return
	}
	if re.clock.isExpired(overflow.FirstRound) {
		re.timeline.recordLoss(conversation, overflow.FirstRound)
	}
	re.readers.rereadRounds(r, overflow)
}

func (re *resender) enqueueResendEnvelope(conversation *conversationRecord, envelopeType byte, body []byte, franked *hushpb.Payload) {
	contact := conversation.Contact
	re.outbox.enqueueEnvelope(conversation, contact.getRoute(), append([]byte{envelopeType}, body...), franked)
}
