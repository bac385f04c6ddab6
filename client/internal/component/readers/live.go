package readers

import (
	"math"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Live reads put records into the same cursors as the mix does, with a signed index and record count. So
// consumeRecords yields each record once and in order, whichever way it came. See docs/live-reads.md.

// Live tells live reads which channels to follow, and the mix which records to leave to them. None of its state is stored.
type Live struct {
	*environment.Environment
	session *session.Session

	Tracker     *liverows.Tracker
	LiveSession *session.Live
	IsEnabled   bool
	// committedRounds has bit i set if a signed index has shown that round clock.Progress.IndexRound - i committed.
	committedRounds uint64
}

// LiveChannel is the sequence of a reader's daily mailboxes, or of its short ones.
type LiveChannel struct {
	network *directory.Network
	Reader  *Reader
	IsDaily bool
}

func (l LiveChannel) FindMailbox(round uint64) liverows.Mailbox {
	period := channel.FindPeriod(l.network, round, l.IsDaily)
	return liverows.Mailbox{Address: l.Reader.BuildMailbox(period).DeriveAddress(), FirstRound: period.FirstRound, LastRound: period.LastRound}
}

func (l *Live) CreateLiveReads(handleRecords func([]liverows.Record)) {
	l.Tracker = liverows.NewTracker(l.Documents)
	l.LiveSession = l.session.NewLive(l.Tracker, handleRecords)
}

// UpdateLiveReads must follow each change of NeedsLiveReads.
func (l *Live) UpdateLiveReads() {
	l.IsEnabled = l.Connection.NeedsLiveReads()
	l.LiveSession.SetEnabled(l.IsEnabled && l.Connection.CancelRun != nil)
}

func (l *Live) IsLive() bool {
	return l.IsEnabled && l.Tracker.IsWorking(l.Clock.IndexRound)
}

func (l *Live) addLiveChannels(r *Reader) {
	l.Tracker.AddChannel(LiveChannel{l.Network, r, true}, r.IsBroadcast())
	if r.Kind == schema.ChannelContact {
		l.Tracker.AddChannel(LiveChannel{l.Network, r, false}, false)
	}
}

func (l *Live) removeLiveChannels(r *Reader) {
	l.Tracker.RemoveChannel(LiveChannel{l.Network, r, true})
	l.Tracker.RemoveChannel(LiveChannel{l.Network, r, false})
}

// RecordCommittedRounds takes an index of the member's bucket, before indexRound advances.
func (l *Live) RecordCommittedRounds(index session.Index, indexRound uint64) {
	lastRound := max(indexRound, index.LastRound)
	l.committedRounds <<= lastRound - indexRound
	l.committedRounds &= math.MaxUint64 << (lastRound + 1 - (index.FirstRound - index.IdleRoundCount)) // A restore revokes earlier commits.
	for _, hints := range index.Rounds[max(len(index.Rounds)-liverows.MaxRowAge, 0):] {
		l.committedRounds |= 1 << (lastRound - hints.Round)
	}
}

// MayHaveCommitted is false for a round that was lost when the servers were restored, whose rows a front could replay.
func (l *Live) MayHaveCommitted(round uint64) bool {
	return round > l.Clock.IndexRound || l.committedRounds>>(l.Clock.IndexRound-round)&1 == 1
}

func (l *Live) DescribeProgress(r *Reader, cursor *channel.Cursor) liverows.Progress {
	period := cursor.Period
	return liverows.Progress{
		Channel:    LiveChannel{l.Network, r, period == channel.FindPeriod(l.Network, period.FirstRound, true)},
		FirstRound: period.FirstRound, LastRound: period.LastRound, NextIndex: cursor.NextIndex, RecordCount: cursor.RecordCount,
		CountRound: cursor.CountRound,
	}
}

// BuildReadFilter returns the argument of Cursor.StartRead that leaves to live reads what they will deliver.
func (l *Live) BuildReadFilter(r *Reader, cursor *channel.Cursor, furtherCount int) func(index, hintRound uint64) bool {
	if !l.IsLive() || r.IsResponses() {
		return nil
	}
	progress := l.DescribeProgress(r, cursor)
	progress.FurtherCount = uint64(furtherCount)
	return func(index, hintRound uint64) bool {
		return l.Tracker.ClaimRecord(progress, index, hintRound, l.Clock.IndexRound)
	}
}
