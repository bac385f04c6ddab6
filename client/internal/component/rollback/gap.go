package rollback

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// After a restore of the servers, a second one from a newer backup returns rounds that a client has passed as not
// committed. Their authors see no loss. The reader does: the rounds that the second restore loses start inside a gap.

// maxGapCount bounds schema.ReplyLog.Gaps.
const maxGapCount = 16

// An upload leaves no reply in the schema.ReplyLog, so one within a gap of over minRestoreGap counts as lost. One within a shorter
// gap is only checked, or the entry could abort a few rounds to see whether an upload was cover, which is never repeated.
const minRestoreGap = 30 * time.Second

// TrackGaps takes an index of the member's bucket that follows previousRound.
func (d *Detector) TrackGaps(index session.Index, previousRound uint64) {
	firstIdleRound := index.FirstRound - index.IdleRoundCount
	d.rereadGap(firstIdleRound, previousRound)
	firstIdleRound = min(firstIdleRound, previousRound+1)
	for _, committed := range index.Rounds {
		if committed.Round > firstIdleRound+groupchanges.MinLostRoundCount {
			d.recordGap(schema.RoundRange{FirstRound: firstIdleRound, LastRound: committed.Round - 1})
		}
		if committed.Round > firstIdleRound+d.Network.CountRounds(minRestoreGap) {
			d.uploads.RepeatLostUploads(schema.RoundRange{FirstRound: firstIdleRound, LastRound: committed.Round - 1})
		} else if committed.Round >= firstIdleRound+groupchanges.MinLostRoundCount {
			d.uploads.CheckUploads(schema.RoundRange{FirstRound: firstIdleRound, LastRound: committed.Round - 1})
		}
		firstIdleRound = committed.Round + 1
	}
}

// DropLostResults empties the results whose rounds an index has already shown as lost. No later index would rewind the
// cursors that they advance, and new records reuse those indexes.
func (d *Detector) DropLostResults(outcome session.Outcome) session.Outcome {
	if outcome.Round > d.Clock.IndexRound {
		return outcome
	}
	outcome.Results = slices.Clone(outcome.Results)
	for index, result := range outcome.Results {
		round := result.AsOf
		if outcome.Class == onion.ClassWrite {
			round = outcome.Round
		}
		if slices.ContainsFunc(d.ReplyLog.Gaps, func(gap schema.RoundRange) bool { return gap.FirstRound <= round && round <= gap.LastRound }) {
			outcome.Results[index] = onion.Result{}
		}
	}
	return outcome
}

func (d *Detector) recordGap(gap schema.RoundRange) {
	log := &d.ReplyLog
	log.Gaps = schema.AppendBounded(log.Gaps, gap, maxGapCount)
	d.DB.SaveRecord(log)
}

// rereadGap looks for the records before firstLostRound in the gap that contains it, if that ended before previousRound.
func (d *Detector) rereadGap(firstLostRound, previousRound uint64) {
	position := slices.IndexFunc(d.ReplyLog.Gaps, func(gap schema.RoundRange) bool {
		return gap.FirstRound < firstLostRound && firstLostRound <= gap.LastRound && gap.LastRound < previousRound
	})
	if position < 0 || d.Clock.IsExpired(firstLostRound) {
		return
	}
	firstRound, lastRound := max(d.ReplyLog.Gaps[position].FirstRound, d.Clock.GetFirstLiveRound(previousRound), 1), firstLostRound-1
	d.ReplyLog.Gaps[position].FirstRound = firstLostRound
	d.DB.SaveRecord(&d.ReplyLog)
	d.readers.ReleaseIndexes() // They lack those rounds.
	for _, r := range d.readers.ListAll() {
		for round := firstRound; round <= lastRound; round = channel.FindPeriod(d.Network, round, true).LastRound + 1 {
			d.rewindCursor(r, channel.FindPeriod(d.Network, round, true), firstRound)
		}
		d.readers.ProbeChannel(r, firstRound, lastRound)
		if r.Kind == schema.ChannelContact { // It has too many mailboxes to probe, so the contact names those that it wrote.
			d.rewindCursor(r, channel.FindPeriod(d.Network, lastRound, false), firstRound)
			d.resends.RequestHistory(d.conversations.ByID[r.OwnerID], firstRound, previousRound)
		}
	}
}

func (d *Detector) rewindCursor(r *readers.Reader, period channel.Period, firstRound uint64) {
	d.readers.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.Rewind(firstRound) })
}
