package liverows

import (
	"iter"
	"slices"
)

// The mix reads records by index, and a row shows its index only once it is open. So rows are numbered from a
// signed record count, as if every record had a row. A wrong number costs a redundant or a later mix read.

// Progress is a reader's position in the channel's mailbox of the rounds from FirstRound to LastRound.
type Progress struct {
	Channel               Channel
	FirstRound, LastRound uint64
	// NextIndex is the index of the first record that has not been consumed.
	NextIndex uint64
	// RecordCount is the size of the mailbox after CountRound.
	RecordCount, CountRound uint64
}

// numberRows yields the mailbox's rows with their estimated indexes, ascending.
func (p *Progress) numberRows(q *queue) iter.Seq2[uint64, *row] {
	return func(yield func(uint64, *row) bool) {
		if q == nil {
			return
		}
		countRowsBefore := func(round uint64) int {
			count, _ := slices.BinarySearchFunc(q.rows, round, func(r *row, round uint64) int { return int(int64(r.round - round)) })
			return count
		}
		counted := countRowsBefore(max(p.CountRound+1, p.FirstRound))
		start := counted - int(min(uint64(counted-countRowsBefore(p.FirstRound)), p.RecordCount))
		for offset, r := range q.rows[start:] {
			if r.round > p.LastRound || !yield(p.RecordCount-uint64(counted-start)+uint64(offset), r) {
				return
			}
		}
	}
}

// DismissRows gives no more slots to the rows whose records have been consumed.
func (t *Tracker) DismissRows(progress Progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w := t.findWatch(progress.Channel); w != nil {
		for index, r := range progress.numberRows(w.queue) {
			if index < progress.NextIndex && r.round <= progress.CountRound {
				r.state, r.answer = rowFinished, nil
			}
		}
	}
}

// ClaimRecord reports whether the mix should read the record with the given index, in which case the caller
// must do so. hintRound is the round of the hint that announced it, or 0 if progress.RecordCount includes it.
// decidedRound is the newest round that a signed index covers.
//
// The mix reads a record that has no row, one whose queries have failed for graceRounds, the excess of a backlog,
// and one that would wait for a front that sheds load.
func (t *Tracker) ClaimRecord(progress Progress, index, hintRound, decidedRound uint64) bool {
	if !t.IsHealthy(decidedRound) {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := t.findWatch(progress.Channel)
	if w == nil {
		return true
	}
	for rowIndex, r := range progress.numberRows(w.queue) {
		switch {
		case rowIndex != index:
		case r.state == rowFinished:
			return true
		case r.state == rowOpening:
			return false
		case r.firstQueryRound != 0:
			return r.firstQueryRound+graceRounds <= decidedRound
		case t.countEarlierRows(w.queue, r) >= maxQueueLength || t.cadence.isMixFaster(r.round, decidedRound):
			r.state = rowFinished
			return true
		default:
			return r.round+MaxRowAge/2 <= decidedRound
		}
	}
	// The segment of the hint's round may still be offered.
	return hintRound <= w.matchedRound && w.matchedRound != 0 || hintRound+graceRounds <= decidedRound
}

// countEarlierRows estimates how many queued rows get a slot before target.
func (t *Tracker) countEarlierRows(owner *queue, target *row) int {
	count := countQueuedRows(owner.rows[:slices.Index(owner.rows, target)], target.round)
	for _, q := range t.queues {
		if q != owner && !q.hasBacklog() {
			count += countQueuedRows(q.rows, target.round)
		}
	}
	return count
}
