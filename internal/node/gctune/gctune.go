// Package gctune keeps a process's heap resident between rounds.
//
// A mix worker's live heap varies tenfold from one collection to the next. By default, the runtime then
// returns memory to the kernel that the next round needs again, and the round waits for the page faults.
// journal/resident-heap.md has the measurements.
package gctune

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
)

const (
	// peakHalfLife is how fast the heap shrinks after a burst.
	peakHalfLife = 2 * time.Minute
	// pollInterval bounds the time for which the percentage of a small heap applies to a large one. A cleanup
	// would not: it waits for the end of the sweep, and an object allocated during a collection survives it.
	pollInterval = 50 * time.Millisecond
	// defaultGCPercent is the runtime's.
	defaultGCPercent = 100
	// minLiveSize is the runtime's least heap goal at defaultGCPercent. The runtime scales it by the percentage too.
	minLiveSize = 4 << 20
	// CollectBuffers needs a heap above minCollectedSize, and above minBufferRatio times the bytes that it would scan.
	minCollectedSize = 192 << 20
	minBufferRatio   = 4
)

// FollowPeakHeap makes the collector's heap goal twice the recent peak of the live heap, in place of
// twice its last value, until the process exits. It does nothing if GOGC is set. GOMEMLIMIT still applies.
var FollowPeakHeap = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		var peak heapPeak
		peak.adjustGCPercent()
		go func() {
			for notify.WaitForTick(context.Background(), pollInterval) == nil {
				peak.adjustGCPercent()
			}
		}()
	}
})

// CollectBuffers runs a collection if most of the heap is buffers, which makes it cheap. Called once a round has
// been released, it lets the next round reuse that memory, without a collection or page faults of its own.
func CollectBuffers() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/scan/total:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() > max(minCollectedSize, minBufferRatio*samples[1].Value.Uint64()) {
		runtime.GC()
	}
}

// heapPeak is the decaying maximum of the live heap.
type heapPeak struct {
	size       float64
	sampleTime time.Time
	// lastLiveSize changes only with a collection.
	lastLiveSize uint64
}

// adjustGCPercent does nothing unless the live heap has changed, because debug.SetGCPercent stops the world.
func (p *heapPeak) adjustGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var liveSize uint64
	for _, sample := range samples {
		liveSize += sample.Value.Uint64()
	}
	if liveSize != p.lastLiveSize {
		p.lastLiveSize = liveSize
		debug.SetGCPercent(p.addSample(liveSize, time.Now()))
	}
}

// addSample returns the percentage by which a heap of liveSize bytes may grow.
func (p *heapPeak) addSample(liveSize uint64, now time.Time) (gcPercent int) {
	size := float64(max(liveSize, minLiveSize))
	p.size, p.sampleTime = max(size, health.Decay(p.size, now.Sub(p.sampleTime), peakHalfLife)), now
	return int(math.Round((100+defaultGCPercent)*p.size/size)) - 100
}
