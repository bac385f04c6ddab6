package operatorcli_test

import (
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestRestartsWhileOneReplicaIsDead(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeFile(f.createInvite(cluster))
	c := f.startConversation(f.createInvite(cluster))
	for _, operator := range []directory.Operator{directory.Entry, directory.Mailbox} {
		names := cluster.Store.Topology(operator).Control
		testutil.PanicOnError(cluster.KillNode(names[0]))
		for _, name := range names[1:] {
			testutil.PanicOnError(cluster.StopNode(name))
			testutil.PanicOnError(cluster.StartNode(name))
			f.runCommand("node", "status", "--config", cluster.Deployment.GetNodeConfigPath(name), "--wait", "1m")
		}
		c.deliverMessage()
	}

	crashed := cluster.Store.Topology(directory.Mailbox).Control[1]
	testutil.PanicOnError(cluster.KillNode(crashed))
	testutil.PanicOnError(cluster.StartNode(crashed))
	flags := []string{"--config", cluster.Deployment.GetNodeConfigPath(crashed), "--data-dir", cluster.GetDataDirectory(crashed)}
	f.expectFailure("is not ready", append([]string{"node", "status", "--wait", "3s"}, flags...)...)
	f.expectFailure("--disk-is-current", append([]string{"node", "resume"}, flags...)...)
	f.runCommand(append([]string{"node", "resume", "--disk-is-current"}, flags...)...)
	c.deliverMessage()
	c.checkReceived()
	file.checkDownload()
}

func TestResumeSucceedsOnOneReplicaAtATime(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file := f.storeFile(f.createInvite(cluster))
	names := cluster.Store.Topology(directory.Mailbox).Control
	for _, name := range names {
		testutil.PanicOnError(cluster.KillNode(name))
	}
	running := names[1:]
	testutil.PanicOnError(cluster.Start(running...))
	for _, name := range running {
		nodetest.WaitUntil(t, name+" has started its replicas", func() bool {
			detail := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, name)).Detail
			return detail != nil && len(detail.Replicas) > 0
		})
		f.runCommand("node", "resume", "--disk-is-current", "--wait", "30s", "--config", cluster.Deployment.GetNodeConfigPath(name), "--data-dir", cluster.GetDataDirectory(name))
	}
	for _, name := range running {
		f.runCommand("node", "status", "--config", cluster.Deployment.GetNodeConfigPath(name), "--wait", "1m")
	}
	file.checkDownload()
}
