package health

import (
	"testing"
	"time"
)

func TestSuspicionFollowsSilenceAndAdapts(t *testing.T) {
	start := time.Now()
	after := func(milliseconds time.Duration) time.Time { return start.Add(milliseconds * time.Millisecond) }
	detector := &Detector{isProbing: true, probeStart: start}
	expectSuspicion := func(milliseconds time.Duration, expected bool) {
		t.Helper()
		if detector.IsSuspected(after(milliseconds)) != expected {
			t.Errorf("at %d ms, expected suspicion to be %t", milliseconds, expected)
		}
	}
	expectSuspicion(150, false)
	expectSuspicion(250, true)

	// Bulk data delays the probe's answer.
	for milliseconds := time.Duration(10); milliseconds <= 1000; milliseconds += 10 {
		detector.RecordRead(after(milliseconds))
	}
	expectSuspicion(1100, false)
	expectSuspicion(1300, true)

	// That suspicion was false, so the same silence no longer raises one, for a while.
	detector.RecordRead(after(1300))
	expectSuspicion(1600, false)
	expectSuspicion(2300, true)
	detector.probeStart = after(300_000)
	expectSuspicion(300_250, true)
}

func TestOnlyRepeatedSilencesMaximizeTheSuspicionTimeout(t *testing.T) {
	const silence = 900 * time.Millisecond
	now := time.Now()
	detector := &Detector{isProbing: true, probeStart: now, lastRead: now}
	for _, expectedMs := range []time.Duration{400, 600, 800, 1000, 1000} {
		now = now.Add(silence)
		detector.RecordRead(now)
		if deadline := now.Add(expectedMs * time.Millisecond); detector.IsSuspected(deadline.Add(-1)) || !detector.IsSuspected(deadline) {
			t.Errorf("expected a suspicion timeout of %d ms", expectedMs)
		}
		if detector.WasUnavailable(now) {
			t.Errorf("a silence of %v deprioritized the node", silence)
		}
	}
}

func TestDistanceAndOverloadLengthenTheSuspicionTimeout(t *testing.T) {
	start := time.Now()
	detector := &Detector{isProbing: true, probeStart: start, minRoundTrip: 150 * time.Millisecond, overloadMargin: time.Second}
	if deadline := start.Add(MinSuspicionTimeout + 1150*time.Millisecond); detector.IsSuspected(deadline.Add(-1)) || !detector.IsSuspected(deadline) {
		t.Error("expected the timeout to include minRoundTrip and overloadMargin")
	}
}

func TestShortSilenceConfirmsAnotherCallersSuspicion(t *testing.T) {
	start := time.Now()
	detector := &Detector{isProbing: true, probeStart: start}
	detector.RecordSuspicionReport(start)
	if deadline := start.Add(ProbeInterval); detector.IsSuspected(deadline.Add(-1)) || !detector.IsUnresponsive(deadline) {
		t.Errorf("expected the node to be unresponsive after %v, and not suspected before", ProbeInterval)
	}
	readTime := start.Add(time.Millisecond)
	if detector.RecordRead(readTime); detector.IsSuspected(readTime.Add(MinSuspicionTimeout - 1)) {
		t.Error("the report has shortened the timeout after a later read")
	}
}

func TestNodeWasUnavailableAfterAnOutage(t *testing.T) {
	detector := &Detector{isProbing: true, probeStart: time.Now()}
	resumed := detector.probeStart.Add(MaxSuspicionTimeout)
	detector.RecordRead(resumed)
	if !detector.WasUnavailable(resumed.Add(warmupDuration-1)) || detector.WasUnavailable(resumed.Add(warmupDuration)) {
		t.Error("expected the node to be deprioritized for exactly warmupDuration")
	}
}

func TestBackgroundProbeNeedsAMissedRound(t *testing.T) {
	const maxSilence = 600 * time.Millisecond
	start := time.Now()
	detector := &Detector{probeStart: start, watchEnd: start.Add(6 * time.Second)}
	expectProbe := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if detector.IsBackgroundProbeDue(start.Add(elapsed), maxSilence) != expected {
			t.Errorf("at %v, expected IsBackgroundProbeDue to be %t", elapsed, expected)
		}
	}
	for elapsed := time.Duration(0); elapsed <= 4*time.Second; elapsed += 500 * time.Millisecond {
		expectProbe(elapsed, false)
		detector.RecordRead(start.Add(elapsed))
	}
	expectProbe(4*time.Second+maxSilence, true)
	expectProbe(7*time.Second, false)
	expectProbe(idleProbeInterval, true)
}

func TestRoundTripIsMeasuredAgainAfterTheHandshake(t *testing.T) {
	now, detector := time.Now(), new(Detector)
	for _, duration := range []time.Duration{150 * time.Millisecond, 8 * time.Millisecond} {
		if !detector.IsBackgroundProbeDue(now, time.Second) || !detector.StartProbe(now) {
			t.Fatalf("the probe that takes %v is not due", duration)
		}
		detector.FinishProbe(now.Add(duration), true)
		now = now.Add(duration + ProbeInterval)
	}
	if detector.IsBackgroundProbeDue(now, time.Second) || detector.GetMinRoundTrip() != 8*time.Millisecond {
		t.Errorf("the round trip is %v, expected 8ms and no further probe", detector.GetMinRoundTrip())
	}
}

func TestOverloadNeedsSlowAnswersFromSeveralNodes(t *testing.T) {
	start := time.Now()
	now := start.Add(MinSuspicionTimeout)
	detectors := make([]*Detector, 16)
	for index := range detectors {
		detectors[index] = &Detector{isProbing: true, probeStart: start, lastRead: start}
	}
	for answerCount, expected := range []bool{false, false, false, true} {
		if isOverloaded := computeOverloadMargin(detectors, now) == MinSuspicionTimeout; isOverloaded != expected {
			t.Errorf("after %d slow answers, expected isOverloaded to be %t", answerCount, expected)
		}
		detectors[answerCount].RecordRead(now)
	}
	if computeOverloadMargin(detectors, now.Add(slowAnswerWindow)) != 0 {
		t.Error("expected no overload after slowAnswerWindow")
	}
}
