package session

import (
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestResumptionEndsAndResetsTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resumptionDelay = time.Millisecond
		resumed := make(chan struct{})
		retries := backoff{limit: maxBackoff, resumed: resumed}
		time.AfterFunc(resumptionDelay, func() { close(resumed) })
		for _, expected := range [][2]time.Duration{{resumptionDelay, resumptionDelay}, {minBackoff / 2, minBackoff}} {
			startTime := time.Now()
			testutil.RequireNoError(t, retries.waitForRetry(t.Context()))
			if delay := time.Since(startTime); delay < expected[0] || delay > expected[1] {
				t.Errorf("the retry came after %v, expected %v to %v", delay, expected[0], expected[1])
			}
		}
	})
}
