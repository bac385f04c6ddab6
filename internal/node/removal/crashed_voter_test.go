package removal_test

import (
	"os"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// hop3-2 returns without a clean stop, so its recovery needs hop3-3, which the topology has removed from the group meanwhile.
func TestCrashedVoterRecoversAfterAnotherWasReplaced(t *testing.T) {
	t.Parallel()
	for name, replaceThirdReplica := range map[string]func(*nodetest.Cluster){
		"the node has left the topology": replaceThirdNode,
		"the node has only left the group": func(cluster *nodetest.Cluster) {
			cluster.ChangeTopology(departureHop, func(topology *hushpb.Topology) {
				topology.Control = []string{"hop3-1", "hop3-2", cluster.AddNodes(topology, 1)[0]}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, departureHop, 1)
			dataDirectory, crashedDisk := cluster.GetDataDirectory("hop3-2"), t.TempDir()
			cluster.StopNode("hop3-2")
			testutil.RequireNoError(t, os.CopyFS(crashedDisk, os.DirFS(dataDirectory)))
			cluster.StartNode("hop3-2") // This consumes the clean stop that the copy holds.
			cluster.WaitReady()
			cluster.StopNode("hop3-2")
			testutil.RequireNoError(t, os.RemoveAll(dataDirectory))
			testutil.RequireNoError(t, os.CopyFS(dataDirectory, os.DirFS(crashedDisk)))

			replaceThirdReplica(cluster)
			nodetest.WaitUntil(t, "the group has no quorum", func() bool {
				groups := cluster.GetNode("hop3-1").GetStatus().Groups
				return len(groups) == 1 && !groups[0].Ready
			})
			cluster.StartNode("hop3-2")
			cluster.StartNode("hop3-4")
			nodetest.WaitUntil(t, "the successor is a voter", func() bool {
				groups := cluster.GetNode("hop3-2").GetStatus().Groups
				return len(groups) == 1 && groups[0].Ready && slices.Contains(groups[0].Voters, "hop3-4")
			})
			nodetest.WaitUntil(t, "hop3-3 has erased its replica", func() bool { return !hasReplica(cluster, "hop3-3", role.ControlGroup) })
		})
	}
}
