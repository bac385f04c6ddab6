package entry

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// malformedPlanServer sends a plan without partitions on its first stream, and a well-formed one on the others.
type malformedPlanServer struct {
	hushrpc.UnimplementedEntryRoundsServer
	streamCount atomic.Uint32
}

func (s *malformedPlanServer) WatchPlans(_ *hushpb.WatchPlansRequest, stream grpc.ServerStreamingServer[hushpb.WatchPlansResponse]) error {
	plan := &hushpb.RoundPlan{Round: 1, EntryShards: []uint32{1}, PartitionCount: min(s.streamCount.Add(1)-1, 1)}
	return stream.Send(&hushpb.WatchPlansResponse{Plan: plan})
}

// A front divides by a number that it derives from the plan's partition count.
func TestFollowerSkipsAPlanWithoutPartitions(t *testing.T) {
	t.Parallel()
	var entryEnv atomic.Pointer[role.Environment]
	nodetest.Start(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Entry {
			entryEnv.Store(env)
			hushrpc.RegisterEntryRoundsServer(env.Server.AllowCallers(directory.Entry), new(malformedPlanServer))
		}
		return nil, nil
	}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	followPlans(ctx, entryEnv.Load(), new(decisionFeed), func(response *hushpb.WatchPlansResponse) error {
		if cancel(); response.Plan.PartitionCount == 0 {
			t.Error("the handler received a plan with partition_count 0")
		}
		return nil
	})
}
