package operatorcli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// wipeDisks restarts all of an operator's nodes with empty data directories.
func wipeDisks(cluster *localcluster.Cluster, operator directory.Operator) {
	for _, node := range cluster.Store.Topology(operator).Nodes {
		testutil.PanicOnError(cluster.KillNode(node.Name))
		testutil.PanicOnError(os.RemoveAll(cluster.GetDataDirectory(node.Name)))
	}
	testutil.PanicOnError(cluster.Start())
}

func TestRebootstrapHops(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	file := f.storeFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	earlierID := c.deliverMessage()
	for _, operator := range []directory.Operator{directory.Hops[2], directory.Entry} {
		group := directory.FormatOperator(operator)
		wipeDisks(cluster, operator)
		if status := f.runCommand("cluster", "status", directoryFlag); !strings.Contains(status, "Problem: "+group+" control has no quorum") {
			t.Fatalf("the status does not name %s:\n%s", group, status)
		}
		f.expectFailure("--discard-state", "cluster", "rebootstrap", directoryFlag, group)
		testutil.PanicOnError(cluster.Rebootstrap(operator, "", 2))
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
	}
	laterID := c.deliverMessage()
	c.checkReceived()
	c.checkReportVerifies(earlierID)
	c.checkReportVerifies(laterID)
	file.checkDownload()
}

func TestRebootstrapModerationWithKeyBackup(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	backupPath := filepath.Join(t.TempDir(), "opening-keys.age")
	f.runCommand("operator", "export-keys", directoryFlag, backupPath)
	c := f.startConversation(f.createInvite(cluster))
	messageID := c.deliverMessage()
	wipeDisks(cluster, directory.Moderation)
	testutil.PanicOnError(cluster.Rebootstrap(directory.Moderation, "", 2))
	f.runCommand("operator", "import-keys", directoryFlag, backupPath)
	c.checkReceived()
	c.checkReportVerifies(messageID)
}

func TestOperatorsResumeFromOneSurvivor(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	earlierID := c.deliverMessage()
	for _, operator := range []directory.Operator{directory.Moderation, directory.Hops[2], directory.Entry} {
		nodes := cluster.Store.Topology(operator).Nodes
		for _, node := range nodes {
			testutil.PanicOnError(cluster.KillNode(node.Name))
		}
		stateFlag := "--keep-state"
		for _, node := range nodes {
			f.runCommand("node", "bootstrap", "--config", cluster.Deployment.GetNodeConfigPath(node.Name),
				"--data-dir", cluster.GetDataDirectory(node.Name), "--incarnation", "2", stateFlag)
			stateFlag = "--discard-state"
		}
		testutil.PanicOnError(cluster.Start())
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
	}
	c.deliverMessage()
	c.checkReceived()
	c.checkReportVerifies(earlierID) // Moderation has its opening keys without import-keys.
	file.checkDownload()
}

func TestMailboxResumesAfterAcceptedLoss(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeRepeatableFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	c.deliverMessage()
	c.checkReceived()
	dataRoot, oldDisks := filepath.Dir(cluster.GetDataDirectory("mailbox-1")), t.TempDir()
	copyDisks := func(source, destination string) {
		names := cluster.Store.Topology(directory.Mailbox).Control
		for _, name := range names {
			testutil.PanicOnError(cluster.KillNode(name))
			testutil.PanicOnError(os.RemoveAll(filepath.Join(destination, name)))
			testutil.PanicOnError(os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(source, name))))
		}
		testutil.PanicOnError(cluster.Start(names...))
	}
	copyDisks(dataRoot, oldDisks)
	c.deliverMessage()
	c.checkReceived()
	// After each loss, the recipient has read more records than the mailbox holds.
	for _, loseData := range []func(){
		func() { copyDisks(oldDisks, dataRoot) },
		func() { testutil.PanicOnError(cluster.Rebootstrap(directory.Mailbox, "shard-1", 2)) },
		func() { testutil.PanicOnError(cluster.Rebootstrap(directory.Mailbox, "", 3)) },
	} {
		loseData()
		f.acceptLoss(cluster)
		c.deliverMessage()
		c.checkReceived()
	}
	file.checkDownload()
}

func TestAcceptedLossOfOneShardIsSentAgain(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeRepeatableFile(f.createInvite(cluster))
	inviteCode := f.createInvite(cluster)
	c := &conversation{fixture: f, sender: f.startConversation(inviteCode).sender}
	c.recipient = testutil.RequireValue(client.Join(f.ctx, client.Options{}, inviteCode, "Absent"))
	defer c.recipient.Close()
	c.id = testutil.RequireValue(harness.Introduce(c.sender, c.recipient))
	c.deliverMessage()
	testutil.PanicOnError(cluster.Rebootstrap(directory.Mailbox, "shard-1", 2))
	f.acceptLoss(cluster)
	go func() { _ = c.recipient.Run(f.ctx) }()
	c.checkReceived()
	for _, member := range []*client.Client{c.sender, c.recipient} {
		if notices := testutil.RequireValue(member.ListNotices()); !slices.ContainsFunc(notices, func(n client.Notice) bool { return n.Kind == client.NoticeRollback }) {
			t.Errorf("the notices are %v, expected one of the loss", notices)
		}
	}
	file.checkDownload()
}

// acceptLoss waits for the mailbox tier to halt, and resumes it.
func (f fixture) acceptLoss(cluster *localcluster.Cluster) {
	var currentRound uint64
	nodetest.WaitUntil(f, "the mailbox tier halts", func() bool {
		if detail := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "mailbox-1")).Detail; detail != nil && detail.LostRound > 0 {
			currentRound = detail.Round
		}
		return currentRound > 0
	})
	testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Mailbox, func(topology *hushpb.Topology) { topology.AcceptedLossRound = currentRound }))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
}

func TestExportKeysFailsWhileKeysAreLost(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	backupPath := filepath.Join(t.TempDir(), "opening-keys.age")
	f.runCommand("operator", "export-keys", directoryFlag, backupPath)
	wipeDisks(cluster, directory.Moderation)
	testutil.PanicOnError(cluster.Rebootstrap(directory.Moderation, "", 2))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	f.expectFailure("keep the earlier backup", "operator", "export-keys", directoryFlag, backupPath+".incomplete")
	f.runCommand("operator", "import-keys", directoryFlag, backupPath)
	f.runCommand("operator", "export-keys", directoryFlag, backupPath+".complete")
}
