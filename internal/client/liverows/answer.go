package liverows

import (
	"bytes"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// answer is one slot's part of a LiveAnswer.
type answer struct {
	query  live.Query
	slot   int
	masked []byte
	time   time.Time
}

// A Record is a row with a valid signature.
type Record struct {
	Channel Channel
	live.Row
	// OfferTime and AnswerTime are when the row was first offered, and when its valid answer arrived.
	OfferTime, AnswerTime time.Time
}

// AddOutcomes takes the keys of committed rounds. It reports whether the caller must call OpenRows.
func (t *Tracker) AddOutcomes(outcomes []*hushpb.LiveOutcome) (needsOpening bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, added := range outcomes {
		held := &t.outcomes[added.Round%MaxRowAge]
		*held = outcome{round: added.Round, isCommitted: len(added.RoundKey) == len(held.key)}
		copy(held.key[:], added.RoundKey)
		t.outcomeRound.Store(max(t.outcomeRound.Load(), added.Round))
	}
	return t.startOpening()
}

// AddAnswer copies what it needs of the answer to the query for selection. It reports whether the caller must call OpenRows.
func (t *Tracker) AddAnswer(selection *Selection, query live.Query, received *hushpb.LiveAnswer, now time.Time) (needsOpening bool) {
	rowSize := live.GetRowSize(t.store.Network.OnionLayout)
	isComplete := len(received.Rows) == live.SlotCount*rowSize
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isComplete && received.Round > t.answeredRound.Load() {
		t.answeredRound.Store(received.Round)
	}
	for slot, r := range selection.rows {
		switch {
		case r == nil || r.state > rowQueried:
		case isComplete:
			r.state, r.answer = rowAnswered, &answer{query, slot, bytes.Clone(received.Rows[slot*rowSize:][:rowSize]), now}
		case r.lastQueryRound == received.Round:
			r.state = rowQueued
		}
	}
	return t.startOpening()
}

func (t *Tracker) startOpening() bool {
	if t.isOpening {
		return false
	}
	t.visitOpenableRows(func(*queue, *row, *outcome) { t.isOpening = true })
	return t.isOpening
}

func (t *Tracker) visitOpenableRows(visit func(*queue, *row, *outcome)) {
	for _, q := range t.queues {
		for _, r := range q.rows {
			if r.state != rowAnswered {
				continue
			}
			if decided := t.findOutcome(r.round); decided != nil && decided.isCommitted {
				visit(q, r, decided)
			}
		}
	}
}

// opening is the work of opening one row. It runs without Tracker.mutex.
type opening struct {
	row     *row
	channel Channel
	answer  *answer
	key     live.RoundKey
	isValid bool
}

// OpenRows verifies the rows that have their answer and their key, until none remains, and passes the valid
// ones to handleRecords, which may block and may call the Tracker. An invalid row is queued again.
func (t *Tracker) OpenRows(handleRecords func([]Record)) {
	for openings := t.exchangeOpenings(nil); len(openings) > 0; openings = t.exchangeOpenings(openings) {
		var records []Record
		for index := range openings {
			o := &openings[index]
			keys := t.store.FindDirectory(o.row.directorySerial)
			if keys == nil {
				continue
			}
			o.answer.query.UnmaskRow(o.answer.slot, o.answer.masked)
			round := live.RoundContext{Network: t.store.Network, Round: o.row.round, Key: o.key, DirectoryDigest: keys.Digest}
			var opened live.Row
			if opened, o.isValid = round.OpenRow(o.channel.FindMailbox(o.row.round).Address, o.row.ordinal, o.answer.masked); o.isValid {
				records = append(records, Record{o.channel, opened, o.row.offerTime, o.answer.time})
			}
		}
		if len(records) > 0 {
			handleRecords(records)
		}
	}
}

// exchangeOpenings finishes a row only after its record was handled, so Coverage never misses it in between.
func (t *Tracker) exchangeOpenings(finished []opening) (started []opening) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, o := range finished {
		if o.isValid {
			o.row.state = rowFinished
		} else if o.row.state == rowOpening {
			o.row.state = rowQueued
		}
	}
	t.visitOpenableRows(func(q *queue, r *row, decided *outcome) {
		started = append(started, opening{row: r, channel: q.channel, answer: r.answer, key: decided.key})
		r.state, r.answer = rowOpening, nil
	})
	t.isOpening = len(started) > 0
	return started
}
