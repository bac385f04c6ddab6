package client

import (
	"encoding/binary"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

func (m *messageRecord) buildExpiryKey() []byte {
	return tableExpiries.buildKey(encodeUint64(uint64(m.ExpiryMs)), m.ID[:])
}

// startTimer sets the expiry of a disappearing message. The caller stores the message.
func (t *messageTable) startTimer(message *messageRecord) { t.startTimerAtLeast(message, 0) }

// startTimerAtLeast is startTimer with an expiry no sooner than minDuration from now.
func (t *messageTable) startTimerAtLeast(message *messageRecord, minDuration time.Duration) {
	if message.TimerSeconds == 0 {
		return
	}
	t.setExpiry(message, t.clock.getNetworkTime().Add(max(time.Duration(message.TimerSeconds)*time.Second, minDuration)).UnixMilli())
}

func (t *messageTable) setExpiry(message *messageRecord, expiryMs int64) {
	id := message.ID
	message.ExpiryMs = expiryMs
	t.db.Put(message.buildExpiryKey(), id[:])
	t.nextExpiryMs = min(t.nextExpiryMs, message.ExpiryMs)
}

// deleteExpiredMessages starts every transaction, so no call returns an expired message, except those that isPostponed selects.
func (t *messageTable) deleteExpiredMessages(isPostponed func(*messageRecord) bool) {
	t.eraseExpiredTexts()
	if t.nextExpiryMs == math.MaxInt64 {
		return // No timer runs.
	}
	nowMs := t.clock.getNetworkTime().UnixMilli()
	if nowMs < t.nextExpiryMs {
		return
	}
	expired := store.Span{Start: tableExpiries.buildKey(), End: tableExpiries.buildKey(encodeUint64(uint64(nowMs + 1)))}
	for _, message := range t.listReferencedMessages(expired, math.MaxInt) {
		if !isPostponed(message) {
			t.expireText(message)
		}
	}
	t.nextExpiryMs = math.MaxInt64
	for key := range t.db.Scan(store.SelectPrefix(tableExpiries.buildKey())) {
		t.nextExpiryMs = int64(binary.BigEndian.Uint64(key[1:]))
		break
	}
}

// expiredTextRetention is how long the client may run without the network's time before it erases an expiredText.
const expiredTextRetention = time.Minute

// expiredText is a text whose timer has ended only by the wall clock, which may have been stepped forward.
// No call and no backup returns it. A correction of the time may return it to its history.
type expiredText struct {
	Message  *messageRecord
	Update   update.Update
	Evidence []byte
	// ErasureMs is compared with networktime.Clock.GetMinMs.
	ErasureMs int64
}

func (e *expiredText) buildKey() []byte {
	return tableExpiredTexts.buildKey(e.Message.ConversationID[:], e.Message.ID[:])
}

func (t *messageTable) expireText(message *messageRecord) {
	if minMs := t.clock.Estimator.GetMinMs(); minMs < message.ExpiryMs {
		expired := expiredText{message, t.loadUpdate(message), t.loadEvidence(message), minMs + expiredTextRetention.Milliseconds()}
		t.db.PutValue(expired.buildKey(), expired)
		t.clock.HasExpiredTexts = true
	}
	t.deleteMessage(message)
}

func (t *messageTable) eraseExpiredTexts() {
	if !t.clock.HasExpiredTexts {
		return
	}
	t.clock.HasExpiredTexts = false
	for _, expired := range database.ListValues[expiredText](&t.db, tableExpiredTexts.buildKey()) {
		if t.clock.Estimator.IsConfirmed() || t.clock.Estimator.GetMinMs() >= min(expired.ErasureMs, expired.Message.ExpiryMs) {
			t.db.Delete(expired.buildKey())
		} else {
			t.clock.HasExpiredTexts = true
		}
	}
}

// redateTimers corrects the start of each timer, and returns the expiredTexts whose timers still run.
func (t *messageTable) redateTimers(correction *networktime.Correction) {
	correctExpiry := func(message *messageRecord) int64 {
		timerMs := 1000 * int64(message.TimerSeconds)
		return correction.Apply(message.ExpiryMs-timerMs) + timerMs
	}
	t.moveExpiries(correction.GetFirstMs(), correctExpiry)
	for _, expired := range database.ListValues[expiredText](&t.db, tableExpiredTexts.buildKey()) {
		message := expired.Message
		if message.ExpiryMs = correctExpiry(message); message.ExpiryMs <= t.clock.getNetworkTime().UnixMilli() {
			t.db.PutValue(expired.buildKey(), expired)
			continue
		}
		message.evidence = expired.Evidence
		t.db.Delete(expired.buildKey())
		t.setExpiry(message, message.ExpiryMs)
		t.reinsertText(message, expired.Update)
	}
}

// moveExpiries replaces each expiry from firstMs on with the result of computeExpiry.
func (t *messageTable) moveExpiries(firstMs int64, computeExpiry func(*messageRecord) int64) {
	span := store.SelectPrefix(tableExpiries.buildKey())
	span.Start = tableExpiries.buildKey(encodeUint64(uint64(firstMs)))
	for _, message := range t.listReferencedMessages(span, math.MaxInt) {
		if expiryMs := computeExpiry(message); expiryMs != message.ExpiryMs {
			t.db.Delete(message.buildExpiryKey())
			t.setExpiry(message, expiryMs)
			t.putMessage(message)
		}
	}
}
