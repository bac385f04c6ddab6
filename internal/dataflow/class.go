package dataflow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Every traffic class runs the same stages, in its own engine, so that its rounds displace no other class's.
// In a class other than write, each of hop 1's input partitions is one replica's in-memory lane, which the plan names.

// Numbers fixed by the protocol.
const (
	// RoundBits is the width of a plan's round number. A binding has the class above those bits.
	RoundBits = 56
	// MaxLaneCount bounds RoundPlan.lanes.
	MaxLaneCount = directory.MaxPartitionCount * LaneCount
)

var errLaneLost = status.Error(codes.Aborted, "the only replica that holds a lane of the round is unreachable")

// GetClass returns the class of a plan that an engine has accepted.
func GetClass(plan *hushpb.RoundPlan) onion.Class { return onion.Class(plan.GetTrafficClass()) }

// GetResultRound returns the write round whose state answers the plan's operations.
func GetResultRound(plan *hushpb.RoundPlan) uint64 {
	if GetClass(plan) == onion.ClassWrite {
		return plan.Round
	}
	return plan.AsOf
}

// GetLaneTimeout returns how long a round of a class other than write may take, from its seal to its replies.
func GetLaneTimeout(network *directory.Network) time.Duration { return network.RoundTimeout / 2 }

// FormatMetricName returns "hush_NAME" for the write class, and otherwise "hush_CLASS_NAME".
func FormatMetricName(class onion.Class, name string) string {
	if class == onion.ClassWrite {
		return "hush_" + name
	}
	return fmt.Sprintf("hush_%v_%s", class, name)
}

// getServicePrefix returns the start of each fetch request of class. Each class has its own bulk service,
// because a node of a release without classes would take the plan for that of a write round, and bind it.
func getServicePrefix(class onion.Class) []byte {
	if class == onion.ClassWrite {
		return nil
	}
	return []byte{byte(getService(class))}
}

func getService(class onion.Class) transport.BulkService {
	if class == onion.ClassWrite {
		return transport.DefaultService
	}
	return transport.OutcomeService + transport.BulkService(class)
}

// isWellFormed reports whether plan has the fields that its class needs, within their bounds.
func isWellFormed(plan *hushpb.RoundPlan) bool {
	switch {
	case plan.GetPartitionCount() == 0 || plan.PartitionCount > directory.MaxPartitionCount:
		return false
	case plan.TrafficClass >= onion.ClassCount || plan.Round>>RoundBits != 0:
		return false
	case GetClass(plan) == onion.ClassWrite:
		return len(plan.EntryShards) > 0 && len(plan.EntryShards) <= directory.MaxPartitionCount && len(plan.Lanes) == 0
	default:
		return len(plan.Lanes) > 0 && len(plan.Lanes) <= MaxLaneCount && plan.AsOf > 1 && plan.AsOf <= plan.Round
	}
}

// runsInLane reports whether only the node of one of the plan's lanes can run the task.
func (t Task) runsInLane(plan *hushpb.RoundPlan) bool {
	return GetClass(plan) != onion.ClassWrite && t.Operator == directory.Entry && !t.runsOnWorker()
}

// separateFromLanes reorders the candidates of one of hop 1's Unshuffle tasks. Once a shuffle is released, a repetition needs
// every lane that it mixed. So if its worker also holds a lane, the second candidate runs the Unshuffle task, and with it a copy
// of the shuffle, and the round survives the loss of either node. The plan must give no reason why that candidate would be slower.
func (p placement) separateFromLanes(candidates []string) []string {
	if len(candidates) < 2 || FindLane(p.plan, candidates[0]) < 0 || p.getRank(candidates[0]) != p.getRank(candidates[1]) ||
		slices.Contains(p.plan.UnavailableWorkers, candidates[1]) || slices.Contains(p.plan.SlowWorkers, candidates[1]) {
		return candidates
	}
	return slices.Concat(candidates[1:2], candidates[:1], candidates[2:])
}

// FindLane returns the input partition of a node's lane, or -1. plan may be nil.
func FindLane(plan *hushpb.RoundPlan, nodeName string) int {
	return slices.IndexFunc(plan.GetLanes(), func(lane *hushpb.RoundPlan_Lane) bool { return lane.NodeName == nodeName })
}

// isLostLane reports whether err, from a fetch of t, means that a lane's onions are gone: its node is unreachable or has restarted.
func (t Task) isLostLane(plan *hushpb.RoundPlan, err error) bool {
	return t.Stage == Peel && t.runsInLane(plan) && status.Code(err) == codes.Aborted
}

// failIfIsolated returns a context that ends with the cause errLaneLost once a hedged call under it reaches no node.
func failIfIsolated(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	return transport.WithIsolationHandler(ctx, func() { cancel(errLaneLost) }), func() { cancel(nil) }
}
