package front

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/internal/role/share"
)

// journal/live-reads-nodes.md has the reasons.
const (
	// minDispatchWindow is the least number of queries that an offer may have in flight: 2.2 MB of shares.
	minDispatchWindow = 2 * share.MaxSessionCount
	// The window lets an offer's requests finish in a round interval over burstDivisor, if only their latency limits them.
	burstDivisor = 6
	// A request that has not started after a round interval over spillDivisor goes to other workers.
	spillDivisor = 2
	// minLatency may rise by a factor of 1 + 1/latencyDriftDivisor in each offer.
	latencyDriftDivisor = 100
)

// A dispatcher starts an offer's share requests in a sliding window. Each request has its own connection, so TCP does not
// bound their sum: all at once, they overflow the workers' queues, and every one of them ends with the last.
type dispatcher struct {
	roundInterval time.Duration

	mutex sync.Mutex
	// minLatency is the least recent duration of a request, or 0 before the first.
	minLatency time.Duration
}

// dispatchRequests calls fetch on a goroutine for each of requests, in order, and returns once the last has started.
// spillIndex counts the requests that the window has held back for too long, from 1. It is 0 for the others.
func (d *dispatcher) dispatchRequests(ctx context.Context, requests []shareRequest, fetch func(request shareRequest, spillIndex int) (isDelivered bool)) {
	queryCount, spillCount := 0, 0
	for _, request := range requests {
		queryCount += request.queryCount
	}
	window := semaphore.NewWeighted(int64(d.advanceWindow(queryCount)))
	ctx, cancel := context.WithTimeout(ctx, d.roundInterval/spillDivisor)
	defer cancel()
	for _, request := range requests {
		if window.Acquire(ctx, int64(request.queryCount)) != nil {
			spillCount++
		}
		go func(spillIndex int, start time.Time) {
			if fetch(request, spillIndex) {
				d.addLatency(time.Since(start))
			}
			if spillIndex == 0 {
				window.Release(int64(request.queryCount))
			}
		}(spillCount, time.Now())
	}
}

// advanceWindow returns the window of an offer with queryCount queries. It grows with the round trips between operators.
func (d *dispatcher) advanceWindow(queryCount int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.minLatency = min(d.minLatency+d.minLatency/latencyDriftDivisor, d.roundInterval)
	return max(int(time.Duration(queryCount)*d.minLatency*burstDivisor/d.roundInterval), minDispatchWindow)
}

func (d *dispatcher) addLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.minLatency == 0 || latency < d.minLatency {
		d.minLatency = latency
	}
}
