package entry

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// admissionQueue holds the submissions that a replica has read and not yet answered with a receipt or a refusal.
type admissionQueue struct {
	// ready never blocks a sender, because each submission in it holds at least one of slots.
	ready chan *submission
	slots *semaphore.Weighted

	mutex sync.Mutex
	// early holds, by round, the submissions that enter ready when it opens.
	early map[uint64][]*submission
}

func newAdmissionQueue(maxSlotCount int) *admissionQueue {
	return &admissionQueue{ready: make(chan *submission, maxSlotCount), slots: semaphore.NewWeighted(int64(maxSlotCount)), early: map[uint64][]*submission{}}
}

// holdEarly reports whether sub is the first of its round. If so, the caller must call releaseEarly until the round is due.
func (q *admissionQueue) holdEarly(sub *submission) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	held, isWaiting := q.early[sub.Round]
	q.early[sub.Round] = append(held, sub)
	return !isWaiting
}

// releaseEarly makes the held submissions of round ready if it isDue. Otherwise it releases those of closed
// connections, or one member could take all slots by reconnecting.
func (q *admissionQueue) releaseEarly(round uint64, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.early[round] = slices.DeleteFunc(q.early[round], func(sub *submission) bool {
		isReleased := isDue || !sub.conn.isOpen()
		if isReleased {
			sub.heldDuration = time.Since(sub.received)
			q.ready <- sub
		}
		return isReleased
	})
	if isDue {
		delete(q.early, round)
	}
}

// takeBatches waits for a ready submission, and returns up to about maxBatchSlots of them by round. It returns none once ctx ends.
func (q *admissionQueue) takeBatches(ctx context.Context) (batches map[uint64][]*submission, slotCount int) {
	batches = map[uint64][]*submission{}
	for slotCount == 0 || slotCount < maxBatchSlots && len(q.ready) > 0 {
		select {
		case sub := <-q.ready:
			batches[sub.Round], slotCount = append(batches[sub.Round], sub), slotCount+sub.SlotCount
		case <-ctx.Done():
			return nil, 0
		}
	}
	return batches, slotCount
}
