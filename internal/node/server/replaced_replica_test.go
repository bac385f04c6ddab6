package server_test

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestStatusNamesAnAwaitedVoterThatTheTopologyLacks(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 1
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{hop}})
	for _, name := range n.ListNodes(hop) {
		n.StopNode(name)
	}
	n.ChangeTopology(hop, func(topology *hushpb.Topology) {
		topology.Nodes, topology.Control, topology.Workers = topology.Nodes[:2], topology.Control[:2], topology.Workers[:2]
	})
	n.StartNode("hop2-1")
	nodetest.WaitUntil(t, "the replica has read its membership", func() bool {
		groups := n.GetNode("hop2-1").GetStatus().Groups
		return len(groups) == 1 && len(groups[0].Voters) == 3
	})
	if peers := n.GetNode("hop2-1").GetStatus().Peers; !slices.Contains(peers, "hop2-3") {
		t.Errorf("the unreachable peers are %v, expected hop2-3 among them", peers)
	}
}
