package receive

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/internal/client/liverows"
)

// livePauseRounds is how long a paused reader's rows get no slot after one of them was refused.
const livePauseRounds = 16

// LiveReceiver puts the records of live reads into the cursors.
type LiveReceiver struct {
	*environment.Environment
	live       *readers.Live
	readers    *readers.Table
	readPolicy *readpolicy.Policy
	consumer   *RecordConsumer
	rollback   *rollback.Detector
}

// HandleLiveRecords ignores the transaction's error, which stops the client.
func (l *LiveReceiver) HandleLiveRecords(records []liverows.Record) {
	_ = l.DB.Run(func() error {
		if !l.live.IsEnabled {
			return nil
		}
		var readers []*readers.Reader
		for index := range records {
			if r := l.addLiveRecord(&records[index]); r != nil && !slices.Contains(readers, r) {
				readers = append(readers, r)
			}
		}
		for _, r := range readers {
			l.consumer.ConsumeChannel(r)
		}
		l.consumer.ProcessBufferedRecords()
		return nil
	})
}

// addLiveRecord returns the reader whose cursor took the record, or nil.
func (l *LiveReceiver) addLiveRecord(record *liverows.Record) *readers.Reader {
	source, round := record.Channel.(readers.LiveChannel), record.Record.Round
	r := source.Reader
	if !slices.Contains(l.readers.SelectIndex(r.IsBroadcast()).List, r) || !l.live.MayHaveCommitted(round) {
		return nil
	}
	if l.readPolicy.IsPaused(r) {
		l.live.Tracker.PauseChannel(source, round+livePauseRounds)
		return nil
	}
	if l.readPolicy.FindReaderBlockEnd(r, round) != 0 {
		return nil
	}
	l.Events.TraceLiveRow(round, record.OfferTime, record.AnswerTime)
	l.rollback.RecordReplyRound(round)
	period := channel.FindPeriod(l.Network, round, source.IsDaily)
	if readers.AreEarlierPeriodsIndexed(&l.Clock, r, period) {
		r.CountRound = max(r.CountRound, round)
	}
	l.readers.UpdateCursor(r, period, func(cursor *channel.Cursor) {
		cursor.AddLiveRecord(record.Record, record.RecordCount, readers.GetIndexedRound(&l.Clock, r))
	})
	return r
}
