package dataflow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOverdueTaskIsCopiedOnlyIfItTrailsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gates, stop := newStragglerGates(t.Context(), 8, time.Second, 10*time.Second)
		defer stop()
		requireCopying := func(delay time.Duration, expected bool) {
			t.Helper()
			time.Sleep(delay)
			if synctest.Wait(); (gates.copying.Err() != nil) != expected {
				t.Fatalf("after %d parts and %v, copying is allowed: %t, expected %t", gates.completedCount.Load(), delay, !expected, expected)
			}
		}
		requireCopying(3*time.Second, false)
		for range 4 {
			gates.completePart()
		}
		requireCopying(499*time.Millisecond, false)
		requireCopying(time.Millisecond, true)
	})
}
