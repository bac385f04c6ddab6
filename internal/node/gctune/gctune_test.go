package gctune

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestGCPercentFollowsTheDecayingPeak(t *testing.T) {
	var peak heapPeak
	now := time.Now()
	for index, step := range []struct {
		elapsed  time.Duration
		liveMiB  uint64
		expected int
	}{{0, 1, 100}, {0, 400, 100}, {0, 40, 1900}, {0, 0, 19900}, {peakHalfLife, 40, 900}, {10 * peakHalfLife, 40, 100}} {
		now = now.Add(step.elapsed)
		if actual := peak.addSample(step.liveMiB<<20, now); actual != step.expected {
			t.Errorf("step %d: gcPercent is %d, expected %d", index, actual, step.expected)
		}
	}
}

func TestHeapGoalStaysTwiceThePeak(t *testing.T) {
	const burstSize = 64 << 20
	t.Setenv("GOGC", "")
	// With one core, other goroutines cannot run between two consecutive collections.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	burst := make([]byte, burstSize)
	runtime.GC()
	FollowPeakHeap()
	runtime.KeepAlive(burst)
	waitForGoal := func(isBurstLive bool) {
		t.Helper()
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
		var liveSize, goalSize uint64
		if !testutil.PollUntil(20*time.Second, time.Millisecond, func() bool {
			metrics.Read(samples)
			liveSize, goalSize = samples[0].Value.Uint64(), samples[1].Value.Uint64()
			return liveSize >= burstSize/8 == isBurstLive && burstSize < goalSize && goalSize < 3*burstSize
		}) {
			t.Fatalf("the goal is %d MiB with %d MiB live, expected about twice the burst of %d MiB", goalSize>>20, liveSize>>20, burstSize>>20)
		}
	}
	for range 5 {
		runtime.GC()
		waitForGoal(false)
		runtime.GC()
		burst = make([]byte, burstSize)
		runtime.GC()
		waitForGoal(true)
		runtime.KeepAlive(burst)
	}
}

func TestCollectBuffersSkipsSmallAndCostlyHeaps(t *testing.T) {
	for _, test := range []struct {
		name          string
		allocate      func() any
		expectedCount uint64
	}{
		{"small buffer", func() any { return make([]byte, minCollectedSize/4) }, 0},
		{"large buffer", func() any { return make([]byte, minCollectedSize) }, 1},
		{"pointers", func() any { return make([]*byte, minCollectedSize/8) }, 0},
	} {
		runtime.GC()
		held := test.allocate()
		before := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		after := slices.Clone(before)
		metrics.Read(before)
		CollectBuffers()
		metrics.Read(after)
		if actual := after[0].Value.Uint64() - before[0].Value.Uint64(); actual != test.expectedCount {
			t.Errorf("%s: %d collections, expected %d", test.name, actual, test.expectedCount)
		}
		runtime.KeepAlive(held)
	}
}
