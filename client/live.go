package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Live reads put records into the same cursors as the mix does, with a signed index and record count. So
// consumeRecords yields each record once and in order, whichever way it came. See docs/live-reads.md.

// liveReads tells live reads which channels to follow, and the mix which records to leave to them. None of its state is stored.
type liveReads struct {
	*environment
	session    *session.Session
	connection *connectionState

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

func (l *liveReads) createLiveReads(handleRecords func([]liverows.Record)) {
	l.tracker = liverows.NewTracker(l.documents)
	l.link = l.session.NewLive(l.tracker, handleRecords)
}

// updateLiveReads must follow each change of needsLiveReads.
func (l *liveReads) updateLiveReads() {
	l.isEnabled = l.connection.needsLiveReads()
	l.link.SetEnabled(l.isEnabled && l.connection.cancelRun != nil)
}

func (l *liveReads) isLive() bool {
	return l.isEnabled && l.tracker.IsWorking(l.clock.IndexRound)
}

func (l *liveReads) addLiveChannels(r *reader) {
	if l.tracker.AddChannel(liveChannel{l.network, r, true}, r.isBroadcast()); r.kind == channelContact {
		l.tracker.AddChannel(liveChannel{l.network, r, false}, false)
	}
}

func (l *liveReads) removeLiveChannels(r *reader) {
	l.tracker.RemoveChannel(liveChannel{l.network, r, true})
	l.tracker.RemoveChannel(liveChannel{l.network, r, false})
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
func (l *liveReads) mayHaveCommitted(round uint64) bool {
	return round > l.clock.IndexRound || l.committedRounds>>(l.clock.IndexRound-round)&1 == 1
}

func (l *liveReads) describeProgress(r *reader, cursor *channel.Cursor) liverows.Progress {
	period := cursor.Period
	return liverows.Progress{
		Channel:    liveChannel{l.network, r, period == channel.FindPeriod(l.network, period.FirstRound, true)},
		FirstRound: period.FirstRound, LastRound: period.LastRound, NextIndex: cursor.NextIndex, RecordCount: cursor.RecordCount, CountRound: cursor.CountRound,
	}
}

// buildReadFilter returns the argument of Cursor.StartRead that leaves to live reads what they will deliver.
func (l *liveReads) buildReadFilter(r *reader, cursor *channel.Cursor) func(index, hintRound uint64) bool {
	if !l.isLive() {
		return nil
	}
	progress := l.describeProgress(r, cursor)
	return func(index, hintRound uint64) bool {
		return l.tracker.ClaimRecord(progress, index, hintRound, l.clock.IndexRound)
	}
}
