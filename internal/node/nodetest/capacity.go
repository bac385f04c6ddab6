package nodetest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// minRaceRoundIntervalMs is the shortest round interval that a replicated network sustains under the race detector.
const minRaceRoundIntervalMs = 500

// replicatedNetworks has an element for each replicated network that this process runs.
var replicatedNetworks = make(chan struct{}, getReplicatedNetworkLimit())

func getReplicatedNetworkLimit() int {
	if testutil.IsRaceEnabled() {
		// The detector's cost for each goroutine grows with their number, so the nodes of two networks never become ready.
		return 1
	}
	// Each holds about 1,300 file descriptors, and twelve have exceeded a limit of 20,000.
	return 6
}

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

func (o *Options) getClusterSize() testutil.ClusterSize {
	switch {
	case o.IsExclusive, testutil.IsRaceEnabled() && !o.IsUnreplicated:
		return testutil.ClusterLarge
	case o.IsUnreplicated:
		return testutil.ClusterSmall
	default:
		return testutil.ClusterMedium
	}
}

func (o *Options) acquireSlots() (release func()) {
	if o.IsUnreplicated {
		return testutil.AcquireClusterSlots(o.getClusterSize())
	}
	replicatedNetworks <- struct{}{}
	releaseSlots := testutil.AcquireClusterSlots(o.getClusterSize())
	return func() {
		releaseSlots()
		<-replicatedNetworks
	}
}

func (o *Options) scaleRoundInterval() {
	if testutil.IsRaceEnabled() && !o.IsUnreplicated {
		o.Parameters = proto.CloneOf(o.Parameters)
		o.Parameters.RoundIntervalMs = max(o.Parameters.RoundIntervalMs, minRaceRoundIntervalMs)
	}
}
