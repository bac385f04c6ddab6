package front

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/role/share"
)

func TestDispatcherFillsTheLinkWithAShortQueueAndSpillsFromASlowOne(t *testing.T) {
	const requestCount, millisecond = 32, time.Millisecond
	for name, test := range map[string]struct {
		// A request takes the link for sendTime, and ends latency later.
		sendTime, latency time.Duration
		maxQueueLength    int
		maxDuration       time.Duration
		isSpilling        bool
	}{
		"one site":         {5 * millisecond, 15 * millisecond, 7, 180 * millisecond, false},
		"distant hops":     {millisecond, 120 * millisecond, requestCount, 160 * millisecond, false},
		"a slow worker":    {30 * millisecond, 15 * millisecond, 8, 500 * millisecond, true},
		"a stalled worker": {time.Second, 15 * millisecond, 8, 8100 * millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, requests := &dispatcher{roundInterval: testInterval}, slices.Repeat([]shareRequest{{queryCount: share.ChunkSessionCount}}, requestCount)
			for offerIndex := range 10 {
				var mutex sync.Mutex
				var fetches sync.WaitGroup
				start, idleTime, queueLength, spillCount := time.Now(), time.Now(), 0, 0
				fetches.Add(requestCount)
				d.dispatchRequests(t.Context(), requests, func(_ shareRequest, spillIndex int) bool {
					defer fetches.Done()
					mutex.Lock()
					delay := test.latency
					if spillIndex > 0 {
						spillCount++
					} else {
						backlog := max(time.Until(idleTime), 0) + test.sendTime
						idleTime, queueLength, delay = time.Now().Add(backlog), max(queueLength, int(backlog/test.sendTime)), delay+backlog
					}
					mutex.Unlock()
					time.Sleep(delay)
					return true
				})
				fetches.Wait()
				synctest.Wait()
				if duration := time.Since(start); offerIndex > 0 && (queueLength > test.maxQueueLength || duration > test.maxDuration || (spillCount > 0) != test.isSpilling) {
					t.Fatalf("%s: offer %d took %v, queued %d requests and spilled %d, expected %+v", name, offerIndex, duration, queueLength, spillCount, test)
				}
			}
		})
	}
}

func TestStalledRouteDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests []shareRequest
		for index := range 32 {
			requests = append(requests, shareRequest{queryCount: share.ChunkSessionCount, route: index % 4})
		}
		var fetches sync.WaitGroup
		fetches.Add(len(requests))
		start := time.Now()
		(&dispatcher{roundInterval: testInterval}).dispatchRequests(t.Context(), requests, func(request shareRequest, spillIndex int) bool {
			defer fetches.Done()
			if request.route == 0 {
				time.Sleep(time.Second)
			} else if spillIndex > 0 || time.Since(start) > 0 {
				t.Errorf("a request on route %d started after %v with spill index %d, expected 0 for both", request.route, time.Since(start), spillIndex)
			}
			return true
		})
		fetches.Wait()
	})
}
