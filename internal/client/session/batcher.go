package session

import (
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
)

// batcher runs one step for all the items that are due in the same tick, on one goroutine for
// every maxBatchSize of them. That fills the lanes of the vector kernels, and saves a timer and a
// wake-up for each session.
type batcher[T any] struct {
	tick    time.Duration
	runStep func([]T)
	workers *parallel.Pool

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

// addItem schedules the step for the start of the tick that holds dueAt.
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
	time.AfterFunc(dueAt-readMonotonic(), func() { b.workers.StartJob(opened.run) })
	return opened
}
