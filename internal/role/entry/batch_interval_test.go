package entry

import (
	"testing"
	"time"
)

func TestSlowCommitsLengthenBatchesOnlyBeforeTheClose(t *testing.T) {
	const ms, roundInterval = time.Millisecond, 500 * time.Millisecond
	for name, test := range map[string]struct{ untilLastBatch, commitDelay, expected time.Duration }{
		"fast commits":     {150 * ms, 20 * ms, 10 * ms},
		"slow commits":     {150 * ms, 35 * ms, 20 * ms},
		"an election":      {150 * ms, time.Second, 30 * ms},
		"the last batches": {25 * ms, time.Second, 10 * ms},
		"late submissions": {490 * ms, time.Second, 10 * ms},
	} {
		if actual := selectBatchInterval(test.untilLastBatch, roundInterval, test.commitDelay); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}
