package session

import (
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
)

// maxTimerLateness bounds the lateness of a Go timer in an idle process.
const maxTimerLateness = 2 * time.Millisecond

// batcher runs one step for all the items that are due in the same tick, on one goroutine for
// every maxBatchSize of them. That fills the lanes of the vector kernels, and saves a timer and a
// wake-up for each session.
type batcher[T any] struct {
	tick    time.Duration
	runStep func([]T)
	workers *parallel.Pool
	// isObservable is true if an operator can time the step.
	isObservable bool

	mutex sync.Mutex
	// openBatches holds the batches that have neither started nor filled up, by their due instant.
	openBatches map[instant]*batch[T]
}

type batch[T any] struct {
	items []T
	// run is called when the batch is due. Any other caller starts it early, or waits for it.
	run func()
}

func newBatcher[T any](tick time.Duration, runStep func([]T)) *batcher[T] {
	return &batcher[T]{tick: tick, runStep: runStep, workers: parallel.NewPool(), openBatches: map[instant]*batch[T]{}}
}

// newObservableBatcher is for a step that sends to an operator. Each batch starts at a uniformly random instant of its
// tick, with a precise timer, so that its start does not show what the process did before it (I10).
func newObservableBatcher[T any](tick time.Duration, runStep func([]T)) *batcher[T] {
	b := newBatcher(tick, runStep)
	b.isObservable = true
	return b
}

// addItem schedules the step for the tick that holds dueAt.
func (b *batcher[T]) addItem(dueAt instant, added T) *batch[T] {
	dueAt = dueAt.Truncate(b.tick)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.openBatches[dueAt]
	if open == nil {
		open = b.openBatch(dueAt)
	}
	if open.items = append(open.items, added); len(open.items) == maxBatchSize {
		delete(b.openBatches, dueAt)
	}
	return open
}

func (b *batcher[T]) openBatch(dueAt instant) *batch[T] {
	opened := new(batch[T])
	opened.run = sync.OnceFunc(func() {
		b.mutex.Lock()
		if b.openBatches[dueAt] == opened {
			delete(b.openBatches, dueAt)
		}
		b.mutex.Unlock()
		b.runStep(opened.items)
	})
	b.openBatches[dueAt] = opened
	wakeAt, startAt := dueAt, dueAt
	if b.isObservable {
		wakeAt, startAt = dueAt-maxTimerLateness, dueAt+rand.N(b.tick)
	}
	time.AfterFunc(wakeAt-readMonotonic(), func() {
		sleepUntil(startAt)
		b.workers.StartJob(opened.run)
	})
	return opened
}
