package removal_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// replaceShardReplica gives mailbox-3's replicas of shard 1 to mailbox-4, and all of its others too if it leavesTopology.
func replaceShardReplica(cluster *nodetest.Cluster, leavesTopology bool) {
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) {
		topology.Shards[0].Replicas = []string{"mailbox-1", "mailbox-2", cluster.AddNodes(topology, 1)[0]}
		if leavesTopology {
			topology.Control, topology.Nodes = topology.Shards[0].Replicas, slices.Delete(topology.Nodes, 2, 3)
		}
	})
}

func hasChunkReplica(cluster *nodetest.Cluster, nodeName string, condition func(replica.Status) bool) bool {
	return slices.ContainsFunc(cluster.GetNode(nodeName).GetStatus().Groups, func(status replica.Status) bool {
		return status.Name == role.ChunkGroup(1).Name && condition(status)
	})
}

func waitForChunkVoter(t *testing.T, cluster *nodetest.Cluster) {
	t.Helper()
	nodetest.WaitUntil(t, "the successor is a voter of the chunk store", func() bool {
		return hasChunkReplica(cluster, "mailbox-2", func(status replica.Status) bool {
			return status.Ready && slices.Contains(status.Voters, "mailbox-4")
		})
	})
}

func TestCrashedChunkReplicaRecoversAfterAnotherWasReplaced(t *testing.T) {
	t.Parallel()
	for name, leavesTopology := range map[string]bool{"the node has left the topology": true, "the node has only left the shard": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, directory.Mailbox, 1)
			dataDirectory, crashedDisk := cluster.GetDataDirectory("mailbox-2"), t.TempDir()
			cluster.StopNode("mailbox-2")
			testutil.RequireNoError(t, os.CopyFS(crashedDisk, os.DirFS(dataDirectory)))
			cluster.StartNode("mailbox-2") // This consumes the clean stop that the copy holds.
			cluster.WaitReady()
			cluster.StopNode("mailbox-2")
			testutil.RequireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(crashedDisk))))

			replaceShardReplica(cluster, leavesTopology)
			nodetest.WaitUntil(t, "the chunk store has no quorum", func() bool {
				return !hasChunkReplica(cluster, "mailbox-1", func(status replica.Status) bool { return status.Ready })
			})
			cluster.StartNode("mailbox-2")
			cluster.StartNode("mailbox-4")
			waitForChunkVoter(t, cluster)
			waitUntilErased(t, cluster, "mailbox-3", role.ShardGroup(1))
		})
	}
}

func TestRemovedNodeKeepsAChunkStoreThatWasBootstrappedWithoutIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, directory.Mailbox, 1)
	cluster.StopNode("mailbox-3")
	replaceShardReplica(cluster, false)
	options := daemon.BootstrapOptions{RaftGroups: []string{role.ChunkGroup(1).Name}, Incarnation: 2, DiscardState: true}
	topology := cluster.Store.Topology(directory.Mailbox)
	for _, name := range topology.Shards[0].Replicas {
		cluster.StopNode(name)
		testutil.RequireNoError(t, daemon.Bootstrap(topology, name, cluster.GetDataDirectory(name), options))
	}
	for _, name := range cluster.ListNodes(directory.Mailbox) {
		cluster.StartNode(name)
	}
	cluster.WaitReady()
	waitForChunkVoter(t, cluster)
	requireKept(t, cluster, "mailbox-3", role.ChunkGroup(1))
}
