package server_test

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func isListening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestNodeListensAtANewPublicAddress(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	address := testutil.RequireValue(provision.AllocateLoopback(nil))
	n.ChangeTopology(directory.Entry, func(topology *hushpb.Topology) { topology.Nodes[0].PublicAddress = address })
	nodetest.WaitUntil(t, "the entry listens at its new address", func() bool { return isListening(address) })
}

// startWithBundle runs a node whose files hold only bundle. It returns the topology version of each start of its roles.
func (n *testNetwork) startWithBundle(nodeName string, bundle *hushpb.PublicState) (started *node.Node, versions chan uint64) {
	key := n.IdentityKeys[testutil.RequireValue(directory.ParseNodeOperator(nodeName))]
	store, versions := directory.NewStore(n.Network), make(chan uint64, 1024)
	testutil.RequireNoError(n.t, store.Merge(bundle))
	started = testutil.RequireValue(node.New(node.Config{
		Name: nodeName, Store: store, IdentityKey: key, Certificate: testutil.RequireValue(identitytls.IssueCertificate(key, nodeName)),
		DataDirectory: n.GetDataDirectory(nodeName), Logger: slog.New(slog.DiscardHandler),
		BuildRoles: func(env *role.Environment) ([]role.Role, error) {
			versions <- env.Topology().Version
			return server.BuildRoles(env)
		},
	}))
	var running sync.WaitGroup
	running.Go(func() { started.Run(n.t.Context()) })
	n.t.Cleanup(running.Wait)
	return started, versions
}

// A second start would lack the confirmation of its clean stop, which a witness gives only once.
func TestNodeWithAnOldBundleStartsItsRolesOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true, ShardCount: 2})
	bundle := n.Store.Export(nil)
	n.ChangeTopology(directory.Entry, func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] })
	nodetest.WaitUntil(t, "the node has dropped its shard", func() bool { return len(n.GetNode("hop1-1").GetStatus().Groups) == 2 })
	n.StopNode("hop1-1")
	started, versions := n.startWithBundle("hop1-1", bundle)
	nodetest.WaitUntil(t, "the node is ready", func() bool { return started.GetStatus().Ready })
	if len(versions) != 1 {
		t.Errorf("the roles started %d times, expected once", len(versions))
	}
}

func TestWorkerFindsControlReplicasThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	n.ChangeTopology(hop, func(topology *hushpb.Topology) { n.AddNodes(topology, 1) })
	worker, _ := n.startWithBundle("hop2-2", n.Store.Export(nil))
	nodetest.WaitUntil(t, "the worker is ready", func() bool { return worker.GetStatus().Ready })
	n.StopNode("hop2-1")
	nodetest.WaitUntil(t, "the worker is not ready without its control replica", func() bool { return !worker.GetStatus().Ready })
	n.ChangeTopology(hop, func(topology *hushpb.Topology) {
		topology.Nodes[0].Address = testutil.RequireValue(provision.AllocateLoopback(nil))
	})
	n.StartNode("hop2-1")
	testutil.RequireNoError(t, n.GetNodeStore("hop3-1").Merge(n.Store.Export(nil))) // As hush operator sync does.
	nodetest.WaitUntil(t, "the worker has found the new address", func() bool { return worker.GetStatus().Ready })
}

func TestNodeThatCannotListenLearnsItsCorrectedAddress(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	n.ChangeTopology(hop, func(topology *hushpb.Topology) { n.AddNodes(topology, 1) })
	defer testutil.RequireValue(net.Listen("tcp", n.Store.Topology(hop).FindNode("hop2-2").Address)).Close()
	worker, _ := n.startWithBundle("hop2-2", n.Store.Export(nil))
	nodetest.WaitUntil(t, "the worker has failed", func() bool { return worker.GetStatus().Failure != "" })
	n.ChangeTopology(hop, func(topology *hushpb.Topology) {
		topology.Nodes[1].Address = testutil.RequireValue(provision.AllocateLoopback(nil))
	})
	nodetest.WaitUntil(t, "the worker is ready", func() bool { return worker.GetStatus().Ready })
}
