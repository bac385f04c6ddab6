package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
)

// After a restore of the servers, a second one from a newer backup returns rounds that a client has passed as not
// committed. Their authors see no loss. The reader does: the rounds that the second restore loses start inside a gap.

// maxGapCount bounds replyLog.Gaps.
const maxGapCount = 16

// trackGaps takes an index of the member's bucket that follows previousRound.
func (d *rollbackDetector) trackGaps(index session.Index, previousRound uint64) {
	firstIdleRound := index.FirstRound - index.IdleRoundCount
	d.rereadGap(firstIdleRound, previousRound)
	firstIdleRound = min(firstIdleRound, previousRound+1)
	for _, committed := range index.Rounds {
		if committed.Round > firstIdleRound+minLostRoundCount {
			d.recordGap(roundRange{firstIdleRound, committed.Round - 1})
		}
		firstIdleRound = committed.Round + 1
	}
}

func (d *rollbackDetector) recordGap(gap roundRange) {
	log := &d.replyLog
	log.Gaps = appendBounded(log.Gaps, gap, maxGapCount)
	d.db.SaveRecord(log)
}

// rereadGap looks for the records before firstLostRound in the gap that contains it, if that ended before previousRound.
func (d *rollbackDetector) rereadGap(firstLostRound, previousRound uint64) {
	position := slices.IndexFunc(d.replyLog.Gaps, func(gap roundRange) bool {
		return gap.FirstRound < firstLostRound && firstLostRound <= gap.LastRound && gap.LastRound < previousRound
	})
	if position < 0 || d.clock.isExpired(firstLostRound) {
		return
	}
	firstRound, lastRound := max(d.replyLog.Gaps[position].FirstRound, d.clock.getFirstLiveRound(previousRound), 1), firstLostRound-1
	d.replyLog.Gaps[position].FirstRound = firstLostRound
	d.db.SaveRecord(&d.replyLog)
	d.readers.releaseIndexes() // They lack those rounds.
	for _, r := range d.readers.listAll() {
		for round := firstRound; round <= lastRound; round = channel.FindPeriod(d.network, round, true).LastRound + 1 {
			d.rewindCursor(r, channel.FindPeriod(d.network, round, true), firstRound)
		}
		d.readers.probeChannel(r, firstRound, lastRound)
		if r.kind == channelContact { // It has too many mailboxes to probe, so the contact names those that it wrote.
			d.rewindCursor(r, channel.FindPeriod(d.network, lastRound, false), firstRound)
			d.resends.requestHistory(d.conversations.byID[r.ownerID], firstRound, previousRound)
		}
	}
}

func (d *rollbackDetector) rewindCursor(r *reader, period channel.Period, firstRound uint64) {
	d.readers.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.Rewind(firstRound) })
}
