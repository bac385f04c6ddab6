package dataflow

import (
	"context"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/health"
)

// stragglerGates tells a source that is late by itself from one that is as late as the other sources of a fetch.
// Probing every source would cost P² calls for each probe interval, and copying every task would double a common load.
type stragglerGates struct {
	// probing ends once half of the parts are in and the others have stopped arriving.
	// copying ends half of an overdue timeout after half of the parts are in. Both also have a timeout.
	probing, copying      context.Context
	probeTimer, copyTimer *time.Timer
	copyDelay             time.Duration
	partCount             int
	completedCount        atomic.Int32
}

// newStragglerGates returns the gates for partCount parts, and the function that releases them.
func newStragglerGates(ctx context.Context, partCount int, overdueTimeout, roundTimeout time.Duration) (_ *stragglerGates, stop func()) {
	probing, openProbing := context.WithTimeout(ctx, 2*overdueTimeout)
	copying, openCopying := context.WithTimeout(ctx, roundTimeout/2)
	if partCount == 1 {
		openCopying()
	}
	gates := &stragglerGates{
		probing: probing, copying: copying, copyDelay: overdueTimeout / 2, partCount: partCount,
		probeTimer: time.AfterFunc(roundTimeout, openProbing), copyTimer: time.AfterFunc(roundTimeout, openCopying),
	}
	return gates, func() {
		gates.probeTimer.Stop()
		gates.copyTimer.Stop()
		openProbing()
		openCopying()
	}
}

// completePart returns true for the part with which more than half are in.
func (g *stragglerGates) completePart() (isMedian bool) {
	count := int(g.completedCount.Add(1))
	if 2*count >= g.partCount {
		g.probeTimer.Reset(health.ProbeInterval)
	}
	if count == (g.partCount+1)/2 {
		g.copyTimer.Reset(g.copyDelay)
	}
	return count == g.partCount/2+1
}
