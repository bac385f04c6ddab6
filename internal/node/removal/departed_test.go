package removal_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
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
	nodetest.WaitUntil(t, "the successor is a scrubbed voter", func() bool {
		groups := cluster.GetNode("hop3-4").GetStatus().Groups
		return len(groups) == 1 && groups[0].Scrubbed && slices.Contains(groups[0].Voters, "hop3-4")
	})
	if !testutil.PollUntil(4*observationTime, 50*time.Millisecond, func() bool { return !hasReplica(cluster, "hop3-3", role.ControlGroup) }) {
		t.Fatalf("hop3-3 still holds its replica after %v", 4*observationTime)
	}
	waitForFailure(t, cluster, "hop3-3", "holds no replica")
}

// signThirdNodeRemoval returns a topology without hop3-3, which it does not publish.
func signThirdNodeRemoval(cluster *nodetest.Cluster) *hushpb.PublicState {
	removal := proto.CloneOf(cluster.Store.Topology(departureHop).Topology)
	removal.Version++
	removal.Control, removal.Workers, removal.Nodes = removal.Control[:2], removal.Workers[:2], removal.Nodes[:2]
	return &hushpb.PublicState{Topologies: []*hushpb.Signed{cluster.Network.Sign(cluster.IdentityKeys[departureHop], removal)}}
}

// blockableConn delivers no data that arrives once isBlocked holds.
type blockableConn struct {
	net.Conn
	isBlocked func() bool
}

func (c blockableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isBlocked() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return count, err
}

func TestOutdatedRemovalErasesNothing(t *testing.T) {
	t.Parallel()
	var blockedAddress atomic.Value
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return blockableConn{conn, func() bool { return blockedAddress.Load() == address }}, nil
	}
	cluster := nodetest.Start(t, nodetest.Options{
		BuildRoles: server.BuildRoles, ReplicatedOperators: []directory.Operator{departureHop}, NewDialer: func(string) transport.Dialer { return dial },
	})
	cluster.WaitReady()
	// A peer that pulled the removal from hop3-3 would make it current. The calls of hop3-3 still succeed.
	blockedAddress.Store(cluster.Store.Topology(departureHop).FindNode("hop3-3").Address)
	testutil.RequireNoError(t, cluster.GetNodeStore("hop3-3").Merge(signThirdNodeRemoval(cluster)))
	waitForFailure(t, cluster, "hop3-3", "was removed from the topology")
	blockedAddress.Store("")
	checkOutdatedRemoval(t, cluster)
}

func TestCachedOutdatedRemovalErasesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, departureHop, 1)
	cluster.StopNode("hop3-3")
	cached := directory.NewStore(cluster.Network)
	testutil.RequireNoError(t, cached.Merge(signThirdNodeRemoval(cluster)))
	testutil.RequireNoError(t, gossip.SaveCache(cached, cluster.GetDataDirectory("hop3-3")))
	cluster.StartNode("hop3-3")
	checkOutdatedRemoval(t, cluster)
}

func checkOutdatedRemoval(t *testing.T, cluster *nodetest.Cluster) {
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
