package client

import (
	"encoding/binary"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/store"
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
	message.ExpiryMs = t.clock.getLocalTime().Add(max(time.Duration(message.TimerSeconds)*time.Second, minDuration)).UnixMilli()
	id := message.ID
	t.db.Put(message.buildExpiryKey(), id[:])
	t.nextExpiryMs = min(t.nextExpiryMs, message.ExpiryMs)
}

// deleteExpiredMessages starts every transaction, so no call returns an expired message, except those that isPostponed selects.
func (t *messageTable) deleteExpiredMessages(isPostponed func(*messageRecord) bool) {
	if t.nextExpiryMs == math.MaxInt64 {
		return // No timer runs.
	}
	nowMs := t.clock.getLocalTime().UnixMilli()
	if nowMs < t.nextExpiryMs {
		return
	}
	expired := store.Span{Start: tableExpiries.buildKey(), End: tableExpiries.buildKey(encodeUint64(uint64(nowMs + 1)))}
	for _, message := range t.listReferencedMessages(expired, math.MaxInt) {
		if !isPostponed(message) {
			t.deleteMessage(message)
		}
	}
	t.nextExpiryMs = math.MaxInt64
	for key := range t.db.Scan(store.SelectPrefix(tableExpiries.buildKey())) {
		t.nextExpiryMs = int64(binary.BigEndian.Uint64(key[1:]))
		break
	}
}
