// Package gctune keeps a process's heap resident between rounds.
//
// A mix worker's live heap varies tenfold from one collection to the next. By default, the runtime then
// returns memory to the kernel that the next round needs again, and the round waits for the page faults.
// journal/resident-heap.md has the measurements.
package gctune

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// peakHalfLife is how fast the heap shrinks after a burst.
	peakHalfLife = 2 * time.Minute
	// defaultGCPercent is the runtime's.
	defaultGCPercent = 100
	// minLiveSize is the runtime's least heap goal at defaultGCPercent. The runtime scales it by the percentage too.
	minLiveSize = 4 << 20
)

// FollowPeakHeap makes the collector's heap goal twice the recent peak of the live heap, in place of
// twice its last value, until the process exits. It does nothing if GOGC is set. GOMEMLIMIT still applies.
var FollowPeakHeap = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		new(heapPeak).adjustAfterCollection()
	}
})

// heapPeak is the decaying maximum of the live heap.
type heapPeak struct {
	size       float64
	sampleTime time.Time
}

// adjustAfterCollection runs again after the next collection, which frees an unreachable object.
func (p *heapPeak) adjustAfterCollection() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var liveSize uint64
	for _, sample := range samples {
		liveSize += sample.Value.Uint64()
	}
	debug.SetGCPercent(p.addSample(liveSize, time.Now()))
	runtime.AddCleanup(new(*byte), (*heapPeak).adjustAfterCollection, p)
}

// addSample returns the percentage by which a heap of liveSize bytes may grow.
func (p *heapPeak) addSample(liveSize uint64, now time.Time) (gcPercent int) {
	size := float64(max(liveSize, minLiveSize))
	p.size, p.sampleTime = max(size, p.size*math.Exp2(-float64(now.Sub(p.sampleTime))/float64(peakHalfLife))), now
	return int(math.Round((100+defaultGCPercent)*p.size/size)) - 100
}
