package entry

import (
	"slices"
	"testing"
	"time"
)

func TestBatchesAreFrequentOnlyAroundTheClose(t *testing.T) {
	const ms, roundInterval = time.Millisecond, 500 * time.Millisecond
	for name, test := range map[string]struct {
		first, commitDelay time.Duration
		areReceiptsHeld    bool
		// expectedMs lists how long before the round's last batch each is formed.
		expectedMs []int64
	}{
		"fast commits":     {95 * ms, 20 * ms, false, []int64{80, 60, 40, 20, 10, 0}},
		"an election":      {95 * ms, time.Second, false, []int64{80, 50, 20, 10, 0}},
		"held receipts":    {175 * ms, 20 * ms, true, []int64{100, 20, 10, 0}},
		"late submissions": {495 * ms, time.Second, true, []int64{490, 480, 470}},
	} {
		var actualMs []int64
		for remaining := test.first; len(actualMs) < len(test.expectedMs); remaining -= ms {
			remaining -= selectBatchDelay(remaining, roundInterval, test.commitDelay, test.areReceiptsHeld)
			actualMs = append(actualMs, remaining.Milliseconds())
		}
		if !slices.Equal(actualMs, test.expectedMs) {
			t.Errorf("%s: batches are formed at %v ms, expected %v", name, actualMs, test.expectedMs)
		}
	}
}
