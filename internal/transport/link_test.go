package transport

import (
	"testing"
	"time"
)

func TestSuspicionFollowsSilenceAndAdapts(t *testing.T) {
	start := time.Now()
	after := func(milliseconds time.Duration) time.Time { return start.Add(milliseconds * time.Millisecond) }
	detector := &link{isProbing: true, probeStart: start}
	expectSuspicion := func(milliseconds time.Duration, expected bool) {
		t.Helper()
		if detector.isSuspectedAt(after(milliseconds)) != expected {
			t.Errorf("at %d ms, expected suspicion to be %t", milliseconds, expected)
		}
	}
	expectSuspicion(150, false)
	expectSuspicion(250, true)

	// Bulk data delays the probe's answer.
	for milliseconds := time.Duration(10); milliseconds <= 1000; milliseconds += 10 {
		detector.recordRead(after(milliseconds))
	}
	expectSuspicion(1100, false)
	expectSuspicion(1300, true)

	// That suspicion was false, so the same silence no longer raises one, for a while.
	detector.recordRead(after(1300))
	expectSuspicion(1600, false)
	expectSuspicion(2300, true)
	detector.probeStart = after(300_000)
	expectSuspicion(300_250, true)
}
