package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
)

// unreadableRecord is an envelope that did not decrypt.
type unreadableRecord struct {
	ID              identifier
	Head            headRecord
	CompletionRound uint64
	// RequestRound is that of the first request since the envelope was read, or 0.
	RequestRound uint64
	// IsRenewed means that Head is that of a renewal. Payload is that of an answer that waits for one.
	IsRenewed bool   `cbor:",omitzero"`
	Payload   []byte `cbor:",omitempty"`
	// LacksPreKey means that the envelope starts a session with a prekey that this profile does not have.
	LacksPreKey bool `cbor:",omitzero"`
}

// resendRecord exists while a conversation has unreadable envelopes, or lacks history.
type resendRecord struct {
	ConversationID  identifier
	UnreadableCount int
	// FirstRound, LastRound and FirstSequence are those of hushpb.ResendRequest.
	FirstRound, LastRound, FirstSequence uint64
	// SealingKey is replaced, and Attempt and DueRound become 0, whenever an answer makes progress.
	SealingKey ratchet.KeyPair
	Attempt    uint32
	DueRound   uint64
	// SentRound queued the newest request, and UnreadableRound completed the newest unreadable envelope.
	SentRound, UnreadableRound uint64 `cbor:",omitzero"`
	// RepeatCount is the number of SealingKey's requests that repeatRequest has added to those of Attempt.
	RepeatCount uint32 `cbor:",omitzero"`
	// AnswerChannel is that of hushpb.ResendRequest. It is 0 until the first request for history is sent.
	AnswerChannel uint64 `cbor:",omitzero"`
	// OverflowRounds covers the envelopes that exceeded maxUnreadableCount. They are read again once the others are settled.
	OverflowRounds roundRange `cbor:",omitzero"`
}

func (r *resendRecord) isFinished() bool {
	return r.UnreadableCount == 0 && r.LastRound == 0 && r.OverflowRounds == roundRange{}
}

func (r *resendRecord) GetKey() []byte { return tableResends.buildKey(r.ConversationID[:]) }

// resendTable stores the envelopes that did not decrypt, and the open request of each conversation.
type resendTable struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	timeline      *timeline

	byConversation map[identifier]*resendRecord
}

func (t *resendTable) loadResends() {
	for _, resend := range database.ListValues[resendRecord](&t.db, tableResends.buildKey()) {
		t.trackResend(resend)
	}
}

func (t *resendTable) trackResend(resend *resendRecord) {
	if t.byConversation == nil {
		t.byConversation = map[identifier]*resendRecord{}
	}
	t.byConversation[resend.ConversationID] = resend
}

func (t *resendTable) ensureResend(conversation *conversationRecord) *resendRecord {
	resend := t.byConversation[conversation.ID]
	if resend == nil {
		resend = &resendRecord{ConversationID: conversation.ID, SealingKey: ratchet.GenerateKeyPair()}
		t.trackResend(resend)
	}
	t.db.SaveRecord(resend)
	return resend
}

// recordUnreadable queues a request for an envelope of the contact that did not decrypt.
func (t *resendTable) recordUnreadable(conversation *conversationRecord, envelope *receivedEnvelope) {
	if envelope.head.Round < t.clock.getFirstTimelyRound(envelope.completionRound) {
		return // No payload can be shown with this head. The contact writes it again: see renewStaleFragments.
	}
	key := tableUnreadable.buildKey(conversation.ID[:], envelope.id[:])
	if t.db.HasKey(key) || t.db.HasKey(buildScopedKey(conversation.ID, envelope.id)) {
		return
	}
	resend := t.ensureResend(conversation)
	// A contact who writes again after an interval may have ended a block. One who writes continuously has a backlog ahead of its answer.
	if envelope.head.Round > max(resend.SentRound, resend.UnreadableRound+1) {
		t.repeatRequest(conversation.ID)
	}
	resend.UnreadableRound = max(resend.UnreadableRound, envelope.completionRound)
	if resend.UnreadableCount >= maxUnreadableCount {
		overflow := &resend.OverflowRounds
		*overflow = roundRange{min(cmp.Or(overflow.FirstRound, envelope.head.Round), envelope.head.Round), max(overflow.LastRound, envelope.completionRound)}
		return
	}
	head := envelope.head
	head.Fragment = channel.Fragment{}
	t.db.PutValue(key, unreadableRecord{ID: envelope.id, Head: head, CompletionRound: envelope.completionRound, LacksPreKey: ratchet.IsInitial(envelope.data) && !conversation.Contact.AwaitsProof})
	if resend.UnreadableCount++; resend.UnreadableCount == 1 { // An open request for history names no envelope.
		resend.DueRound = 0
	}
	// The contact's time to answer starts with the request, so the backoff of unanswered ones must not postpone that.
	resend.DueRound = min(resend.DueRound, t.clock.getCurrentRound()+t.network.CountRoundsCeil(firstResendTimeout))
	t.conversations.saveConversation(conversation)
}

// repeatRequest makes the conversation's last request due again, because a block may have discarded it or its answer.
// The repetition does not advance the backoff.
func (t *resendTable) repeatRequest(conversationID identifier) {
	if resend := t.byConversation[conversationID]; resend != nil && resend.Attempt > 0 && resend.DueRound != 0 && resend.RepeatCount < maxRepeatCount {
		resend.Attempt, resend.RepeatCount, resend.DueRound = resend.Attempt-1, resend.RepeatCount+1, 0
		t.db.SaveRecord(resend)
	}
}

// requestHistory queues a request for the texts of both members from firstRound to lastRound.
func (t *resendTable) requestHistory(conversation *conversationRecord, firstRound, lastRound uint64) {
	resend := t.ensureResend(conversation)
	if resend.LastRound != 0 {
		firstRound = min(firstRound, resend.FirstRound)
	}
	resend.FirstRound, resend.LastRound, resend.FirstSequence, resend.AnswerChannel = firstRound, lastRound, 0, 0
	t.renewResend(resend)
}

// renewResend makes the next request due, or deletes resend if nothing is left to ask for.
func (t *resendTable) renewResend(resend *resendRecord) {
	resend.SealingKey, resend.Attempt, resend.RepeatCount, resend.DueRound = ratchet.GenerateKeyPair(), 0, 0, 0
	if t.db.SaveRecord(resend); resend.isFinished() {
		t.deleteResend(resend.ConversationID)
	}
}

func (t *resendTable) deleteResend(conversationID identifier) {
	if resend := t.byConversation[conversationID]; resend != nil {
		delete(t.byConversation, conversationID)
		t.db.DeleteRecord(resend)
		conversation := t.conversations.byID[conversationID]
		conversation.Contact.AnswerKey = channel.Key{}
		t.db.SaveRecord(conversation)
		t.db.DeletePrefix(tableUnreadable.buildKey(conversationID[:]))
		t.notices.removeNotice(NoticeAwaitingResend, conversationID)
	}
}

// listUnreadable returns the oldest first.
func (t *resendTable) listUnreadable(conversationID identifier) []*unreadableRecord {
	records := database.ListValues[unreadableRecord](&t.db, tableUnreadable.buildKey(conversationID[:]))
	slices.SortFunc(records, func(a, b *unreadableRecord) int {
		return cmp.Compare(a.Head.Round, b.Head.Round)
	})
	return records
}

// settleUnreadable removes and returns the unreadable envelope with the given ID, or returns nil.
func (t *resendTable) settleUnreadable(resend *resendRecord, id []byte) *unreadableRecord {
	unreadable := t.findUnreadable(resend.ConversationID, id)
	if unreadable == nil {
		return nil
	}
	t.db.Delete(tableUnreadable.buildKey(resend.ConversationID[:], id))
	database.PutTransient(&t.db, buildScopedKey(resend.ConversationID, unreadable.ID), t.clock.getCurrentRound(), true)
	resend.UnreadableCount--
	t.db.SaveRecord(resend)
	t.conversations.saveConversation(t.conversations.byID[resend.ConversationID])
	return unreadable
}

func (t *resendTable) putUnreadable(conversationID identifier, unreadable *unreadableRecord) {
	t.db.PutValue(tableUnreadable.buildKey(conversationID[:], unreadable.ID[:]), unreadable)
}

// findUnreadable returns the unreadable envelope with the given ID, or nil.
func (t *resendTable) findUnreadable(conversationID identifier, id []byte) *unreadableRecord {
	if unreadable := new(unreadableRecord); t.db.LoadValue(tableUnreadable.buildKey(conversationID[:], id), unreadable) {
		return unreadable
	}
	return nil
}
