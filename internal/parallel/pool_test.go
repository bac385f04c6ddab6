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
