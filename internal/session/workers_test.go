package session

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestBlockedJobsDelayNoOtherJob(t *testing.T) {
	const jobCount = 200
	pool, started := newWorkerPool(), make(chan bool, jobCount)
	for range 2 { // The second pass reuses workers.
		released := make(chan bool)
		for range jobCount {
			pool.startJob(func() { started <- true; <-released })
		}
		for range jobCount {
			testutil.ReceiveValue(t, started)
		}
		close(released)
	}
}
