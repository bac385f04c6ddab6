package removal_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

const departureHop = directory.Entry + 2

// replaceThirdNode replaces hop3-3 by hop3-4, which it does not start.
func replaceThirdNode(cluster *nodetest.Cluster) {
	cluster.ChangeTopology(departureHop, func(topology *hushpb.Topology) {
		topology.Control = []string{"hop3-1", "hop3-2", cluster.AddNodes(topology, 1)[0]}
		topology.Workers, topology.Nodes = topology.Control, slices.Delete(topology.Nodes, 2, 3)
	})
}

func waitForFailure(t *testing.T, cluster *nodetest.Cluster, nodeName, expected string) {
	t.Helper()
	nodetest.WaitUntil(t, nodeName+" says that it "+expected, func() bool { return strings.Contains(cluster.GetNode(nodeName).GetStatus().Failure, expected) })
}

func TestNodeThatLeftTheTopologyErasesItsReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, departureHop, 1)
	replaceThirdNode(cluster)
	requireKept(t, cluster, "hop3-3", role.ControlGroup)
	cluster.StartNode("hop3-4")
	waitUntilErased(t, cluster, "hop3-3", role.ControlGroup)
	waitForFailure(t, cluster, "hop3-3", "holds no replica")
}

func TestOutdatedRemovalErasesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, departureHop, 1)
	removal := proto.CloneOf(cluster.Store.Topology(departureHop).Topology)
	removal.Version++
	removal.Control, removal.Workers, removal.Nodes = removal.Control[:2], removal.Workers[:2], removal.Nodes[:2]
	signed := cluster.Network.Sign(cluster.IdentityKeys[departureHop], removal)
	// A running node could pass the removal to its peers, which would commit it.
	cluster.StopNode("hop3-3")
	cached := directory.NewStore(cluster.Network)
	testutil.RequireNoError(t, cached.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{signed}}))
	testutil.RequireNoError(t, gossip.SaveCache(cached, cluster.GetDataDirectory("hop3-3")))
	cluster.StartNode("hop3-3")
	waitForFailure(t, cluster, "hop3-3", "cannot erase its replicas yet")
	requireKept(t, cluster, "hop3-3", role.ControlGroup)
	cluster.ChangeTopology(departureHop, func(topology *hushpb.Topology) { topology.Version++ })
	cluster.WaitReady()
}

func TestDepartedNodeKeepsTheStateOfAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	checkEarlierIncarnationIsKept(t, replaceThirdNode)
}

func TestListedNodeKeepsTheStateOfAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	checkEarlierIncarnationIsKept(t, func(cluster *nodetest.Cluster) {
		cluster.ChangeTopology(departureHop, func(topology *hushpb.Topology) {
			topology.Control = []string{"hop3-1", "hop3-2", cluster.AddNodes(topology, 1)[0]}
		})
	})
}

func checkEarlierIncarnationIsKept(t *testing.T, replaceThirdReplica func(*nodetest.Cluster)) {
	cluster := startCluster(t, departureHop, 1)
	cluster.StopNode("hop3-1")
	cluster.StopNode("hop3-2")
	replaceThirdReplica(cluster)
	for _, nodeName := range cluster.Store.Topology(departureHop).Control {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetDataDirectory(nodeName)))
		testutil.RequireNoError(t, role.ControlGroup.Bootstrap(cluster.Store.Topology(departureHop), nodeName, cluster.GetDataDirectory(nodeName), 2))
		cluster.StartNode(nodeName)
	}
	cluster.WaitReady()
	requireKept(t, cluster, "hop3-3", role.ControlGroup)
}

func TestDepartedNodesKeepAShardThatOwnsAddresses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, directory.Mailbox, 2)
	waitForOwnerCount(t, cluster, 2)
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) {
		topology.Shards, topology.Nodes = topology.Shards[:1], topology.Nodes[:3]
	})
	requireKept(t, cluster, "mailbox-4", role.ShardGroup(2))
}
