package dataflow

// A plan comes from another operator. A hop's tasks make P² fetches, each with a copy of the plan,
// so these limits bound a worker's memory.

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// maxPlanSize holds MaxLaneCount lanes with the longest node names.
const maxPlanSize = 256 << 10

// CheckPlan returns a final error unless plan is a well-formed one of class.
func CheckPlan(plan *hushpb.RoundPlan, class onion.Class) error {
	if !isWellFormed(plan) || GetClass(plan) != class || proto.Size(plan) > maxPlanSize {
		return status.Errorf(codes.InvalidArgument, "expected a well-formed plan of the %v class, of at most %d bytes", class, maxPlanSize)
	}
	return nil
}

// checkCapacity refuses a well-formed plan that gives a hop more tasks than its topology allows. The error is not final,
// because another node may have a newer topology.
func checkCapacity(plan *hushpb.RoundPlan, topology *directory.Topology) error {
	if topology.Operator > directory.Exit {
		return nil
	}
	if limit := maxTasksPerWorker * max(len(topology.Workers), 1); int(plan.PartitionCount) > limit {
		return status.Errorf(codes.ResourceExhausted, "partition_count is %d, and this hop's limit is %d", plan.PartitionCount, limit)
	}
	count, limit := CountInputPartitions(plan, directory.Entry), maxTasksPerWorker*max(len(topology.Nodes), 1)
	if topology.Operator == directory.Entry && int(count) > limit {
		return status.Errorf(codes.ResourceExhausted, "the plan has %d lanes, and the entry's limit is %d", count, limit)
	}
	return nil
}
