package moderation_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestUnstartedShardDoesNotDelayTheAnsweredTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	waitForIntake := func() {
		expectedUnixMs := uint64(time.Now().UnixMilli())
		nodetest.WaitUntil(t, "the answered time advances", func() bool {
			return testutil.RequireValue(c.admin.GetSummary(c.ctx, nil)).IntakeUnixMs > expectedUnixMs
		})
	}
	waitForIntake()
	for _, isDraining := range []bool{true, false} {
		c.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) {
			topology.Shards = append(topology.Shards, &hushpb.Shard{Number: uint32(len(topology.Shards) + 1), Replicas: c.AddNodes(topology, 1), Draining: isDraining})
		})
		for _, name := range c.ListNodes(directory.Moderation) {
			nodetest.WaitUntil(t, name+" has the topology", func() bool {
				return c.GetNodeStore(name).Topology(directory.Mailbox).Version == c.Store.Topology(directory.Mailbox).Version
			})
		}
		waitForIntake()
	}
}

func TestStoppedShardWithAddressesDelaysTheAnsweredTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true, ShardCount: 2})
	c.WaitReady()
	for _, name := range c.Store.Topology(directory.Mailbox).FindShard(2).Replicas {
		c.StopNode(name)
	}
	stopUnixMs := uint64(time.Now().UnixMilli())
	if testutil.PollUntil(15*time.Second, 100*time.Millisecond, func() bool { return testutil.RequireValue(c.admin.GetSummary(c.ctx, nil)).IntakeUnixMs > stopUnixMs }) {
		t.Error("the answered time has passed the stop of a shard that can hold reports")
	}
}
