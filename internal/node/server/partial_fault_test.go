package server_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestRestartedMailboxLeaderThatCannotReachTheEntryResigns(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}})
	n.StopNode("mailbox-1")
	n.partitionNode("mailbox-1", "hop1-1")
	n.StartNode("mailbox-1")
	n.electLeader("mailbox-1", role.ControlGroup)
	n.waitForCommit()
}

func TestRoundsIncludeAShardThatOnlyTheLeaderCannotReach(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Entry}, ShardCount: 2})
	n.electLeader("hop1-1", role.RoundsGroup)
	n.partitionNode("hop1-1", "hop1-4", "hop1-5", "hop1-6")
	// The reports that the leader received itself have expired by then.
	afterRound := n.Network.RoundAt(time.Now().Add(5 * time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	connection := testutil.RequireValue(n.getEnvironment("hop1-2").Pool.Dial("hop1-2"))
	plans := testutil.RequireValue(hushrpc.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{AfterRound: afterRound}))
	for hasShard := map[uint64]bool{}; !hasShard[n.committedRound.Load()]; {
		response, err := plans.Recv()
		if err != nil {
			t.Fatalf("no round with shard 2 has committed: %v", err)
		}
		hasShard[response.Plan.GetRound()] = slices.Contains(response.Plan.GetEntryShards(), 2)
	}
}

func TestRoundsCommitWhileMostWorkersOfAHopAreDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	n.ChangeTopology(directory.Entry+2, func(topology *hushpb.Topology) {
		topology.Workers = append(n.AddNodes(topology, 7), topology.Workers...)
	})
	nodetest.WaitUntil(t, "the plans name the 7 unavailable workers", func() bool { return n.GetMetric("hop1-1", "hush_entry_unavailable_workers", "") == 7 })
	n.waitForCommit()
}

func TestOneFastMailboxClockConfirmsNoFutureRound(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}})
	setOffset := func(offset time.Duration) {
		n.GetNode("mailbox-2").Clock.SetWallOffset(offset)
		n.GetNode("hop1-1").Clock.SetWallOffset(offset)
	}
	setOffset(time.Hour)
	nodetest.WaitUntil(t, "the entry's time is ahead", func() bool { return time.Until(n.GetNode("hop1-1").Clock.Now()) > time.Minute })
	time.Sleep(8 * n.Network.RoundInterval)
	setOffset(0)
	n.waitForCommit()
}

func TestHopPublishesKeysWhileItsLeaderCannotReachModeration(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.EpochRounds, parameters.OnionKeyRounds = 8, 8
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Entry + 2}, Parameters: parameters})
	n.electLeader("hop3-1", role.ControlGroup)
	n.partitionNode("hop3-1", "moderation-1")
	unpublishedEpoch := n.Network.EpochOf(n.Network.RoundAt(time.Now())) + directory.PublishedEpochs
	nodetest.WaitUntil(t, "a round of an epoch that was unpublished commits", func() bool { return n.Network.EpochOf(n.committedRound.Load()) >= unpublishedEpoch })
	// A leader that generated one epoch's keys for each timeout of a publication would have fallen behind by then.
	nodetest.WaitUntil(t, "the last of a later epoch's coming epochs has a directory", func() bool {
		epoch := n.Network.EpochOf(n.Network.RoundAt(time.Now()))
		return epoch >= unpublishedEpoch+2 && n.GetNodeStore("moderation-1").FindNewestDirectory((epoch+directory.PublishedEpochs-1)*parameters.EpochRounds) != nil
	})
}

func TestHopErasesKeysWhileItsLeaderCannotReachTheMailbox(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.EpochRounds, parameters.OnionKeyRounds = 64, 8
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Entry + 2}, Parameters: parameters})
	n.electLeader("hop3-1", role.ControlGroup)
	n.partitionNode("hop3-1", "mailbox-1")
	client := hushrpc.NewHopControlClient(testutil.RequireValue(n.getEnvironment("hop3-1").Pool.Dial("hop3-1")))
	request := &hushpb.GetRoundKeysRequest{Round: n.committedRound.Load()}
	nodetest.WaitUntil(t, "the leader has erased the onion key of a committed round", func() bool {
		_, err := client.GetRoundKeys(t.Context(), request)
		return err != nil && strings.Contains(err.Error(), "no onion key")
	})
}
