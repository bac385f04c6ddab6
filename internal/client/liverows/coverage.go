package liverows

import (
	"iter"
	"math"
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
	// FurtherCount is the number of later records that a read through the mix returns with the one that it names.
	FurtherCount uint64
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
// must do so, and live reads leave out the rest of its page.
// hintRound is the round of the hint that announced it, or 0 if progress.RecordCount includes it.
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
	var named *row
	var page []*row
	for rowIndex, r := range progress.numberRows(w.queue) {
		if rowIndex == index {
			named = r
		}
		if rowIndex-index <= progress.FurtherCount && r.state == rowQueued {
			page = append(page, r)
		}
	}
	var isClaimed bool
	switch {
	case named == nil: // The segment of the hint's round may still be offered.
		return hintRound <= w.matchedRound && w.matchedRound != 0 || hintRound+graceRounds <= decidedRound
	case named.state == rowFinished:
		return true
	case named.state == rowOpening:
		return false
	case named.firstQueryRound != 0:
		return named.firstQueryRound+graceRounds <= decidedRound
	case progress.FurtherCount > 0:
		isClaimed = t.isPageNeeded(w.queue, len(page), int(progress.FurtherCount)+1, decidedRound)
	default:
		isClaimed = t.countEarlierRows(w.queue, named) >= maxQueueLength
	}
	if !isClaimed && !t.cadence.isMixFaster(named.round, decidedRound) {
		return named.round+MaxRowAge/2 <= decidedRound
	}
	for _, r := range page {
		r.state = rowFinished
	}
	return true
}

// isPageNeeded reports whether the mix should read a page that has rowCount queued rows of owner. It does so if the next query cannot
// take every row, and no other page would be fuller: the rows of one page must be of one mailbox, and those of a query need not.
func (t *Tracker) isPageNeeded(owner *queue, rowCount, pageSize int, decidedRound uint64) bool {
	var queuedCount, maxCount int
	for _, q := range t.queues {
		if q == owner || !q.hasBacklog() {
			count := countQueuedRows(q.rows, math.MaxUint64)
			// A mailbox without a row of a decided round may have no cursor yet, and so no read.
			if queuedCount += count; countQueuedRows(q.rows, decidedRound) > 0 {
				maxCount = max(maxCount, count)
			}
		}
	}
	return queuedCount > maxQueueLength && rowCount >= min(maxCount, pageSize)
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
