package operatorcli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// Only the mailbox tier is restored, so it halts. The author never returns, so only the restored shard has the text.
func TestAcceptedLossKeepsARestoredShard(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	changeTopology := func(edit func(*hushpb.Topology)) error { return cluster.ChangeTopology(f.ctx, directory.Mailbox, edit) }
	file := f.storeFile(f.createInvite(cluster))
	inviteCode := f.createInvite(cluster)
	c := &conversation{fixture: f, sender: f.startConversation(inviteCode).sender}
	c.recipient = testutil.RequireValue(client.Join(f.ctx, client.Options{}, inviteCode, "Absent"))
	defer c.recipient.Close()
	c.id = testutil.RequireValue(harness.Introduce(c.sender, c.recipient))
	c.deliverMessage()
	testutil.PanicOnError(c.sender.Close())
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3), Draining: true})
	}))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	dataRoot, backupRoot := filepath.Dir(cluster.GetDataDirectory("mailbox-1")), t.TempDir()
	copyDisks := func(sourceRoot, destinationRoot string) {
		for _, node := range cluster.Store.Topology(directory.Mailbox).Nodes {
			testutil.PanicOnError(cluster.KillNode(node.Name))
			testutil.PanicOnError(os.RemoveAll(filepath.Join(destinationRoot, node.Name)))
			testutil.PanicOnError(os.CopyFS(filepath.Join(destinationRoot, node.Name), os.DirFS(filepath.Join(sourceRoot, node.Name))))
		}
		testutil.PanicOnError(cluster.Start())
	}
	copyDisks(dataRoot, backupRoot)
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) {
		topology.Shards[0].Draining, topology.Shards[1].Draining = true, false
	}))
	removed := cluster.Store.Topology(directory.Mailbox).Shards[0]
	nodetest.WaitUntil(t, "mailbox shard 1 has drained", func() bool {
		time.Sleep(cluster.Network.RoundInterval) // Each attempt signs and syncs a topology.
		return changeTopology(func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] }) == nil
	})

	copyDisks(backupRoot, dataRoot)
	var status *daemon.Status
	waitForCause := func(expected string) {
		nodetest.WaitUntil(t, "the status says "+expected, func() bool {
			status = testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "mailbox-1")).Detail
			return status != nil && strings.Contains(status.ExplainRecovery(), expected)
		})
	}
	waitForCause("publish accepted_loss_round")
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) { topology.AcceptedLossRound = status.Round }))
	time.Sleep(3 * time.Second) // Control must not resume without the shard.
	waitForCause("the topology lacks shard 1")
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) { topology.Shards = slices.Insert(topology.Shards, 0, removed) }))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	go func() { _ = c.recipient.Run(f.ctx) }()
	c.checkReceived()
	file.checkDownload()
}
