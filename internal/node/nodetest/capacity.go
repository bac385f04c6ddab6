package nodetest

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/testutil"
)

// minRaceRoundIntervalMs is the shortest round interval that a replicated network sustains under the race detector.
const minRaceRoundIntervalMs = 500

// raceMutex is held by the one replicated network that a process runs at a time under the race detector. The
// detector's cost for each goroutine grows with their number, so the nodes of two networks never become ready.
var raceMutex sync.Mutex

func (o *Options) acquireSlots() (release func()) {
	switch {
	case testutil.IsRaceEnabled() && !o.IsUnreplicated:
		raceMutex.Lock()
		releaseSlots := testutil.AcquireClusterSlots(testutil.ClusterLarge)
		return func() {
			releaseSlots()
			raceMutex.Unlock()
		}
	case o.IsExclusive:
		return testutil.AcquireClusterSlots(testutil.ClusterLarge)
	case o.IsUnreplicated:
		return testutil.AcquireClusterSlots(testutil.ClusterSmall)
	default:
		return testutil.AcquireClusterSlots(testutil.ClusterMedium)
	}
}

func (o *Options) scaleRoundInterval() {
	if testutil.IsRaceEnabled() && !o.IsUnreplicated {
		o.Parameters = proto.CloneOf(o.Parameters)
		o.Parameters.RoundIntervalMs = max(o.Parameters.RoundIntervalMs, minRaceRoundIntervalMs)
	}
}
