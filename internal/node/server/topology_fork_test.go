package server_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

// checkConflictingProposals proposes two topologies of one version through two replicas, which connect with dial.
func checkConflictingProposals(t *testing.T, dial transport.Dialer, expectedErr error) error {
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{hop}})
	// Gossip must not carry the first proposal to the second proposer.
	n.partitionNode("hop2-1", n.ListNodes(directory.Operators...)...)
	var proposers sync.WaitGroup
	for index, name := range []string{"hop2-1", "hop2-2"} {
		proposed := n.signMemberCount(hop, uint64(100+index))
		proposers.Go(func() {
			err := gossip.ProposeTopology(transport.WithDialer(t.Context(), dial), n.GetNodeStore(name), n.getEnvironment(name).Certificate, proposed, proposed.Control)
			if !errors.Is(err, expectedErr) {
				t.Errorf("the proposal through %s returned %v, expected %v", name, err, expectedErr)
			}
		})
	}
	proposers.Wait()
	gossip.RefreshStore(t.Context(), n.GetNodeStore("hop2-1"), n.getEnvironment("hop2-1").Certificate, []string{"hop2-2"})
	gossip.RefreshStore(t.Context(), n.GetNodeStore("hop2-2"), n.getEnvironment("hop2-2").Certificate, []string{"hop2-1"})
	if !proto.Equal(n.GetNodeStore("hop2-1").Topology(hop).Topology, n.GetNodeStore("hop2-2").Topology(hop).Topology) {
		return errors.New("two replicas keep different topologies of one version after a sync")
	}
	return nil
}

func TestTopologiesOfDistantReplicasConverge(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, checkConflictingProposals(t, func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(500 * time.Millisecond)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}, nil))
}

func TestTopologiesOfPartitionedReplicasConverge(t *testing.T) {
	t.Parallel()
	checkErr := checkConflictingProposals(t, func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }, gossip.ErrNoMajority)
	testutil.RequireNoError(t, checkErr)
}

// A forced publication and a bundle give a node a topology without a majority's agreement.
func TestTopologiesWithoutAMajorityConverge(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{hop}})
	adopted, forced := n.signMemberCount(hop, 100), n.signMemberCount(hop, 101)
	isolated := directory.NewStore(n.Network)
	testutil.RequireNoError(t, isolated.Merge(n.Store.Export(nil)))
	testutil.RequireNoError(t, isolated.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{forced.Signed}}))
	testutil.RequireNoError(t, n.GetNodeStore("hop2-1").Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{adopted.Signed}}))
	gossip.RefreshStore(t.Context(), isolated, n.getEnvironment("hop2-2").Certificate, []string{"hop2-1"})
	_ = n.GetNodeStore("hop2-1").Merge(isolated.Export(nil)) // It may refuse the conflicting topology.
	if !proto.Equal(isolated.Topology(hop).Topology, n.GetNodeStore("hop2-1").Topology(hop).Topology) {
		t.Error("two stores keep different topologies of one version after a sync")
	}
}

func TestTopologyOfAMajorityReplacesAForcedOne(t *testing.T) {
	t.Parallel()
	if actual := resolveFork(t, [3]uint64{100, 101, 101}); actual != 101 {
		t.Errorf("the member count is %d, expected the majority's 101", actual)
	}
}

func TestThreeForcedTopologiesConverge(t *testing.T) {
	t.Parallel()
	if actual := resolveFork(t, [3]uint64{102, 100, 101}); actual < 100 || actual > 102 {
		t.Errorf("the member count is %d, expected that of a forced topology", actual)
	}
}

// resolveFork gives each replica of a hop one of memberCounts, and the other operators the first.
// It returns the count on which all nodes then agree.
func resolveFork(t *testing.T, memberCounts [3]uint64) (agreedCount uint64) {
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{hop}})
	nodeNames, replicaNames := n.ListNodes(directory.Operators...), n.ListNodes(hop)
	for _, name := range nodeNames {
		n.StopNode(name)
	}
	for _, name := range nodeNames {
		cached, forced := directory.NewStore(n.Network), n.signMemberCount(hop, memberCounts[max(slices.Index(replicaNames, name), 0)])
		testutil.RequireNoError(t, errors.Join(gossip.LoadCache(cached, n.GetDataDirectory(name)),
			cached.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{forced.Signed}}), gossip.SaveCache(cached, n.GetDataDirectory(name))))
		n.StartNode(name)
	}
	nodetest.WaitUntil(t, "every node has the same topology", func() bool {
		agreedCount = n.GetNodeStore(replicaNames[0]).Topology(hop).ActiveMemberCount
		return !slices.ContainsFunc(nodeNames, func(name string) bool { return n.GetNodeStore(name).Topology(hop).ActiveMemberCount != agreedCount })
	})
	n.waitForCommit()
	return agreedCount
}

func TestFailedProposalDoesNotSupersedeALaterVersion(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	failed, request := proto.CloneOf(n.Store.Topology(hop).Topology), n.Store.Summarize()
	failed.Version += 2
	request.Proposed = &hushpb.PublicState{Topologies: []*hushpb.Signed{n.Network.Sign(n.IdentityKeys[hop], failed)}}
	testutil.RequireValue(hushrpc.NewGossipClient(testutil.RequireValue(n.getEnvironment("hop2-1").Pool.Dial("hop2-1"))).Sync(t.Context(), request))
	n.ChangeTopology(hop, func(topology *hushpb.Topology) { topology.ActiveMemberCount = 100 })
	proposed, store := n.signMemberCount(hop, 200), n.GetNodeStore("hop2-1")
	testutil.RequireNoError(t, gossip.ProposeTopology(t.Context(), store, n.getEnvironment("hop2-1").Certificate, proposed, proposed.Control))
	if actual := store.Topology(hop).ActiveMemberCount; actual != 200 {
		t.Errorf("the member count is %d, expected the last edit's 200", actual)
	}
}

// A replica that adopted a proposal could restart at another address, and so miss a concurrent proposal that then wins.
func TestReplicaReturnsItsFirstProposalWithoutAdoptingIt(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true})
	client, request := hushrpc.NewGossipClient(testutil.RequireValue(n.getEnvironment("hop2-1").Pool.Dial("hop2-1"))), n.Store.Summarize()
	for count := range uint64(2) {
		request.Proposed = &hushpb.PublicState{Topologies: []*hushpb.Signed{n.signMemberCount(hop, 100+count).Signed}}
		held := directory.NewStore(n.Network)
		testutil.RequireNoError(t, held.Merge(testutil.RequireValue(client.Sync(t.Context(), request)).Missing))
		if actual := held.Topology(hop).ActiveMemberCount; actual != 100 {
			t.Errorf("the answer has a member count of %d, expected the first proposal's 100", actual)
		}
	}
	if actual, expected := n.GetNodeStore("hop2-1").Topology(hop).Version, n.Store.Topology(hop).Version; actual != expected {
		t.Errorf("the replica uses version %d, expected %d", actual, expected)
	}
}

// signMemberCount returns the next version of operator's topology, with another member count.
func (n *testNetwork) signMemberCount(operator directory.Operator, count uint64) *directory.Topology {
	edited := proto.CloneOf(n.Store.Topology(operator).Topology)
	edited.Version, edited.ActiveMemberCount = edited.Version+1, count
	return testutil.RequireValue(n.Network.ParseTopology(n.Network.Sign(n.IdentityKeys[operator], edited)))
}
