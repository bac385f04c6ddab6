package mailbox_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRoundsCommitWhileEachNodeRestarts(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	for _, name := range h.ListNodes(directory.Mailbox) {
		operations := h.GenerateOperations(h.random, uint64(len(h.committedRounds)))
		plan := h.openRound(h.newPeelHandler(operations))
		h.StopNode(name)
		h.requireCommit(plan, operations)
		h.runRounds(4)
		h.StartNode(name)
		h.WaitReady()
	}
	h.checkIntake(1, 2)
}

func TestAbortedRoundsLeaveNoRecords(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(3)
	// Shard 1 owns partition 0 and stages this write. Shard 2 is down, so the rounds cannot commit.
	write := h.GenerateWrite(h.random, [32]byte{31: 1}, 0)
	answer := &hushpb.AnswerRecord{Address: write.Address[:], WriteId: mailboxtest.GenerateBytes(h.random, 16), Body: mailboxtest.GenerateBytes(h.random, h.Layout.RecordBodySize)}
	callMailbox(h, directory.Moderation, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		return hushrpc.NewMailboxAnswersClient(connection).WriteAnswers(ctx, &hushpb.WriteAnswersRequest{Answers: []*hushpb.AnswerRecord{answer, answer}})
	})
	h.restartGroup(role.ShardGroup(2), func() {
		requested := h.openRound(h.newPeelHandler([]mailboxtest.Operation{write}))
		h.waitForShardHead(1, "the round is staged", func(head *hushpb.MailboxShardHead) bool { return len(head.StagedRounds) > 0 })
		h.abortRound(requested)
		if _, err := h.fetchResults(requested, 1); status.Code(err) != codes.Aborted {
			t.Fatalf("Results error is %v, expected code Aborted", err)
		}
		h.waitForDecision(h.openRound(func(context.Context, *hushpb.RoundPlan, uint32) (dataflow.Output, error) {
			return nil, status.Error(codes.FailedPrecondition, "the hop refuses the round")
		}), false)
		timedOut := h.openRound(h.newPeelHandler([]mailboxtest.Operation{write}))
		h.advanceClocks(72 * time.Hour)
		h.waitForDecision(timedOut, false)
	})
	probes := []mailboxtest.Operation{
		{Operation: onion.Operation{Kind: onion.OperationRead, Address: write.Address}},
		{Operation: onion.Operation{Kind: onion.OperationQuery, Address: write.Address, WriteID: write.WriteID}},
	}
	h.requireCommit(h.openRound(h.newPeelHandler(probes)), probes, answer)

	response := callMailbox(h, directory.Entry, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetIndexesResponse, error) {
		return hushrpc.NewMailboxRoundsClient(connection).GetIndexes(ctx, &hushpb.GetIndexesRequest{BucketPrefix: 1 << 30, FirstRound: 1, LastRound: h.round + 100})
	})
	h.checkSignedIndexes(response.Indexes, 1, h.round)
	if len(response.Indexes) > len(h.committedRounds)+3 || response.LastRound != h.round {
		t.Fatalf("%d indexes end at round %d, expected at most one for each decision, up to round %d", len(response.Indexes), response.LastRound, h.round)
	}
}

func (h *harness) abortRound(plan *hushpb.RoundPlan) {
	callMailbox(h, directory.Entry, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		return hushrpc.NewMailboxRoundsClient(connection).AbortRound(ctx, &hushpb.AbortRoundRequest{Round: plan.Round})
	})
	h.waitForDecision(plan, false)
}

func (h *harness) advanceClocks(offset time.Duration) {
	h.SetClockOffset(offset)
	h.publishDirectory(time.Now().Add(offset))
	testutil.RequireNoError(h.tb, h.chain.getEnvironment(directory.Entry).Clock.WaitUntil(h.ctx, time.Now().Add(offset)))
}

func TestFutureRoundIsRefused(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	lastRound := h.runRounds(5).Round
	h.round += h.Network.CountRounds(directory.ReportWindow)
	h.openRound(h.newPeelHandler(nil))
	h.waitForMetric(role.ControlGroup, "hush_mailbox_future_plans_total")
	h.round = lastRound
	h.runRounds(5)
}

func TestPartitionsMoveUnderLoad(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(20)
	h.updateTopology(func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 3, Replicas: h.AddNodes(topology, 3)})
	})
	h.runRounds(3) // A new shard that has not started holds up no round.
	for _, name := range h.listMembers(role.ShardGroup(3)) {
		testutil.RequireNoError(t, role.ShardGroup(3).Bootstrap(h.Store.Topology(directory.Mailbox), name, h.GetDataDirectory(name), 1))
		h.StartNode(name)
	}
	nodetest.WaitUntil(t, "shard 3 owns partitions", func() bool { return slices.Equal(h.runRounds(1).MailboxShards, []uint32{1, 2, 3}) })
	h.updateTopology(func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	nodetest.WaitUntil(t, "shard 2 has drained", func() bool { return slices.Equal(h.runRounds(1).MailboxShards, []uint32{1, 3}) })
	for _, name := range h.listMembers(role.ShardGroup(2)) {
		h.StopNode(name)
	}
	h.runRounds(20)
	h.checkIntake(1, 3)
}

func TestStagingReplicaComputesResults(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	loadMetrics := func() (stageSeconds, resultSeconds []float64) {
		for _, gatherer := range h.chain.gatherers {
			stageSeconds = append(stageSeconds, sumMetric(t, gatherer, "hush_mailbox_step_duration_seconds", "stage"))
			resultSeconds = append(resultSeconds, sumMetric(t, gatherer, "hush_task_close_to_output_seconds", dataflow.FormatStage(dataflow.Results)))
		}
		return stageSeconds, resultSeconds
	}
	// A node that was not yet listening at the start is asked last for 2 s, or 40 rounds.
	h.runRounds(60)
	// An election or a hedge can affect a single round. A rotation by round would give a replica only one remainder.
	hasRemainder := make([][3]bool, len(h.chain.gatherers))
	for range 30 {
		startStageSeconds, startResultSeconds := loadMetrics()
		round := h.runRounds(1).Round
		stageSeconds, resultSeconds := loadMetrics()
		for index := range hasRemainder {
			if stageSeconds[index] != startStageSeconds[index] && resultSeconds[index] != startResultSeconds[index] {
				hasRemainder[index][round%3] = true
			}
		}
		if slices.Contains(hasRemainder, [3]bool{true, true, true}) {
			return
		}
	}
	t.Fatalf("hasRemainder = %v, expected one replica to stage and answer rounds with each remainder modulo 3", hasRemainder)
}

func TestLaggingReplicaRefusesResults(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	unstaged := &hushpb.RoundPlan{Round: h.runRounds(1).Round + 1, PartitionCount: mailboxtest.ExitPartitionCount, EntryShards: []uint32{1}}
	ctx, cancel := context.WithTimeout(h.ctx, 20*time.Second)
	defer cancel()
	if _, err := h.chain.getEnvironment(directory.Mailbox).Dataflow.Compute(ctx, unstaged, dataflow.Results, 1); status.Code(err) != codes.Unavailable {
		t.Fatalf("Results error is %v, expected code Unavailable", err)
	}
}
