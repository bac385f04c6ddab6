package parallel

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestBlockedJobsDelayNoOtherJob(t *testing.T) {
	const jobCount = 200
	pool, started := NewPool(), make(chan bool, jobCount)
	for range 2 { // The second pass reuses workers.
		released := make(chan bool)
		for range jobCount {
			pool.StartJob(func() { started <- true; <-released })
		}
		for range jobCount {
			testutil.ReceiveValue(t, started)
		}
		close(released)
	}
}

func TestWaitUntilStartedEmptiesTheQueueWhileJobsBlock(t *testing.T) {
	pool := NewPool()
	for range 2000 {
		pool.StartJob(func() { <-t.Context().Done() })
	}
	pool.WaitUntilStarted()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.queue) > 0 {
		t.Errorf("%d jobs are queued, expected none", len(pool.queue))
	}
}
