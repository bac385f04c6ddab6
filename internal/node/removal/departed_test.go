package removal_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestNodeThatLeftTheTopologyErasesItsReplica(t *testing.T) {
	t.Parallel()
	const hop = directory.Entry + 2
	cluster := startCluster(t, hop, 1)
	cluster.ChangeTopology(hop, func(topology *hushpb.Topology) {
		topology.Control = []string{"hop3-1", "hop3-2", cluster.AddNodes(topology, 1)[0]}
		topology.Workers, topology.Nodes = topology.Control, slices.Delete(topology.Nodes, 2, 3)
	})
	cluster.StartNode("hop3-4")
	nodetest.WaitUntil(t, "the successor is a scrubbed voter", func() bool {
		groups := cluster.GetNode("hop3-4").GetStatus().Groups
		return len(groups) == 1 && groups[0].Scrubbed && slices.Contains(groups[0].Voters, "hop3-4")
	})
	var err error
	if !testutil.PollUntil(4*observationTime, 50*time.Millisecond, func() bool { return !hasReplica(cluster, "hop3-3", role.ControlGroup) }) {
		err = errors.New("hop3-3 still holds its replica")
	}
	testutil.ExpectFailure(t, "a node that has left the topology keeps its keys and records", err)
}
