package client

import (
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/protocol/directory"
)

// progressRecord is saved with every other record, so a round that changes nothing else costs no write.
type progressRecord struct {
	// The cursors account for every write in the member's bucket up to IndexRound, and for every
	// broadcast write up to BroadcastRound.
	IndexRound, BroadcastRound uint64
	// PausedRound is the first round whose index was applied while the conversations were paused, or 0 once they have resumed.
	PausedRound uint64 `cbor:",omitzero"`
	// FilledRound is the newest round whose slots were filled.
	FilledRound uint64
	SweepRound  uint64
	// CatchUpCredit is what the last session had not spent.
	CatchUpCredit int `cbor:",omitzero"`
	// A new session asks for the indexes after ResumeRound, which the entry sees. It advances only periodically and on
	// Close, because after a crash IndexRound is the round of the last message (I10).
	ResumeRound uint64 `cbor:",omitzero"`
	// ClockLagRounds is how far the local clock was behind, if HasClockLag. Only loadTime reads it, from an earlier release.
	ClockLagRounds int64 `cbor:",omitzero"`
	HasClockLag    bool  `cbor:",omitzero"`
}

func (*progressRecord) GetKey() []byte { return tableProgress.buildKey() }

// roundClock knows the time, and how far the member has followed the rounds. indexFollower advances IndexRound,
// BroadcastRound and SweepRound, and scheduler FilledRound.
type roundClock struct {
	db      *database.DB
	network *directory.Network

	progressRecord
	// receiptRound and replyRound are the newest rounds with a receipt, and with an authentic reply.
	receiptRound, replyRound uint64
	isProgressDirty          bool
	// storedProgress equals the store's record. progressRecord may be newer.
	storedProgress progressRecord

	timeSources
	timeRecord
}

func (c *roundClock) loadProgress() {
	c.db.LoadValue(c.GetKey(), &c.progressRecord)
	c.storedProgress = c.progressRecord
}

// saveProgress stores the progressRecord as it is at the end of the transaction.
func (c *roundClock) saveProgress() { c.isProgressDirty = true }

// storeProgress ends each transaction.
func (c *roundClock) storeProgress() {
	if (c.isProgressDirty || c.db.HasDirtyRecords()) && c.progressRecord != c.storedProgress {
		c.db.PutValue(c.GetKey(), &c.progressRecord)
		c.storedProgress = c.progressRecord
	}
	if c.isProgressDirty || c.db.HasDirtyRecords() || c.db.HasWrites() {
		c.db.PutValue(timeKey, &c.timeRecord)
	}
	c.isProgressDirty = false
}

// saveCatchUpCredit stores each change at once. The next session's slots would otherwise show when the last record was saved.
func (c *roundClock) saveCatchUpCredit(slotCount int) {
	if slotCount != c.CatchUpCredit {
		c.CatchUpCredit = slotCount
		c.saveProgress()
	}
}

// getCurrentRound returns the newest round that the mailbox tier is known to have reached.
func (c *roundClock) getCurrentRound() uint64 {
	return max(c.replyRound, c.IndexRound, c.BroadcastRound)
}

// getFirstLiveRound returns the oldest round whose messages may first be shown in currentRound.
func (c *roundClock) getFirstLiveRound(currentRound uint64) uint64 {
	return currentRound - min(currentRound, c.network.CountRounds(directory.MessageLifetime))
}

func (c *roundClock) isExpired(round uint64) bool {
	return round < c.getFirstLiveRound(c.getCurrentRound())
}

func (c *roundClock) findDay(round uint64) uint64 {
	return round / max(c.network.CountRounds(24*time.Hour), 1)
}

// A message is reportable from the round of its head, but its sender chooses when the recipient learns of it:
// by the last fragment, by a hint, by a request or snapshot that points at earlier records, or by the answer to
// a resend request. A hint counts only within its record's period of at most a day, and each of the others only
// within maxAnnouncementDelay. One hint and one other delay fit the two days by which directory.ReportWindow exceeds
// the 30 days. A sender who adds a probe of a whole period, or a second hint, takes up to two days more.
const maxAnnouncementDelay = 24 * time.Hour

// getFirstTimelyRound returns the oldest round of a head that a record of announcementRound may lead to.
func (c *roundClock) getFirstTimelyRound(announcementRound uint64) uint64 {
	return announcementRound - min(announcementRound, c.network.CountRounds(maxAnnouncementDelay))
}

// getIndexedRound returns the round up to which r's cursors account for every write.
func (c *roundClock) getIndexedRound(r *reader) uint64 {
	if r.isBroadcast() {
		return c.BroadcastRound
	}
	return c.IndexRound
}

// areEarlierPeriodsIndexed is false while a front could be hiding the last record of the previous period.
func (c *roundClock) areEarlierPeriodsIndexed(r *reader, period channel.Period) bool {
	return c.getIndexedRound(r)+1 >= period.FirstRound
}

// getCountedRound returns the round up to which the cursors of r, a broadcast reader, account for every write.
func (c *roundClock) getCountedRound(r *reader) uint64 {
	return max(c.BroadcastRound, r.countRound)
}

func (c *roundClock) getChangeRound(retired *retiredChannel) uint64 {
	return retired.LastRound - c.network.CountRoundsCeil(maxGroupLag)
}

// hasDayEnded reports whether the daily mailboxes have changed since all broadcast channels were last probed.
// Until they are probed again, no record of the new day can be consumed.
func (c *roundClock) hasDayEnded() bool {
	return channel.FindPeriod(c.network, c.IndexRound, true).FirstRound > c.BroadcastRound+1
}

func (c *roundClock) recordReceipt(round uint64) { c.receiptRound = max(c.receiptRound, round) }

func (c *roundClock) recordReply(round uint64) { c.replyRound = max(c.replyRound, round) }

// advanceResumeRound lets the next session skip the indexes up to round.
func (c *roundClock) advanceResumeRound(round uint64) {
	c.ResumeRound = max(c.ResumeRound, round)
	c.saveProgress()
}
