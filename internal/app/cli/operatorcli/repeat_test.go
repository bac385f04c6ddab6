package operatorcli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRepeatedAndOutdatedChanges(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	outdated := provision.Deployment(t.TempDir())
	testutil.PanicOnError(os.CopyFS(filepath.Join(string(outdated), "mailbox"), os.DirFS(filepath.Join(string(cluster.Deployment), "mailbox"))))

	// A file in place of the third node's data directory ends the first run after it has published.
	obstaclePath := cluster.GetDataDirectory("mailbox-6")
	testutil.PanicOnError(os.WriteFile(obstaclePath, nil, 0o600))
	if err := cluster.ChangeTopology(f.ctx, directory.Mailbox, func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3), Draining: true})
	}); err == nil {
		t.Fatal("the first run succeeded")
	}
	testutil.PanicOnError(os.Remove(obstaclePath))
	testutil.PanicOnError(cluster.KillNode("mailbox-5"))
	// As after 'hush cluster up', the third node runs with an empty directory.
	testutil.PanicOnError(cluster.StartNode("mailbox-6"))
	time.Sleep(2 * time.Second)
	reopened := testutil.RequireValue(localcluster.Open(string(cluster.Deployment), localcluster.Options{Attached: true}))
	testutil.PanicOnError(reopened.ApplyTopology(f.ctx, directory.Mailbox))
	if pid := testutil.RequireValue(cluster.FindProcess("mailbox-5")); pid == 0 {
		t.Fatal("the second run did not start mailbox-5")
	}
	testutil.PanicOnError(cluster.WaitReady(f.ctx))

	testutil.PanicOnError(os.CopyFS(filepath.Join(string(outdated), "public"), os.DirFS(filepath.Join(string(cluster.Deployment), "public"))))
	publish := []string{"operator", "publish", "mailbox", "--admin-address", testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "mailbox-1")).AdminAddress}
	f.expectFailure("based on version 1", append(publish, "--dir", string(outdated))...)
	f.runCommand(append(publish, "--dir", string(outdated))...)
	f.runCommand(append(publish, directoryFlag)...)
	if version := testutil.RequireValue(cluster.Deployment.LoadStore()).Topology(directory.Mailbox).Version; version != 2 {
		t.Errorf("the network has version %d, expected 2", version)
	}
}

func TestApplyMakesAWorkerAReplica(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	for _, edit := range []func(*hushpb.Topology){
		func(topology *hushpb.Topology) {
			topology.Workers = append(topology.Workers, provision.AddNodes(topology, 1)...)
		},
		func(topology *hushpb.Topology) { topology.Control = topology.Workers },
	} {
		testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Hops[1], edit))
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
	}
	nodetest.WaitUntil(t, "hop2-4 is a voter", func() bool {
		detail := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "hop2-4")).Detail
		return detail != nil && len(detail.Replicas) == 1 && len(detail.Replicas[0].Voters) == 4
	})
}

func TestUnpublishedVersionsRevertNoOtherChange(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	operator, adminAddress := directory.Hops[1], testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "hop2-1")).AdminAddress
	second := copyHopDirectory(t, cluster.Deployment)
	signTwice := func() {
		for range 2 {
			edited := testutil.RequireValue(second.LoadStore()).Topology(operator).Topology
			edited.ActiveMemberCount++
			testutil.PanicOnError(second.WriteTopology(edited))
			f.runCommand("operator", "sign", "hop2", "--dir", string(second))
		}
	}
	signTwice()
	testutil.PanicOnError(cluster.ChangeTopology(f.ctx, operator, func(topology *hushpb.Topology) { topology.Workers = topology.Workers[1:] }))
	f.expectFailure("repeat the edit", "operator", "sync", "--dir", string(second), "--admin-address", adminAddress)
	signTwice()
	f.runCommand("operator", "publish", "hop2", "--dir", string(second), "--admin-address", adminAddress)
	if published := testutil.RequireValue(second.LoadStore()).Topology(operator); published.Version != 4 || len(published.Workers) != 2 {
		t.Errorf("the network has %v, expected version 4 with 2 workers", published.Topology)
	}
}
