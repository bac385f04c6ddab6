package gctune

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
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

func TestHeapGoalOutlastsABurst(t *testing.T) {
	const burstSize = 64 << 20
	t.Setenv("GOGC", "")
	burst := make([]byte, burstSize)
	runtime.GC()
	FollowPeakHeap()
	runtime.KeepAlive(burst)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	nodetest.WaitUntil(t, "the goal is about twice the freed burst", func() bool {
		runtime.GC()
		metrics.Read(samples)
		liveSize, goalSize := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		return liveSize < burstSize/8 && burstSize < goalSize && goalSize < 3*burstSize
	})
}
