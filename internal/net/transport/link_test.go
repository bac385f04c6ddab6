package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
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

func TestOnlyRepeatedSilencesMaximizeTheSuspicionTimeout(t *testing.T) {
	const silence = 900 * time.Millisecond
	now := time.Now()
	detector := &link{isProbing: true, probeStart: now}
	for _, expectedMs := range []time.Duration{400, 600, 800, 1000, 1000} {
		now = now.Add(silence)
		detector.recordRead(now)
		if deadline := now.Add(expectedMs * time.Millisecond); detector.isSuspectedAt(deadline.Add(-1)) || !detector.isSuspectedAt(deadline) {
			t.Errorf("expected a suspicion timeout of %d ms", expectedMs)
		}
		if detector.isDeprioritized(now) {
			t.Errorf("a silence of %v deprioritized the node", silence)
		}
	}
}

func TestDistanceAndOverloadLengthenTheSuspicionTimeout(t *testing.T) {
	start := time.Now()
	detector := &link{isProbing: true, probeStart: start, minRoundTrip: 150 * time.Millisecond, overloadMargin: time.Second}
	if deadline := start.Add(minSuspicionTimeout + 1150*time.Millisecond); detector.isSuspectedAt(deadline.Add(-1)) || !detector.isSuspectedAt(deadline) {
		t.Error("expected the timeout to include minRoundTrip and overloadMargin")
	}
}

func TestNodeIsDeprioritizedAfterAnOutage(t *testing.T) {
	detector := &link{isProbing: true, probeStart: time.Now()}
	resumed := detector.probeStart.Add(maxSuspicionTimeout)
	detector.recordRead(resumed)
	if !detector.isDeprioritized(resumed.Add(warmupDuration-1)) || detector.isDeprioritized(resumed.Add(warmupDuration)) {
		t.Error("expected the node to be deprioritized for exactly warmupDuration")
	}
}

func TestBackgroundProbeNeedsAMissedRound(t *testing.T) {
	const maxSilence = 600 * time.Millisecond
	start := time.Now()
	detector := &link{probeStart: start, watchEnd: start.Add(6 * time.Second)}
	expectProbe := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if detector.isBackgroundProbeDue(start.Add(elapsed), maxSilence) != expected {
			t.Errorf("at %v, expected isBackgroundProbeDue to be %t", elapsed, expected)
		}
	}
	for elapsed := time.Duration(0); elapsed <= 4*time.Second; elapsed += 500 * time.Millisecond {
		expectProbe(elapsed, false)
		detector.recordRead(start.Add(elapsed))
	}
	expectProbe(4*time.Second+maxSilence, true)
	expectProbe(7*time.Second, false)
	expectProbe(keepaliveInterval, true)
}

func TestStalledDialIsHedged(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	late, latePeer := net.Pipe()
	expected, _ := net.Pipe()
	var hasDialed atomic.Bool
	socket, err := dialHedged(ctx, func(ctx context.Context, _ string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return expected, nil
		}
		<-ctx.Done()
		return late, nil
	}, "")
	if err != nil || socket != expected {
		t.Fatalf("got error %v, expected the second dial's socket", err)
	}
	_ = latePeer.SetReadDeadline(time.Now().Add(20 * time.Second)) // It fails if late is already closed.
	if _, err := latePeer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, expected the first dial's socket to be closed", err)
	}
}

func TestOverloadNeedsSlowAnswersFromSeveralNodes(t *testing.T) {
	start := time.Now()
	now := start.Add(minSuspicionTimeout)
	links := make([]*link, 16)
	for index := range links {
		links[index] = &link{isProbing: true, probeStart: start}
	}
	for answerCount, expected := range []bool{false, false, false, true} {
		if isOverloaded := computeOverloadMargin(links, now) == minSuspicionTimeout; isOverloaded != expected {
			t.Errorf("after %d slow answers, expected isOverloaded to be %t", answerCount, expected)
		}
		links[answerCount].recordRead(now)
	}
	if computeOverloadMargin(links, now.Add(slowAnswerWindow)) != 0 {
		t.Error("expected no overload after slowAnswerWindow")
	}
}
