package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/liverows"
)

// livePauseRounds is how long a paused reader's rows get no slot after one of them was refused.
const livePauseRounds = 16

// liveReceiver puts the records of live reads into the cursors.
type liveReceiver struct {
	*environment
	live       *liveReads
	readers    *readerTable
	readPolicy *readPolicy
	consumer   *recordConsumer
	rollback   *rollbackDetector
}

// handleLiveRecords ignores the transaction's error, which stops the client.
func (l *liveReceiver) handleLiveRecords(records []liverows.Record) {
	_ = l.db.Run(func() error {
		if !l.live.isEnabled {
			return nil
		}
		var readers []*reader
		for index := range records {
			if r := l.addLiveRecord(&records[index]); r != nil && !slices.Contains(readers, r) {
				readers = append(readers, r)
			}
		}
		for _, r := range readers {
			l.consumer.consumeChannel(r)
		}
		l.consumer.processBufferedRecords()
		return nil
	})
}

// addLiveRecord returns the reader whose cursor took the record, or nil.
func (l *liveReceiver) addLiveRecord(record *liverows.Record) *reader {
	source, round := record.Channel.(liveChannel), record.Record.Round
	r := source.reader
	if !slices.Contains(l.readers.selectIndex(r.isBroadcast()).list, r) || !l.live.mayHaveCommitted(round) {
		return nil
	}
	if l.readPolicy.isPaused(r) {
		l.live.tracker.PauseChannel(source, round+livePauseRounds)
		return nil
	}
	if l.readPolicy.findReaderBlockEnd(r, round) != 0 {
		return nil
	}
	l.events.traceLiveRow(round, record.OfferTime, record.AnswerTime)
	l.rollback.recordReplyRound(round)
	period := channel.FindPeriod(l.network, round, source.isDaily)
	if l.clock.areEarlierPeriodsIndexed(r, period) {
		r.countRound = max(r.countRound, round)
	}
	l.readers.updateCursor(r, period, func(cursor *channel.Cursor) {
		cursor.AddLiveRecord(record.Record, record.RecordCount, l.clock.getIndexedRound(r))
	})
	return r
}
