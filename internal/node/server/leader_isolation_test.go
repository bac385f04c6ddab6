package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func (n *testNetwork) isLeader(nodeName string, group role.Group) bool {
	return slices.ContainsFunc(n.getEnvironment(nodeName).Replicas.Statuses(), func(status replica.Status) bool { return status.Name == group.Name && status.IsLeader })
}

func TestModerationLeaderThatCannotReachAMailboxGroupResigns(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]role.Group{"control": role.ControlGroup, "shard": role.ShardGroup(2)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox, directory.Moderation}, ShardCount: 2})
			n.electLeader("moderation-2", role.ControlGroup)
			n.partitionNode("moderation-2", group.ListMembers(n.Store.Topology(directory.Mailbox))...)
			nodetest.WaitUntil(t, "another replica leads moderation", func() bool {
				return n.isLeader("moderation-1", role.ControlGroup) || n.isLeader("moderation-3", role.ControlGroup)
			})
		})
	}
}

func TestMigrationEndsWhileTheTargetsLeaderCannotReachTheSource(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}, ShardCount: 2})
	n.electLeader("mailbox-1", role.ShardGroup(1))
	n.partitionNode("mailbox-1", "mailbox-4", "mailbox-5", "mailbox-6")
	n.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	env := n.getEnvironment("moderation-1")
	connection := testutil.RequireValue(env.Pool.Dial("mailbox-2"))
	nodetest.WaitUntil(t, "shard 2 has drained", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		decision, _, err := env.FetchDecision(ctx, connection, 0, (*hushpb.Decision).GetCommitted)
		return err == nil && slices.Equal(decision.MailboxShards, []uint32{1})
	})
}

func TestLeadershipReachesTheOnlyConnectedReplica(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Moderation}})
	n.electLeader("moderation-1", role.ControlGroup)
	n.partitionNode("moderation-1", "mailbox-1")
	n.partitionNode("moderation-2", "mailbox-1")
	getTerm := func() uint64 { return n.GetNode("moderation-3").GetStatus().Groups[0].Term }
	firstTerm := getTerm()
	const maxElectionCount = 8
	nodetest.WaitUntil(t, "moderation-3 leads", func() bool {
		if getTerm() > firstTerm+maxElectionCount {
			t.Fatalf("moderation-3 won none of %d elections", maxElectionCount)
		}
		return n.isLeader("moderation-3", role.ControlGroup)
	})
}
