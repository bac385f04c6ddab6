package operatorcli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// backUpEveryNode copies the data directories. Its result stops all nodes, restores the copies, and starts their nodes.
func (f fixture) backUpEveryNode(cluster *localcluster.Cluster) (restore func()) {
	names, backupRoot := cluster.ListNodes(), f.TempDir()
	copyDisks := func(sourceRoot, destinationRoot string) {
		testutil.PanicOnError(cluster.Stop())
		for _, name := range names {
			testutil.PanicOnError(os.RemoveAll(filepath.Join(destinationRoot, name)))
			testutil.PanicOnError(os.CopyFS(filepath.Join(destinationRoot, name), os.DirFS(filepath.Join(sourceRoot, name))))
		}
		testutil.PanicOnError(cluster.Start(names...))
	}
	dataRoot := filepath.Dir(cluster.GetDataDirectory(names[0]))
	copyDisks(dataRoot, backupRoot)
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	return func() { copyDisks(backupRoot, dataRoot) }
}

func TestRestoreFromBeforeNewHopKeys(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	c.deliverMessage()
	restore := f.backUpEveryNode(cluster)
	testutil.PanicOnError(cluster.Rebootstrap(directory.Hops[2], "", 2))
	c.deliverMessage()
	restore()
	id := testutil.RequireValue(c.sender.Send(c.id, "after the restore")).ID
	c.sentTexts = append(c.sentTexts, "after the restore")
	c.checkReceived()
	c.checkReportVerifies(id)
	file.checkDownload()
}

func TestRestoreFromBeforeAShardRemoval(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	changeTopology := func(edit func(*hushpb.Topology)) error { return cluster.ChangeTopology(f.ctx, directory.Mailbox, edit) }
	file := f.storeFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	c.deliverMessage()
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3), Draining: true})
	}))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	restore := f.backUpEveryNode(cluster)
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) {
		topology.Shards[0].Draining, topology.Shards[1].Draining = true, false
	}))
	removed := cluster.Store.Topology(directory.Mailbox).Shards[0]
	removeShard := func() {
		nodetest.WaitUntil(t, "mailbox shard 1 has drained", func() bool {
			time.Sleep(cluster.Network.RoundInterval) // Each attempt signs and syncs a topology.
			return changeTopology(func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] }) == nil
		})
	}
	removeShard()
	c.deliverMessage()

	restore()
	nodetest.WaitUntil(t, "the status names the missing shard", func() bool {
		status, _ := f.executeCommand([]string{"cluster", "status", directoryFlag})
		return strings.Contains(status, "the topology lacks shard 1")
	})
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) { topology.Shards = slices.Insert(topology.Shards, 0, removed) }))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	c.deliverMessage()
	c.checkReceived()
	removeShard()
	c.deliverMessage()
	c.checkReceived()
	file.checkDownload()
}
