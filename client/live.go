package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Live reads put records into the same cursors as the mix does, with a signed index and record count. So
// consumeRecords yields each record once and in order, whichever way it came. See docs/live-reads.md.

// livePauseRounds is how long a paused reader's rows get no slot after one of them was refused.
const livePauseRounds = 16

// liveReads is the client's state of live reads. None of it is stored.
type liveReads struct {
	tracker   *liverows.Tracker
	link      *session.Live
	isEnabled bool
	// committedRounds has bit i set if a signed index has shown that round progressRecord.IndexRound - i committed.
	committedRounds uint64
}

// liveChannel is the sequence of a reader's daily mailboxes, or of its short ones.
type liveChannel struct {
	network *directory.Network
	reader  *reader
	isDaily bool
}

func (l liveChannel) FindMailbox(round uint64) liverows.Mailbox {
	period := channel.FindPeriod(l.network, round, l.isDaily)
	return liverows.Mailbox{Address: l.reader.buildMailbox(period).DeriveAddress(), FirstRound: period.FirstRound, LastRound: period.LastRound}
}

func (c *Client) createLiveReads() {
	c.live.tracker = liverows.NewTracker(c.session.Store())
	c.live.link = c.session.NewLive(c.live.tracker, c.handleLiveRecords)
}

// needsLiveReads must depend only on what the entry sees anyway (I10).
func (c *Client) needsLiveReads() bool {
	return c.sessionStatus.State == session.StateOnline && !c.isBackground && c.profile.DataUsage != DataLow
}

// updateLiveReads must follow each change of needsLiveReads.
func (c *Client) updateLiveReads() {
	c.live.isEnabled = c.needsLiveReads()
	c.live.link.SetEnabled(c.live.isEnabled && c.cancelRun != nil)
}

func (c *Client) isLive() bool {
	return c.live.isEnabled && c.live.tracker.IsHealthy(c.progress.IndexRound)
}

func (c *Client) addLiveChannels(r *reader) {
	if c.live.tracker.AddChannel(liveChannel{c.network, r, true}, r.isBroadcast()); r.kind == channelContact {
		c.live.tracker.AddChannel(liveChannel{c.network, r, false}, false)
	}
}

func (c *Client) removeLiveChannels(r *reader) {
	c.live.tracker.RemoveChannel(liveChannel{c.network, r, true})
	c.live.tracker.RemoveChannel(liveChannel{c.network, r, false})
}

// recordCommittedRounds takes an index of the member's bucket, before indexRound advances.
func (l *liveReads) recordCommittedRounds(index session.Index, indexRound uint64) {
	lastRound := max(indexRound, index.LastRound)
	l.committedRounds <<= lastRound - indexRound
	for _, hints := range index.Rounds[max(len(index.Rounds)-liverows.MaxRowAge, 0):] {
		l.committedRounds |= 1 << (lastRound - hints.Round)
	}
}

// mayHaveCommitted is false for a round that was lost when the servers were restored, whose rows a front could replay.
func (c *Client) mayHaveCommitted(round uint64) bool {
	return round > c.progress.IndexRound || c.live.committedRounds>>(c.progress.IndexRound-round)&1 == 1
}

// handleLiveRecords ignores the transaction's error, which stops the client.
func (c *Client) handleLiveRecords(records []liverows.Record) {
	_ = c.runTransaction(func() error {
		if !c.live.isEnabled {
			return nil
		}
		var readers []*reader
		for index := range records {
			if r := c.addLiveRecord(&records[index]); r != nil && !slices.Contains(readers, r) {
				readers = append(readers, r)
			}
		}
		for _, r := range readers {
			c.consumeChannel(r)
		}
		return nil
	})
}

// addLiveRecord returns the reader whose cursor took the record, or nil.
func (c *Client) addLiveRecord(record *liverows.Record) *reader {
	source, round := record.Channel.(liveChannel), record.Record.Round
	r := source.reader
	if !slices.Contains(c.readers.selectIndex(r.isBroadcast()).list, r) || !c.mayHaveCommitted(round) {
		return nil
	}
	if c.isPaused(r) {
		c.live.tracker.PauseChannel(source, round+livePauseRounds)
		return nil
	}
	if c.findReaderBlockEnd(r, round) != 0 {
		return nil
	}
	if c.trace.LiveRow != nil {
		c.trace.LiveRow(round, record.OfferTime, record.AnswerTime)
	}
	c.recordReplyRound(round)
	period := channel.FindPeriod(c.network, round, source.isDaily)
	if c.areEarlierPeriodsIndexed(r, period) {
		r.countRound = max(r.countRound, round)
	}
	c.updateCursor(r, period, func(cursor *channel.Cursor) {
		cursor.AddLiveRecord(record.Record, record.RecordCount, c.getIndexedRound(r))
	})
	return r
}

// getIndexedRound returns the round up to which r's cursors account for every write.
func (c *Client) getIndexedRound(r *reader) uint64 {
	if r.isBroadcast() {
		return c.progress.BroadcastRound
	}
	return c.progress.IndexRound
}

// areEarlierPeriodsIndexed is false while a front could be hiding the last record of the previous period.
func (c *Client) areEarlierPeriodsIndexed(r *reader, period channel.Period) bool {
	return c.getIndexedRound(r)+1 >= period.FirstRound
}

// awaitsIndex reports whether the next record of cursor must wait for an index. The indexes of earlier
// rounds show a restore of the servers, and the earlier records in r's other mailboxes. The index of its
// own round shows that the client holds the round's directory, which a live record's signature shows too.
func (c *Client) awaitsIndex(r *reader, cursor *channel.Cursor) bool {
	round := cursor.PeekRecord().Round
	if cursor.IsNextRecordLive() {
		round--
	}
	return round > c.progress.IndexRound || !c.areEarlierPeriodsIndexed(r, cursor.Period)
}

func (c *Client) describeProgress(r *reader, cursor *channel.Cursor) liverows.Progress {
	period := cursor.Period
	return liverows.Progress{
		Channel:    liveChannel{c.network, r, period == channel.FindPeriod(c.network, period.FirstRound, true)},
		FirstRound: period.FirstRound, LastRound: period.LastRound, NextIndex: cursor.NextIndex, RecordCount: cursor.RecordCount, CountRound: cursor.CountRound,
	}
}

// buildReadFilter returns the argument of Cursor.StartRead that leaves to live reads what they will deliver.
func (c *Client) buildReadFilter(r *reader, cursor *channel.Cursor) func(index, hintRound uint64) bool {
	if !c.isLive() {
		return nil
	}
	progress := c.describeProgress(r, cursor)
	return func(index, hintRound uint64) bool {
		return c.live.tracker.ClaimRecord(progress, index, hintRound, c.progress.IndexRound)
	}
}
