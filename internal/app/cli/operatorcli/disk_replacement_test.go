package operatorcli_test

import (
	"os"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestMailboxKeepsFilesThroughReplacedDisksAndOneSurvivor(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	file, names := f.storeFile(f.createInvite(cluster)), cluster.Store.Topology(directory.Mailbox).Control
	buildArguments := func(nodeName string, arguments ...string) []string {
		return append(arguments, "--config", cluster.Deployment.GetNodeConfigPath(nodeName), "--data-dir", cluster.GetDataDirectory(nodeName))
	}
	for _, name := range names {
		testutil.PanicOnError(cluster.StopNode(name))
		testutil.PanicOnError(os.RemoveAll(cluster.GetDataDirectory(name)))
		testutil.PanicOnError(cluster.StartNode(name))
		nodetest.WaitUntil(t, "the status shows the three replicas of "+name+" as scrubbed", func() bool {
			status, _ := f.executeCommand(buildArguments(name, "node", "status"))
			return strings.Count(status, "scrubbed true") == 3
		})
	}

	for _, name := range names {
		testutil.PanicOnError(cluster.StopNode(name))
	}
	for index, name := range names {
		stateFlag := map[bool]string{true: "--keep-state", false: "--discard-state"}[index == len(names)-1]
		f.runCommand(buildArguments(name, "node", "bootstrap", "--incarnation", "2", "--raft-group", "shard-1/chunks", stateFlag)...)
	}
	testutil.PanicOnError(cluster.Start())
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	file.checkDownload()
}
