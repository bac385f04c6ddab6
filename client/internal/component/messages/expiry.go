package messages

import (
	"encoding/binary"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

func buildExpiryKey(m *schema.Message) []byte {
	return schema.TableExpiries.BuildKey(schema.EncodeUint64(uint64(m.ExpiryMs)), m.ID[:])
}

// StartTimer sets the expiry of a disappearing message. The caller stores the message.
func (t *Table) StartTimer(message *schema.Message) { t.startTimerAtLeast(message, 0) }

// startTimerAtLeast is StartTimer with an expiry no sooner than minDuration from now.
func (t *Table) startTimerAtLeast(message *schema.Message, minDuration time.Duration) {
	if message.TimerSeconds == 0 {
		return
	}
	if message.ExpiryMs != 0 {
		t.DB.Delete(buildExpiryKey(message))
	}
	t.setExpiry(message, t.Clock.GetNetworkTime().Add(max(time.Duration(message.TimerSeconds)*time.Second, minDuration)).UnixMilli())
}

// ExtendTimer gives an incoming text whose timer runs at least its whole timer from now. It reports whether the caller must store text.
// Whatever a text shows anew, its recipient thus has that long to read and to report.
func (t *Table) ExtendTimer(text *schema.Message) bool {
	expiryMs := t.Clock.GetNetworkTime().UnixMilli() + 1000*int64(text.TimerSeconds)
	if text.Author == t.Profile.MemberKey || text.ExpiryMs == 0 || text.ExpiryMs >= expiryMs {
		return false
	}
	t.DB.Delete(buildExpiryKey(text))
	t.setExpiry(text, expiryMs)
	return true
}

func (t *Table) setExpiry(message *schema.Message, expiryMs int64) {
	id := message.ID
	message.ExpiryMs = expiryMs
	t.DB.Put(buildExpiryKey(message), id[:])
	t.nextExpiryMs = min(t.nextExpiryMs, message.ExpiryMs)
}

// DeleteExpiredMessages starts every transaction, so no call returns an expired message, except those that isPostponed selects.
func (t *Table) DeleteExpiredMessages(isPostponed func(*schema.Message) bool) {
	t.eraseExpiredTexts()
	if t.nextExpiryMs == math.MaxInt64 {
		return // No timer runs.
	}
	nowMs := t.Clock.GetNetworkTime().UnixMilli()
	if nowMs < t.nextExpiryMs {
		return
	}
	expired := store.Span{Start: schema.TableExpiries.BuildKey(), End: schema.TableExpiries.BuildKey(schema.EncodeUint64(uint64(nowMs + 1)))}
	for _, message := range t.ListReferencedMessages(expired, math.MaxInt) {
		if !isPostponed(message) {
			t.expireText(message)
		}
	}
	t.nextExpiryMs = math.MaxInt64
	for key := range t.DB.Scan(store.SelectPrefix(schema.TableExpiries.BuildKey())) {
		t.nextExpiryMs = int64(binary.BigEndian.Uint64(key[1:]))
		break
	}
}

// ExpiredTextRetention is how long the client may run without the network's time before it erases an expiredText.
const ExpiredTextRetention = time.Minute

// expiredText is a text whose timer has ended only by the wall clock, which may have been stepped forward.
// No call and no backup returns it. A correction of the time may return it to its history.
type expiredText struct {
	Message  *schema.Message
	Update   update.Update
	Evidence []byte
	// ErasureMs is compared with networktime.Clock.GetMinMs.
	ErasureMs int64
}

func (e *expiredText) buildKey() []byte {
	return schema.TableExpiredTexts.BuildKey(e.Message.ConversationID[:], e.Message.ID[:])
}

// expiredParts holds the actions and the file of an expiredText. Unlike that, it is not decoded in each transaction.
type expiredParts struct {
	Actions    []expiredAction
	File       *schema.File
	Plaintexts schema.Plaintexts
}

type expiredAction struct {
	Message  *schema.Message
	Evidence []byte
}

func buildPartsKey(text *schema.Message) []byte {
	return schema.TableExpiredParts.BuildKey(text.ConversationID[:], text.ID[:])
}

func (t *Table) saveParts(text *schema.Message) {
	parts := expiredParts{File: t.files.FindFile(text.FileID), Plaintexts: t.files.LoadPlaintexts(text.FileID)}
	for _, action := range t.ListActions(text, update.ActionKinds...) {
		if !t.outlivesTarget(action) {
			parts.Actions = append(parts.Actions, expiredAction{action, t.LoadEvidence(action)})
		}
	}
	t.DB.PutValue(buildPartsKey(text), parts)
}

// restoreParts precedes the insertion of text.
func (t *Table) restoreParts(text *schema.Message) {
	var parts expiredParts
	t.DB.LoadValue(buildPartsKey(text), &parts)
	t.DB.Delete(buildPartsKey(text))
	if parts.File != nil {
		t.files.RestoreFile(parts.File, parts.Plaintexts)
	}
	for _, action := range parts.Actions {
		action.Message.Evidence = action.Evidence
		t.insertRow(t.conversations.ByID[text.ConversationID], action.Message, action.Message.Position)
		t.storeAction(action.Message)
	}
}

func (t *Table) expireText(message *schema.Message) {
	if message.IsAction() {
		t.expireReaction(message)
		return
	}
	if t.conversations.ByID[message.ConversationID].Group != nil {
		t.ErasePostFragments(message)
	}
	if minMs := t.Clock.Estimator.GetMinMs(); minMs < message.ExpiryMs {
		expired := expiredText{message, t.LoadUpdate(message), t.LoadEvidence(message), minMs + ExpiredTextRetention.Milliseconds()}
		t.DB.PutValue(expired.buildKey(), expired)
		t.Clock.HasExpiredTexts = true
		t.saveParts(message)
	}
	t.DeleteMessage(message)
}

func (t *Table) eraseExpiredTexts() {
	if !t.Clock.HasExpiredTexts {
		return
	}
	t.Clock.HasExpiredTexts = false
	for _, expired := range database.ListValues[expiredText](&t.DB, schema.TableExpiredTexts.BuildKey()) {
		if t.Clock.Estimator.IsConfirmed() || t.Clock.Estimator.GetMinMs() >= min(expired.ErasureMs, expired.Message.ExpiryMs) {
			t.DB.Delete(expired.buildKey())
			t.DB.Delete(buildPartsKey(expired.Message))
		} else {
			t.Clock.HasExpiredTexts = true
		}
	}
}

// RedateTimers corrects the start of each timer, and returns the expiredTexts whose timers still run.
func (t *Table) RedateTimers(correction *networktime.Correction) {
	correctExpiry := func(message *schema.Message) int64 {
		timerMs := 1000 * int64(message.TimerSeconds)
		return correction.Apply(message.ExpiryMs-timerMs) + timerMs
	}
	t.MoveExpiries(correction.GetFirstMs(), correctExpiry)
	for _, expired := range database.ListValues[expiredText](&t.DB, schema.TableExpiredTexts.BuildKey()) {
		message := expired.Message
		message.ExpiryMs = correctExpiry(message)
		if message.ExpiryMs <= t.Clock.GetNetworkTime().UnixMilli() {
			t.DB.PutValue(expired.buildKey(), expired)
			continue
		}
		message.Evidence = expired.Evidence
		t.DB.Delete(expired.buildKey())
		t.setExpiry(message, message.ExpiryMs)
		t.restoreParts(message)
		t.reinsertText(message, expired.Update)
	}
}

// MoveExpiries replaces each expiry from firstMs on with the result of computeExpiry.
func (t *Table) MoveExpiries(firstMs int64, computeExpiry func(*schema.Message) int64) {
	span := store.SelectPrefix(schema.TableExpiries.BuildKey())
	span.Start = schema.TableExpiries.BuildKey(schema.EncodeUint64(uint64(firstMs)))
	for _, message := range t.ListReferencedMessages(span, math.MaxInt) {
		if expiryMs := computeExpiry(message); expiryMs != message.ExpiryMs {
			t.DB.Delete(buildExpiryKey(message))
			t.setExpiry(message, expiryMs)
			t.PutMessage(message)
		}
	}
}

func BuildTimerUpdate(author [32]byte, seconds uint32, round, sequence uint64) update.Update {
	return update.Update{
		Reference: update.Reference{Author: author}, Kind: update.KindTimer, Sequence: sequence,
		StoredRound: round, OriginalRound: round, TimerSeconds: seconds,
	}
}

// ListPeerTimers returns the contact's updates of KindTimer. The schema.Contact has the last, even after a deletion of the chat.
func (t *Table) ListPeerTimers(conversation *schema.Conversation) []update.Update {
	contact := conversation.Contact
	if changes := t.OpenLog(conversation.ID).List(update.KindTimer, contact.MemberKey); len(changes) > 0 {
		return changes
	}
	return []update.Update{BuildTimerUpdate(contact.MemberKey, contact.PeerTimerSeconds, contact.PeerTimerRound, contact.TimerSequence)}
}

// SetOwnTimer reports whether the timer of this member's text has changed. The caller then stores the text.
func (t *Table) SetOwnTimer(message *schema.Message, seconds uint32) bool {
	if message.TimerSeconds == seconds {
		return false
	}
	t.DB.Delete(buildExpiryKey(message))
	message.TimerSeconds, message.ExpiryMs = seconds, 0
	if message.State == schema.MessageDelivered {
		t.StartTimer(message)
	}
	return true
}
