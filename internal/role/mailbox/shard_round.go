package mailbox

import (
	"bytes"
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

var errStagingRefused = errors.New("the shard has staged different content for the round")

// stageRound stages a round and reports that to control. It retries until the round is decided.
func (s *Shard) stageRound(ctx context.Context, assignment *hushpb.RoundAssignment) {
	isDecided := func(head *shardstate.Head) bool { return head.LastDecision.GetRound() >= assignment.Plan.Round }
	s.group.runUntil(ctx, isDecided, func(ctx context.Context) {
		s.env.RetryStep(ctx, "stage a round", func(ctx context.Context) error {
			report, err := s.fetchAndStage(ctx, assignment)
			if err != nil {
				return err
			}
			head := s.group.head.Load()
			report.Loss, report.Losses = head.OwnLoss, head.Losses
			for _, part := range controlstate.SplitReport(report) {
				_, err = role.CallControl(ctx, s.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
					return hushrpc.NewMailboxControlClient(connection).ReportStaged(ctx, part)
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (s *Shard) fetchAndStage(ctx context.Context, assignment *hushpb.RoundAssignment) (_ *hushpb.StagedReport, err error) {
	ctx, endStep := s.env.Dataflow.StartStep(ctx, assignment.Plan.Round, dataflow.StageStep, s.config.Shard)
	defer func() { endStep(err) }()
	round, planDigest := assignment.Plan.Round, dataflow.HashPlan(assignment.Plan)
	report := &hushpb.StagedReport{Shard: s.config.Shard, Round: round, PlanDigest: planDigest[:], AddressPartitions: assignment.AddressPartitions}
	// The request crosses every stage, and must be waiting at each before the data exists. If it
	// left when the round opens, it would meet the previous round's forward pass.
	if err := s.env.Clock.WaitUntil(ctx, s.env.Network.CloseTime(round).Add(-s.env.Network.RoundInterval/2)); err != nil {
		return nil, err
	}
	input, err := s.fetchInput(ctx, assignment.Plan, assignment.AddressPartitions)
	if transport.IsFinal(err) {
		s.env.Logger.Warn("aborting a round that a hop refused", "round", round, "error", err)
		report.Refused = true
		return report, nil
	} else if err != nil {
		return nil, err
	}
	input = input.LimitWrites(assignment.WriteLimit)
	for _, operation := range input.Operations {
		report.Hints = controlstate.AppendStagedHint(report.Hints, &operation.Operation)
		report.Tokens = controlstate.AppendStagedToken(report.Tokens, &operation.Operation)
	}
	return report, s.stageWrites(ctx, assignment, input)
}

func (s *Shard) fetchInput(ctx context.Context, plan *hushpb.RoundPlan, partitions []byte) (*shardstate.Input, error) {
	return s.inputs.getInput(ctx, inputKey{dataflow.HashPlan(plan), string(partitions)}, func() (*shardstate.Input, error) {
		return s.fetchFromExit(ctx, s.config, plan, partitions)
	})
}

// fetchFromExit takes a config that has the layout of the plan's class.
func (s *Shard) fetchFromExit(ctx context.Context, config shardstate.Config, plan *hushpb.RoundPlan, partitions []byte) (*shardstate.Input, error) {
	if plan.PartitionCount == 0 || plan.PartitionCount > directory.MaxPartitionCount {
		return nil, status.Errorf(codes.InvalidArgument, "partition_count is %d, expected 1 to %d", plan.PartitionCount, directory.MaxPartitionCount)
	}
	tasks := dataflow.ListTasks(directory.Exit, dataflow.Peel, plan.PartitionCount)
	parts, err := s.env.Dataflow.GetClassEngine(config.Layout.Class).FetchAll(ctx, plan, tasks, &hushpb.Selector{AddressPartitions: partitions})
	if err != nil {
		return nil, err
	}
	if err := dataflow.VerifyManifests(parts); err != nil {
		return nil, err
	}
	input, err := config.ParseInput(parts)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return input, nil
}

// stageWrites proposes the round's chunks concurrently, so that they share Raft's round trips and syncs.
func (s *Shard) stageWrites(ctx context.Context, assignment *hushpb.RoundAssignment, input *shardstate.Input) error {
	defer prometheus.NewTimer(s.stepDuration.WithLabelValues("stage")).ObserveDuration()
	defer steptrace.StartActivity(ctx, steptrace.Commit)()
	head, err := s.group.waitForHead(ctx, func(head *shardstate.Head) bool { return !s.config.IsImportPending(head, assignment.Plan.Round) })
	if err != nil {
		return err
	}
	proposers, ctx := errgroup.WithContext(ctx)
	proposers.SetLimit(maxConcurrentChunks)
	round, builders := s.config.ResumeStageCommands(shardstate.FindRound(head.StagedRounds, assignment.Plan.Round), assignment, input)
	for _, buildCommand := range builders {
		proposers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return s.group.proposeCommand(ctx, buildCommand())
		})
	}
	if err := proposers.Wait(); err != nil {
		return err
	}
	if !shardstate.HasStaged(s.group.head.Load(), round) {
		return errStagingRefused
	}
	return nil
}

// computeResults is the Results stage. It fetches the operations while the decision is being applied.
// The exit asks only after the decision, so a long wait here counts as overdue and is hedged.
func (s *Shard) computeResults(ctx context.Context, plan *hushpb.RoundPlan, shard uint32) (dataflow.Output, error) {
	if err := s.checkShard(shard); err != nil {
		return nil, err
	}
	if err := s.checkStaged(ctx, plan.Round); err != nil {
		return nil, err
	}
	round := shardstate.FindRound(s.group.head.Load().StagedRounds, plan.Round)
	if round == nil {
		if err := s.readCommittedRound(ctx, plan, func(_ *kv.Reader, committed *shardstate.Round) { round = committed }); err != nil {
			return nil, err
		}
	}
	input, fetchErr := s.fetchInput(ctx, plan, round.AddressPartitions)
	var parts dataflow.Parts
	err := s.readCommittedRound(ctx, plan, func(reader *kv.Reader, _ *shardstate.Round) {
		if reader.SetError(fetchErr); fetchErr == nil {
			parts = s.config.ComputeResults(reader, plan.Round, input, s.signAcknowledgements)
		}
	})
	return parts, err
}

func (s *Shard) signAcknowledgements(acknowledgements []*hushpb.ReportAcknowledgement) []*hushpb.Signed {
	return directory.SignBatch(s.env.Network, s.env.IdentityKey, acknowledgements)
}

// checkStaged sends the caller to another replica if this one lags. A quorum has staged every committed round.
func (s *Shard) checkStaged(ctx context.Context, round uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maxStagingLag)
	defer cancel()
	if s.group.waitWhileReady(ctx, func(head *shardstate.Head) bool {
		return head.LastDecision.GetRound() >= round || head.LostRound != 0 || shardstate.FindRound(head.StagedRounds, round) != nil
	}) != nil {
		return status.Errorf(codes.Unavailable, "node %s has not staged round %d yet", s.env.NodeName, round)
	}
	return nil
}

// readCommittedRound waits for the decision of the write round that answers plan, and calls read if its results can be computed.
func (s *Shard) readCommittedRound(ctx context.Context, plan *hushpb.RoundPlan, read func(*kv.Reader, *shardstate.Round)) error {
	defer steptrace.StartActivity(ctx, steptrace.Commit)()
	number := dataflow.GetResultRound(plan)
	return s.readAfterRound(ctx, number, func(reader *kv.Reader, head *shardstate.Head) {
		defer steptrace.StartActivity(ctx, steptrace.Compute)()
		round, planDigest := shardstate.FindRound(head.CommittedRounds, number), dataflow.HashPlan(plan)
		switch {
		case number < head.FirstResultRound:
			reader.SetError(status.Errorf(codes.FailedPrecondition, "the results of round %d are no longer retained", number))
		case round == nil, dataflow.GetClass(plan) == onion.ClassWrite && !bytes.Equal(round.PlanDigest, planDigest[:]):
			reader.SetError(status.Errorf(codes.Aborted, "shard %d did not commit this plan of round %d", s.config.Shard, number))
		default:
			read(reader, round)
		}
	})
}
