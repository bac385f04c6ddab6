package resends

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
)

// Unreadable is an envelope that did not decrypt.
type Unreadable struct {
	ID              schema.ID
	Head            schema.Head
	CompletionRound uint64
	// RequestRound is that of the first request since the envelope was read, or 0.
	RequestRound uint64
	// IsRenewed means that Head is that of a renewal. Payload is that of an answer that waits for one.
	IsRenewed bool   `cbor:",omitzero"`
	Payload   []byte `cbor:",omitempty"`
	// LacksPreKey means that the envelope starts a session with a prekey that this profile does not have.
	LacksPreKey bool `cbor:",omitzero"`
}

// Request exists while a conversation has unreadable envelopes, or lacks history.
type Request struct {
	ConversationID  schema.ID
	UnreadableCount int
	// FirstRound, LastRound and FirstSequence are those of hushpb.ResendRequest.
	FirstRound, LastRound, FirstSequence uint64
	// SealingKey is replaced, and Attempt and DueRound become 0, whenever an answer makes progress.
	SealingKey ratchet.KeyPair
	Attempt    uint32
	DueRound   uint64
	// SentRound queued the newest request, and UnreadableRound completed the newest unreadable envelope.
	SentRound, UnreadableRound uint64 `cbor:",omitzero"`
	// RepeatCount is the number of SealingKey's requests that RepeatRequest has added to those of Attempt.
	RepeatCount uint32 `cbor:",omitzero"`
	// AnswerChannel is that of hushpb.ResendRequest. It is 0 until the first request for history is sent.
	AnswerChannel uint64 `cbor:",omitzero"`
	// OverflowRounds covers the envelopes that exceeded MaxUnreadableCount. They are read again once the others are settled.
	OverflowRounds schema.RoundRange `cbor:",omitzero"`
}

func (r *Request) IsFinished() bool {
	return r.UnreadableCount == 0 && r.LastRound == 0 && r.OverflowRounds == schema.RoundRange{}
}

func (r *Request) GetKey() []byte { return schema.TableResends.BuildKey(r.ConversationID[:]) }

// Table stores the envelopes that did not decrypt, and the open request of each conversation.
type Table struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	timeline      *conversations.Timeline

	ByConversation map[schema.ID]*Request
}

func (t *Table) LoadResends() {
	for _, resend := range database.ListValues[Request](&t.DB, schema.TableResends.BuildKey()) {
		t.trackResend(resend)
	}
}

func (t *Table) trackResend(resend *Request) {
	if t.ByConversation == nil {
		t.ByConversation = map[schema.ID]*Request{}
	}
	t.ByConversation[resend.ConversationID] = resend
}

func (t *Table) ensureResend(conversation *schema.Conversation) *Request {
	resend := t.ByConversation[conversation.ID]
	if resend == nil {
		resend = &Request{ConversationID: conversation.ID, SealingKey: ratchet.GenerateKeyPair()}
		t.trackResend(resend)
	}
	t.DB.SaveRecord(resend)
	return resend
}

// RecordUnreadable queues a request for an envelope of the contact that did not decrypt.
func (t *Table) RecordUnreadable(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	if envelope.Head.Round < t.Clock.GetFirstTimelyRound(envelope.CompletionRound) {
		return // No payload can be shown with this head. The contact writes it again: see RenewStaleFragments.
	}
	key := schema.TableUnreadable.BuildKey(conversation.ID[:], envelope.ID[:])
	if t.DB.HasKey(key) || t.DB.HasKey(schema.BuildScopedKey(conversation.ID, envelope.ID)) {
		return
	}
	resend := t.ensureResend(conversation)
	// A contact who writes again after an interval may have ended a block. One who writes continuously has a backlog ahead of its answer.
	if envelope.Head.Round > max(resend.SentRound, resend.UnreadableRound+1) {
		t.RepeatRequest(conversation.ID)
	}
	resend.UnreadableRound = max(resend.UnreadableRound, envelope.CompletionRound)
	if resend.UnreadableCount >= MaxUnreadableCount {
		overflow := &resend.OverflowRounds
		*overflow = schema.RoundRange{
			FirstRound: min(cmp.Or(overflow.FirstRound, envelope.Head.Round), envelope.Head.Round),
			LastRound:  max(overflow.LastRound, envelope.CompletionRound),
		}
		return
	}
	head := envelope.Head
	head.Fragment = channel.Fragment{}
	t.DB.PutValue(key, Unreadable{
		ID: envelope.ID, Head: head, CompletionRound: envelope.CompletionRound, LacksPreKey: ratchet.IsInitial(envelope.Data) &&
			!conversation.Contact.IsPeerProofPending,
	})
	resend.UnreadableCount++
	if resend.UnreadableCount == 1 { // An open request for history names no envelope.
		resend.DueRound = 0
	}
	// The contact's time to answer starts with the request, so the backoff of unanswered ones must not postpone that.
	resend.DueRound = min(resend.DueRound, t.Clock.GetCurrentRound()+t.Network.CountRoundsCeil(FirstResendTimeout))
	t.conversations.SaveConversation(conversation)
}

// RepeatRequest makes the conversation's last request due again, because a block may have discarded it or its answer.
// The repetition does not advance the backoff.
func (t *Table) RepeatRequest(conversationID schema.ID) {
	if resend := t.ByConversation[conversationID]; resend != nil && resend.Attempt > 0 && resend.DueRound != 0 &&
		resend.RepeatCount < maxRepeatCount {
		resend.Attempt, resend.RepeatCount, resend.DueRound = resend.Attempt-1, resend.RepeatCount+1, 0
		t.DB.SaveRecord(resend)
	}
}

// RequestHistory queues a request for the texts of both members from firstRound to lastRound.
func (t *Table) RequestHistory(conversation *schema.Conversation, firstRound, lastRound uint64) {
	resend := t.ensureResend(conversation)
	if resend.LastRound != 0 {
		firstRound = min(firstRound, resend.FirstRound)
	}
	resend.FirstRound, resend.LastRound, resend.FirstSequence, resend.AnswerChannel = firstRound, lastRound, 0, 0
	t.RestartResend(resend)
}

// RestartResend makes the next request due, or deletes resend if nothing is left to ask for.
func (t *Table) RestartResend(resend *Request) {
	resend.SealingKey, resend.Attempt, resend.RepeatCount, resend.DueRound = ratchet.GenerateKeyPair(), 0, 0, 0
	t.DB.SaveRecord(resend)
	if resend.IsFinished() {
		t.DeleteResend(resend.ConversationID)
	}
}

func (t *Table) DeleteResend(conversationID schema.ID) {
	if resend := t.ByConversation[conversationID]; resend != nil {
		delete(t.ByConversation, conversationID)
		t.DB.DeleteRecord(resend)
		conversation := t.conversations.ByID[conversationID]
		conversation.Contact.AnswerKey = channel.Key{}
		t.DB.SaveRecord(conversation)
		t.DB.DeletePrefix(schema.TableUnreadable.BuildKey(conversationID[:]))
		t.notices.RemoveNotice(schema.NoticeAwaitingResend, conversationID)
	}
}

// ListUnreadable returns the oldest first.
func (t *Table) ListUnreadable(conversationID schema.ID) []*Unreadable {
	records := database.ListValues[Unreadable](&t.DB, schema.TableUnreadable.BuildKey(conversationID[:]))
	slices.SortFunc(records, func(a, b *Unreadable) int {
		return cmp.Compare(a.Head.Round, b.Head.Round)
	})
	return records
}

// SettleUnreadable removes and returns the unreadable envelope with the given ID, or returns nil.
func (t *Table) SettleUnreadable(resend *Request, id []byte) *Unreadable {
	unreadable := t.FindUnreadable(resend.ConversationID, id)
	if unreadable == nil {
		return nil
	}
	t.DB.Delete(schema.TableUnreadable.BuildKey(resend.ConversationID[:], id))
	database.PutTransient(&t.DB, schema.BuildScopedKey(resend.ConversationID, unreadable.ID), t.Clock.GetCurrentRound(), true)
	resend.UnreadableCount--
	t.DB.SaveRecord(resend)
	t.conversations.SaveConversation(t.conversations.ByID[resend.ConversationID])
	return unreadable
}

func (t *Table) PutUnreadable(conversationID schema.ID, unreadable *Unreadable) {
	t.DB.PutValue(schema.TableUnreadable.BuildKey(conversationID[:], unreadable.ID[:]), unreadable)
}

// FindUnreadable returns the unreadable envelope with the given ID, or nil.
func (t *Table) FindUnreadable(conversationID schema.ID, id []byte) *Unreadable {
	if unreadable := new(Unreadable); t.DB.LoadValue(schema.TableUnreadable.BuildKey(conversationID[:], id), unreadable) {
		return unreadable
	}
	return nil
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment, conversations *conversations.Components) {
	*t = Table{Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, timeline: &conversations.Timeline}
}

const (
	// MaxUnreadableCount bounds the stored heads of one conversation. Further envelopes stay in the mailbox: see rereadOverflow.
	MaxUnreadableCount = schema.MaxOutboxSize
	// FirstResendTimeout doubles with each attempt.
	FirstResendTimeout = 30 * time.Second
	// maxRepeatCount bounds Request.RepeatCount.
	maxRepeatCount = 8
)
