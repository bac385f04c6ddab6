package operatorcli_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestUpCompletesAnInterruptedApply(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	addShard := func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3), Draining: true})
	}

	// Files in place of the new nodes' data directories end the call after it has published.
	newNodes := []string{"mailbox-4", "mailbox-5", "mailbox-6"}
	for _, name := range newNodes {
		testutil.PanicOnError(os.WriteFile(cluster.GetDataDirectory(name), nil, 0o600))
	}
	if cluster.ChangeTopology(f.ctx, directory.Mailbox, addShard) == nil {
		t.Fatal("ChangeTopology succeeded, expected a failed bootstrap")
	}
	for _, name := range newNodes {
		testutil.PanicOnError(os.Remove(cluster.GetDataDirectory(name)))
	}
	f.runCommand("cluster", "up", "--detach", directoryFlag)

	// These are the files of a call that was killed between signing and publishing.
	previous := cluster.Store.Topology(directory.Entry)
	testutil.PanicOnError(os.WriteFile(filepath.Join(string(cluster.Deployment), "run", "hop1.applied"), hushpb.Marshal(previous.Signed), 0o600))
	edited := proto.CloneOf(previous.Topology)
	addShard(edited)
	testutil.PanicOnError(provision.AssignAddresses(edited, provision.AllocateLoopback))
	testutil.PanicOnError(cluster.Deployment.WriteTopology(edited))
	testutil.RequireValue(cluster.Deployment.SignTopology(cluster.Network, directory.Entry, nil))
	edited.ActiveMemberCount++
	testutil.PanicOnError(cluster.Deployment.WriteTopology(edited))
	f.runCommand("cluster", "up", "--detach", directoryFlag)
	testutil.PanicOnError(cluster.Reload())
	if version := cluster.Store.Topology(directory.Entry).Version; version != 2 {
		t.Errorf("the entry's topology has version %d, expected 2: 'cluster up' must sign no later edit", version)
	}
}

func TestFailedApplyBlocksNoOtherNode(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	testutil.PanicOnError(os.WriteFile(cluster.GetDataDirectory("mailbox-4"), nil, 0o600))
	err := cluster.ChangeTopology(f.ctx, directory.Mailbox, func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3), Draining: true})
	})
	if err == nil {
		t.Fatal("ChangeTopology succeeded, expected a failed bootstrap")
	}
	testutil.PanicOnError(cluster.StopNode("hop2-1"))
	f.runCommand("cluster", "start", "hop2-1", directoryFlag)
}

func TestRevertingAFailedApplyStopsItsNewNodes(t *testing.T) { checkRevertedApply(t, 2) }

func TestRevertingAFailedReplacementOfTheFirstReplica(t *testing.T) { checkRevertedApply(t, 0) }

func checkRevertedApply(t *testing.T, replicaIndex int) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	original := proto.CloneOf(cluster.Store.Topology(directory.Hops[2]).Topology)
	testutil.PanicOnError(os.WriteFile(cluster.GetDataDirectory(fmt.Sprint("hop3-", len(original.Nodes)+2)), nil, 0o600))
	var added *hushpb.Node
	err := cluster.ChangeTopology(f.ctx, original.Operator, func(topology *hushpb.Topology) {
		topology.Workers = append(topology.Workers, provision.AddNodes(topology, 2)...)
		added = topology.Nodes[len(original.Nodes)]
	})
	if err == nil {
		t.Fatal("ChangeTopology succeeded, expected a failed start")
	}
	adminAddress := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, added.Name)).AdminAddress
	testutil.PanicOnError(cluster.ChangeTopology(f.ctx, original.Operator, func(topology *hushpb.Topology) {
		topology.Nodes, topology.Workers = original.Nodes, original.Workers
	}))
	if connection, err := new(net.Dialer).DialContext(f.ctx, "tcp", adminAddress); err == nil {
		testutil.PanicOnError(connection.Close())
		t.Errorf("node %s still runs", added.Name)
	}

	// This change stops a replica, and cannot start its replacement.
	replaced := original.Nodes[replicaIndex].Name
	testutil.PanicOnError(os.WriteFile(cluster.GetDataDirectory("hop3-new"), nil, 0o600))
	err = cluster.ChangeTopology(f.ctx, original.Operator, func(topology *hushpb.Topology) {
		topology.Nodes[replicaIndex].Name, topology.Control[replicaIndex], topology.Workers[replicaIndex] = "hop3-new", "hop3-new", "hop3-new"
		topology.Nodes[replicaIndex].Address = ""
	})
	if err == nil || testutil.RequireValue(cluster.FindProcess(replaced)) != 0 {
		t.Fatalf("ChangeTopology returned %v, expected a failed start and a stop of %s", err, replaced)
	}
	testutil.PanicOnError(cluster.ChangeTopology(f.ctx, original.Operator, func(topology *hushpb.Topology) {
		topology.Nodes, topology.Control, topology.Workers = original.Nodes, original.Control, original.Workers
	}))
	if testutil.RequireValue(cluster.FindProcess(replaced)) == 0 {
		t.Errorf("node %s is still down", replaced)
	}
}
