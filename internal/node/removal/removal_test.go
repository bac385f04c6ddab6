package removal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// observationTime spans several checks of a node that holds a removed replica.
const observationTime = 4 * time.Second

func startCluster(t *testing.T, replicated directory.Operator, shardCount int) *nodetest.Cluster {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: []directory.Operator{replicated}, ShardCount: shardCount})
	cluster.WaitReady()
	return cluster
}

func hasReplica(cluster *nodetest.Cluster, nodeName string, group role.Group) bool {
	_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(nodeName), group.Name))
	return err == nil
}

func requireKept(t *testing.T, cluster *nodetest.Cluster, nodeName string, group role.Group) {
	t.Helper()
	if testutil.PollUntil(observationTime, 50*time.Millisecond, func() bool { return !hasReplica(cluster, nodeName, group) }) {
		t.Fatalf("node %s erased its replica of group %s, which is still needed", nodeName, group.Name)
	}
}

func waitUntilErased(t *testing.T, cluster *nodetest.Cluster, nodeName string, group role.Group) {
	t.Helper()
	nodetest.WaitUntil(t, nodeName+" has erased its replica of "+group.Name, func() bool { return !hasReplica(cluster, nodeName, group) })
}

func waitForOwnerCount(t *testing.T, cluster *nodetest.Cluster, expected int) {
	t.Helper()
	nodetest.WaitUntil(t, fmt.Sprint(expected, " shards own addresses"), func() bool {
		for _, family := range testutil.RequireValue(cluster.GetNode("mailbox-1").Gather()) {
			if family.GetName() == "hush_mailbox_shard_partitions" {
				return len(family.Metric) == expected
			}
		}
		return false
	})
}

func TestMovedReplicaIsErasedOnceItsSuccessorHasTheState(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 2
	cluster := startCluster(t, hop, 1)
	cluster.ChangeTopology(hop, func(topology *hushpb.Topology) {
		topology.Control = []string{"hop3-1", "hop3-2", cluster.AddNodes(topology, 1)[0]}
	})
	requireKept(t, cluster, "hop3-3", role.ControlGroup)
	cluster.StartNode("hop3-4")
	waitUntilErased(t, cluster, "hop3-3", role.ControlGroup)
	cluster.WaitReady()
}

func TestRemovedMailboxShardIsErasedOnlyWithoutAddresses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, directory.Mailbox, 2)
	waitForOwnerCount(t, cluster, 2)
	shard := proto.CloneOf(cluster.Store.Topology(directory.Mailbox).Shards[1])
	removeShard := func(topology *hushpb.Topology) { topology.Shards = topology.Shards[:1] }

	// A restore of the disks under a newer topology has the same effect as this premature removal.
	cluster.ChangeTopology(directory.Mailbox, removeShard)
	requireKept(t, cluster, "mailbox-4", role.ShardGroup(2))

	shard.Draining = true
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.Shards = append(topology.Shards, shard) })
	waitForOwnerCount(t, cluster, 1)
	cluster.ChangeTopology(directory.Mailbox, removeShard)
	for _, nodeName := range shard.Replicas {
		waitUntilErased(t, cluster, nodeName, role.ShardGroup(2))
	}
}

func TestRemovedEntryShardIsErasedOnceEveryControlReplicaAgrees(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, directory.Entry, 2)
	// The stopped replica could hold a newer topology.
	cluster.StopNode("hop1-3")
	cluster.ChangeTopology(directory.Entry, func(topology *hushpb.Topology) { topology.Shards = topology.Shards[:1] })
	requireKept(t, cluster, "hop1-4", role.ShardGroup(2))
	cluster.StartNode("hop1-3")
	waitUntilErased(t, cluster, "hop1-4", role.ShardGroup(2))
}
