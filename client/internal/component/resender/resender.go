package resender

import (
	"cmp"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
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
	TypeResendRequest = 3

	labelAnswerChannel = "hush/v1/resend/answer-channel\x00"
	LabelResendAnswer  = "hush/v1/resend/answer\x00"

	// MaxResendIDCount keeps a request within one record.
	MaxResendIDCount = 32
	// resendNoticeAttempt is the attempt, 7.5 minutes after the first, that raises a notice.
	resendNoticeAttempt = 4
)

// Resender asks contacts for envelopes and history, and answers their requests.
type Resender struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	timeline      *conversations.Timeline
	messages      *messages.Table
	resends       *resends.Table
	verifier      *verifier.Verifier
	readers       *readers.Table
	outbox        *outbox.Outbox
	composer      *composer.Composer
	contacts      *contacts.Sync
}

// IsResendDue is false while the answer would not be read.
func (re *Resender) IsResendDue(resend *resends.Request, round uint64) bool {
	if round < resend.DueRound {
		return false
	}
	conversation := re.conversations.ByID[resend.ConversationID]
	return re.readers.FindReader(conversation.ID, conversation.Contact.ReceivingKey) != nil &&
		(conversation.Contact.RecoversBeforeBlock || !re.Profile.IsBlocked(conversation.Contact.MemberKey))
}

// hasBacklog reports whether the contact's channel may hold unread records from before this session.
func (re *Resender) hasBacklog(resend *resends.Request) bool {
	syncRound := re.Connection.Status.SyncRound
	return re.Clock.IndexRound < syncRound ||
		slices.ContainsFunc(re.readers.Pending, func(r *readers.Reader) bool {
			return r.OwnerID == resend.ConversationID && r.HasPendingRecord(syncRound)
		})
}

func (re *Resender) SendResendRequests(round uint64) {
	for _, resend := range schema.ScanByID(re.resends.ByConversation) {
		// An offline contact answers only the first request, so that one waits for the envelopes that a catch-up may add.
		if re.IsResendDue(resend, round) && re.outbox.CheckSpace() == nil &&
			(resend.UnreadableCount >= MaxResendIDCount || !re.hasBacklog(resend)) {
			re.sendResendRequest(re.conversations.ByID[resend.ConversationID], resend, round)
		}
	}
}

func (re *Resender) sendResendRequest(conversation *schema.Conversation, resend *resends.Request, round uint64) {
	if re.Clock.IsExpired(resend.LastRound) {
		resend.LastRound = 0
	}
	if resend.LastRound != 0 && resend.AnswerChannel == 0 {
		resend.AnswerChannel = round<<16 | random.N[uint64](1<<16)
		conversation.Contact.AnswerKey = deriveAnswerKey(conversation.Contact.ReceivingKey, resend.AnswerChannel)
		re.DB.SaveRecord(conversation)
		re.readers.UpdateReaders(conversation)
	}
	request := &hushpb.ResendRequest{
		SealingKey: resend.SealingKey.Public[:], Attempt: resend.Attempt + resend.RepeatCount,
		FirstRound: resend.FirstRound, LastRound: resend.LastRound, FirstSequence: resend.FirstSequence, AnswerChannel: resend.AnswerChannel,
	}
	// The oldest come first, so that each text is inserted after its predecessors.
	unreadables := re.resends.ListUnreadable(conversation.ID)
	r := re.readers.FindReader(conversation.ID, conversation.Contact.ReceivingKey)
	hasBacklog := re.hasBacklog(resend) // A renewal or an answer may be among the unread records.
	for _, unreadable := range unreadables {
		if re.Clock.IsExpired(unreadable.Head.Round) && !hasBacklog {
			re.resends.SettleUnreadable(resend, unreadable.ID[:])
			re.timeline.RecordLoss(conversation, unreadable.Head.Round)
			continue
		}
		if unreadable.RequestRound == 0 {
			unreadable.RequestRound = round
			re.resends.PutUnreadable(conversation.ID, unreadable)
		}
		if len(request.EnvelopeIds) < MaxResendIDCount {
			request.EnvelopeIds = append(request.EnvelopeIds, unreadable.ID[:])
			request.DeadlineRound = min(cmp.Or(request.DeadlineRound, math.MaxUint64), re.findAnswerDeadline(conversation, unreadable))
		}
	}
	if resend.UnreadableCount == 0 {
		re.rereadOverflow(conversation, resend, r)
	}
	if len(request.EnvelopeIds) == 0 && request.LastRound == 0 {
		re.resends.DeleteResend(conversation.ID)
		re.readers.UpdateReaders(conversation)
		return
	}
	if resend.Attempt == resendNoticeAttempt && len(request.EnvelopeIds) > 0 {
		re.notices.AddNotice(schema.NoticeAwaitingResend, conversation.ID, re.Clock.GetNetworkTime())
	}
	resend.DueRound = round + re.Network.CountRoundsCeil(resends.FirstResendTimeout<<min(resend.Attempt, 12))
	resend.Attempt, resend.SentRound = resend.Attempt+1, round
	re.DB.SaveRecord(resend)
	re.EnqueueResendEnvelope(conversation, TypeResendRequest, hushpb.Marshal(request), nil)
}

// deriveAnswerKey returns the key of hushpb.ResendRequest.AnswerChannel. A history can fill hundreds of records. On the
// contact's channel those would delay its new texts, and each later restore would have to read them all again.
func deriveAnswerKey(contactKey channel.Key, answerChannel uint64) channel.Key {
	if answerChannel == 0 {
		return contactKey
	}
	return symmetric.ComputeMAC(contactKey[:], []byte(labelAnswerChannel), schema.EncodeUint64(answerChannel))
}

// rereadOverflow rewinds r's mailboxes to resend.OverflowRounds. Envelopes that have been received or settled are dropped as duplicates.
func (re *Resender) rereadOverflow(conversation *schema.Conversation, resend *resends.Request, r *readers.Reader) {
	overflow := resend.OverflowRounds
	resend.OverflowRounds = (schema.RoundRange{})
	if overflow == (schema.RoundRange{}) {
		return
	}
	if re.Clock.IsExpired(overflow.FirstRound) {
		re.timeline.RecordLoss(conversation, overflow.FirstRound)
	}
	re.readers.RereadRounds(r, overflow)
}

func (re *Resender) EnqueueResendEnvelope(conversation *schema.Conversation, envelopeType byte, body []byte, franked *hushpb.Payload) {
	contact := conversation.Contact
	re.outbox.EnqueueEnvelope(conversation, contact.GetRoute(), append([]byte{envelopeType}, body...), franked)
}

// Wire connects re to its dependencies, and precedes every other use.
func (re *Resender) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, resends *resends.Table,
	verifier *verifier.Verifier, readers *readers.Components, outbox *outbox.Outbox, composer *composer.Composer,
	contacts *contacts.Components,
) {
	*re = Resender{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, timeline: &conversations.Timeline,
		messages: messages, resends: resends, verifier: verifier, readers: &readers.Table, outbox: outbox,
		composer: composer, contacts: &contacts.Sync,
	}
}
