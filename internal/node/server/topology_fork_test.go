package server_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestTopologiesOfPartitionedReplicasConverge(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{hop}})
	n.partitionNode("hop2-1", n.ListNodes(directory.Operators...)...)
	for index, name := range []string{"hop2-1", "hop2-2"} {
		edited := proto.CloneOf(n.Store.Topology(hop).Topology)
		edited.Version, edited.ActiveMemberCount = edited.Version+1, uint64(100+index)
		proposed := testutil.RequireValue(n.Network.ParseTopology(n.Network.Sign(n.IdentityKeys[hop], edited)))
		// With a timeout of 0, no other replica receives the proposal.
		testutil.RequireNoError(t, gossip.ProposeTopology(t.Context(), n.GetNodeStore(name), n.getEnvironment(name).Certificate, name, proposed, 0))
	}
	gossip.RefreshStore(t.Context(), n.GetNodeStore("hop2-1"), n.getEnvironment("hop2-1").Certificate, []string{"hop2-2"})
	gossip.RefreshStore(t.Context(), n.GetNodeStore("hop2-2"), n.getEnvironment("hop2-2").Certificate, []string{"hop2-1"})

	var checkErr error
	if !proto.Equal(n.GetNodeStore("hop2-1").Topology(hop).Topology, n.GetNodeStore("hop2-2").Topology(hop).Topology) {
		checkErr = errors.New("two replicas keep different topologies of one version after a sync")
	}
	testutil.ExpectFailure(t, "edits that are published on both sides of a partition fork the topology", checkErr)
}
