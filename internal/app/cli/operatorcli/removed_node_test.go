package operatorcli_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// writeThirdNodeReplacement edits the topology of hop, and publishes nothing.
func writeThirdNodeReplacement(cluster *localcluster.Cluster, hop directory.Operator) {
	topology := proto.CloneOf(cluster.Store.Topology(hop).Topology)
	name := provision.AddNodes(topology, 1)[0]
	topology.Control[2], topology.Workers[2], topology.Nodes = name, name, append(topology.Nodes[:2], topology.Nodes[3])
	testutil.PanicOnError(provision.AssignAddresses(topology, provision.AllocateLoopback))
	testutil.PanicOnError(cluster.Deployment.WriteTopology(topology))
}

func hasControlReplica(cluster *localcluster.Cluster, nodeName string) bool {
	_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(nodeName), role.ControlGroup.Name))
	return err == nil
}

func TestApplyErasesARemovedNodeOnceItsSuccessorHasTheState(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	writeThirdNodeReplacement(cluster, directory.Hops[1])
	f.runCommand("cluster", "apply", "hop2", directoryFlag)
	if hasControlReplica(cluster, "hop2-3") {
		t.Error("hop2-3 keeps its replica after 'cluster apply'")
	}

	// A file in place of the successor's data directory ends the command after it has published.
	testutil.PanicOnError(os.WriteFile(cluster.GetDataDirectory("hop3-4"), nil, 0o600))
	writeThirdNodeReplacement(cluster, directory.Hops[2])
	f.expectFailure("hop3-4", "cluster", "apply", "hop3", directoryFlag)
	testutil.PanicOnError(os.Remove(cluster.GetDataDirectory("hop3-4")))
	f.runCommand("cluster", "up", "--detach", directoryFlag)
	if hasControlReplica(cluster, "hop3-3") {
		t.Error("hop3-3 keeps its replica after 'cluster up' has completed the change")
	}
}

func TestApplyKeepsARemovedNodeUntilEveryReplicaConfirms(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	testutil.PanicOnError(cluster.KillNode("hop2-2"))
	writeThirdNodeReplacement(cluster, directory.Hops[1])
	testutil.PanicOnError(cluster.ApplyTopology(f.ctx, directory.Hops[1]))
	ctx, cancel := context.WithTimeout(f.ctx, 8*time.Second)
	defer cancel()
	if err := cluster.EraseRemovedNodes(ctx, directory.Hops[1]); err == nil || !hasControlReplica(cluster, "hop2-3") {
		t.Fatalf("EraseRemovedNodes returned %v without a quorum, expected an error and no erasure", err)
	}
	testutil.PanicOnError(cluster.StartNode("hop2-2"))
	f.runCommand("cluster", "apply", "hop2", directoryFlag)
	if hasControlReplica(cluster, "hop2-3") {
		t.Error("hop2-3 keeps its replica after the repeated 'cluster apply'")
	}
}
