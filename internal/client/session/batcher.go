package session

import (
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
)

// batcher runs one step for all the submissions that are due in the same tick, on one goroutine for
// every maxBatchSize of them. That fills the lanes of the vector kernels, and saves a timer and a
// wake-up for each session.
type batcher struct {
	tick    time.Duration
	runStep func([]*draft)
	workers *parallel.Pool

	mutex sync.Mutex
	// openBatches holds the batches that have neither started nor filled up, by their due instant.
	openBatches map[instant]*batch
}

type batch struct {
	drafts []*draft
	// run is called when the batch is due. Any other caller starts it early, or waits for it.
	run func()
}

func newBatcher(tick time.Duration, runStep func([]*draft)) *batcher {
	return &batcher{tick: tick, runStep: runStep, workers: parallel.NewPool(), openBatches: map[instant]*batch{}}
}

// addDraft schedules the step for the start of the tick that holds dueAt.
func (b *batcher) addDraft(dueAt instant, added *draft) *batch {
	dueAt = dueAt.Truncate(b.tick)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.openBatches[dueAt]
	if open == nil {
		open = b.openBatch(dueAt)
	}
	if open.drafts = append(open.drafts, added); len(open.drafts) == maxBatchSize {
		delete(b.openBatches, dueAt)
	}
	return open
}

func (b *batcher) openBatch(dueAt instant) *batch {
	opened := new(batch)
	opened.run = sync.OnceFunc(func() {
		b.mutex.Lock()
		if b.openBatches[dueAt] == opened {
			delete(b.openBatches, dueAt)
		}
		b.mutex.Unlock()
		b.runStep(opened.drafts)
	})
	b.openBatches[dueAt] = opened
	time.AfterFunc(dueAt-readMonotonic(), func() { b.workers.StartJob(opened.run) })
	return opened
}
