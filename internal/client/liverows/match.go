package liverows

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/live"
)

// The methods in this file run under Tracker.mutex.

// matchTable adds the rows of the table's new segments to the queues, and drops the rows that have left the table.
func (t *Tracker) matchTable(table *Table) {
	for index := range t.watches {
		w := &t.watches[index]
		window, _, limits := table.selectWindow(w.isBroadcast)
		segments := window.segments
		if w.matchedRound != 0 {
			segments = segments[len(segments)-window.newCount:]
		}
		for position := range segments {
			s := &segments[position]
			if w.matchedRound = max(w.matchedRound, s.round); s.round >= w.resumeRound && s.round+MaxRowAge > table.round {
				t.matchSegment(w, s, limits, table.offerTime)
			}
		}
		if w.queue != nil {
			t.dropRows(w, window, table)
		}
	}
	table.isMatched = true
}

// matchSegment searches one block of ordinals after another, until a block has no row. A segment at its
// limit has lost arbitrary rows, so there it searches all ordinals.
func (t *Tracker) matchSegment(w *watch, s *segment, limits live.Limits, offerTime time.Time) {
	if s.round < w.firstRound || s.round > w.lastRound {
		mailbox := w.channel.FindMailbox(s.round)
		w.hintKey, w.firstRound, w.lastRound = live.DeriveHintKey(mailbox.Address), mailbox.FirstRound, mailbox.LastRound
	}
	var block [live.OrdinalsPerBlock * live.HintSize]byte
	for blockIndex, hasMore := 0, true; hasMore && blockIndex < live.MaxAddressRowCount/live.OrdinalsPerBlock; blockIndex++ {
		w.hintKey.FillHints(block[:], s.round, blockIndex)
		hasMore = s.countRows() == limits.SegmentRowCount
		for offset := range live.OrdinalsPerBlock {
			hint := binary.BigEndian.Uint32(block[offset*live.HintSize:])
			if _, isFound := s.findHint(hint); isFound {
				hasMore = true
				t.addRow(w, &row{round: s.round, directorySerial: s.directorySerial, ordinal: blockIndex*live.OrdinalsPerBlock + offset, hint: hint, offerTime: offerTime})
			}
		}
	}
}

// addRow keeps the state of a row that an earlier connection offered too.
func (t *Tracker) addRow(w *watch, added *row) {
	if w.queue == nil {
		w.queue = &queue{channel: w.channel, isBroadcast: w.isBroadcast}
		t.queues = append(t.queues, w.queue)
	}
	position, isFound := slices.BinarySearchFunc(w.queue.rows, added, func(a, b *row) int {
		return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.ordinal, b.ordinal))
	})
	if !isFound {
		w.queue.rows = slices.Insert(w.queue.rows, position, added)
	}
}

// dropRows also queues the rows again whose answer is overdue, or was due on an earlier connection.
func (t *Tracker) dropRows(w *watch, window *window, table *Table) {
	segments, round := window.segments, table.round
	w.queue.rows = slices.DeleteFunc(w.queue.rows, func(r *row) bool {
		if r.state == rowQueried && (!table.isMatched || r.lastQueryRound+answerTimeoutRounds <= round) {
			r.state = rowQueued
		}
		if decided := t.findOutcome(r.round); decided != nil && !decided.isCommitted || r.round+MaxRowAge <= round {
			return true
		}
		for len(segments) > 0 && segments[0].round < r.round {
			segments = segments[1:]
		}
		isInWindow := len(segments) > 0 && segments[0].round == r.round
		return !isInWindow && (r.state == rowQueued || r.state == rowFinished)
	})
	if emptied := w.queue; len(emptied.rows) == 0 {
		w.queue, t.queues = nil, slices.DeleteFunc(t.queues, func(q *queue) bool { return q == emptied })
	}
}
