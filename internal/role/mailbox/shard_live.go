package mailbox

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/publishing"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// computeSegments is the Segments stage. It does not use the node's own shard.
func (s *Shard) computeSegments(ctx context.Context, plan *hushpb.RoundPlan, publisher uint32) (dataflow.Output, error) {
	round, err := s.fetchOpenedRound(ctx, plan, nil)
	if err != nil {
		return nil, err
	}
	builder := round.NewPublisher(publisher)
	var tasks []dataflow.Task
	for _, shard := range round.Opened.Shards {
		tasks = append(tasks, dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Rows, Partition: shard})
	}
	// The replica that stages a round has its operations anyway. Any other would fetch them from the exit again.
	parts, err := s.env.Dataflow.FetchAll(ctx, plan, tasks, &hushpb.Selector{Index: publisher}, round.Opened.StagerNames...)
	if err != nil {
		return nil, err
	}
	return builder.BuildSegments(parts)
}

// computeRows is the Rows stage. It waits for neither the round's staging nor its decision.
func (s *Shard) computeRows(ctx context.Context, plan *hushpb.RoundPlan, shard uint32) (dataflow.Output, error) {
	if err := s.checkShard(shard); err != nil {
		return nil, err
	}
	round, err := s.fetchOpenedRound(ctx, plan, &shard)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(round.Opened.Shards, shard) {
		return nil, status.Errorf(codes.InvalidArgument, "shard %d takes no part in round %d", shard, plan.Round)
	}
	endInputWait := dataflow.StartInputWait(ctx)
	err = s.env.Clock.WaitUntil(ctx, s.env.Network.CloseTime(plan.Round))
	if endInputWait(); err != nil {
		return nil, err
	}
	input, err := s.fetchInput(ctx, plan, round.Opened.AddressPartitions)
	if err != nil {
		return nil, err
	}
	input = input.LimitWrites(round.Opened.Open.WriteLimits[shard])
	return round.BuildRowParts(shard, input, func(indexes []int) ([]*live.Row, error) { return s.buildRows(ctx, round.Opened, input, indexes) })
}

// buildRows waits for the replica to catch up with control. That wait counts as overdue, and is hedged.
func (s *Shard) buildRows(ctx context.Context, opened *hushpb.OpenedRound, input *shardstate.Input, indexes []int) (rows []*live.Row, err error) {
	if err := s.group.waitWhileReady(ctx, func(head *shardstate.Head) bool { return head.LostRound != 0 || s.config.CanBuildRows(head, opened) }); err != nil {
		return nil, err
	}
	round := opened.Open.Plan.Round
	err = s.group.readState(func(reader *kv.Reader, head *shardstate.Head) {
		switch {
		case head.LostRound != 0 || !s.config.CanBuildRows(head, opened):
			reader.SetError(errHalted)
		case head.LastDecision.GetRound() >= round && shardstate.FindRound(head.CommittedRounds, round) == nil:
			reader.SetError(status.Errorf(codes.Aborted, "shard %d did not commit round %d", s.config.Shard, round))
		default:
			rows = s.config.BuildRows(reader, head, opened, input, indexes)
		}
	})
	return rows, err
}

// fetchOpenedRound waits until control has opened exactly plan, and has decided every earlier round.
func (s *Shard) fetchOpenedRound(ctx context.Context, plan *hushpb.RoundPlan, shard *uint32) (publishing.Round, error) {
	defer dataflow.StartInputWait(ctx)()
	opened, err := role.CallControl(ctx, s.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.OpenedRound, error) {
		return hushrpc.NewMailboxControlClient(connection).GetOpenedRound(ctx, &hushpb.GetOpenedRoundRequest{Round: plan.Round, Shard: shard})
	})
	if err == nil && dataflow.HashPlan(opened.Open.Plan) != dataflow.HashPlan(plan) {
		err = status.Errorf(codes.InvalidArgument, "control opened another plan for round %d", plan.Round)
	}
	return publishing.Round{Network: s.env.Network, IdentityKey: s.env.IdentityKey, Opened: opened}, err
}
