package front

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/internal/role/share"
)

// journal/live-reads-nodes.md and journal/share-routes.md have the reasons.
const (
	// minDispatchWindow is the least number of queries that an offer may have in flight on a route: 1.1 MB of shares.
	minDispatchWindow = share.MaxSessionCount
	// The window lets a route's requests finish in a round interval over burstDivisor, if only their latency limits them.
	burstDivisor = 6
	// A request that has not started after a round interval over spillDivisor goes to other workers.
	spillDivisor = 2
	// minLatency may rise by a factor of 1 + 1/latencyDriftDivisor in each offer.
	latencyDriftDivisor = 100
)

// A dispatcher starts an offer's share requests in a sliding window for each route. Each request has its own connection, so TCP does not
// bound their sum: all at once, they overflow the workers' queues, and every one of them ends with the last.
type dispatcher struct {
	roundInterval time.Duration

	mutex sync.Mutex
	// minLatency is the least recent duration of a request, or 0 before the first.
	minLatency time.Duration
}

// dispatchRequests calls fetch on a goroutine for each of requests, in order within a route, and returns once the last has started.
// spillIndex counts the requests that the window has held back for too long, from 1. It is 0 for the others.
func (d *dispatcher) dispatchRequests(ctx context.Context, requests []shareRequest, fetch func(request shareRequest, spillIndex int) (isDelivered bool)) {
	routes, minLatency := map[int][]shareRequest{}, d.advanceLatency()
	for _, request := range requests {
		routes[request.route] = append(routes[request.route], request)
	}
	ctx, cancel := context.WithTimeout(ctx, d.roundInterval/spillDivisor)
	defer cancel()
	var dispatchers sync.WaitGroup
	for _, routed := range routes {
		dispatchers.Go(func() { d.dispatchRoute(ctx, routed, minLatency, fetch) })
	}
	dispatchers.Wait()
}

// dispatchRoute spills the requests that have not started when ctx ends. Its window grows with the round trips between operators.
func (d *dispatcher) dispatchRoute(ctx context.Context, requests []shareRequest, minLatency time.Duration, fetch func(shareRequest, int) bool) {
	queryCount, spillCount := 0, 0
	for _, request := range requests {
		queryCount += request.queryCount
	}
	window := semaphore.NewWeighted(max(int64(time.Duration(queryCount)*minLatency*burstDivisor/d.roundInterval), minDispatchWindow))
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

// advanceLatency returns the minLatency of the next offer.
func (d *dispatcher) advanceLatency() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.minLatency = min(d.minLatency+d.minLatency/latencyDriftDivisor, d.roundInterval)
	return d.minLatency
}

func (d *dispatcher) addLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.minLatency == 0 || latency < d.minLatency {
		d.minLatency = latency
	}
}
