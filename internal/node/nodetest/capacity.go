package nodetest

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// minRaceRoundIntervalMs is the shortest round interval that a replicated network sustains under the race detector.
const minRaceRoundIntervalMs = 500

// raceMutex is held by the one replicated network that a process runs at a time under the race detector. The
// detector's cost for each goroutine grows with their number, so the nodes of two networks never become ready.
var raceMutex sync.Mutex

// ReplicateUnderRace returns a value for Options.ReplicatedOperators: operators under the race detector, with which
// 21 nodes need 3 cores when idle, and otherwise every operator.
func ReplicateUnderRace(operators ...directory.Operator) []directory.Operator {
	if testutil.IsRaceEnabled() {
		return operators
	}
	return nil
}

func (o *Options) countControlReplicas(operator directory.Operator) int {
	if o.IsUnreplicated || len(o.ReplicatedOperators) > 0 && !slices.Contains(o.ReplicatedOperators, operator) {
		return 1
	}
	return provision.ShardReplicaCount
}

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
