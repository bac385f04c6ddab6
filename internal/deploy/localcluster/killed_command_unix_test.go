//go:build unix

package localcluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

// killAndRepeatCommand holds lockPath, which blocks the command, and kills the command once isBlocked. The repetition must succeed.
func killAndRepeatCommand(t *testing.T, lockPath string, isBlocked func() bool, arguments ...string) {
	t.Helper()
	lock, command := flock.New(lockPath), exec.CommandContext(t.Context(), os.Args[0], arguments...)
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(lockPath), 0o700), lock.Lock(), command.Start()))
	nodetest.WaitUntil(t, "the command is blocked", isBlocked)
	_, _ = command.Process.Kill(), command.Wait()
	testutil.RequireNoError(t, lock.Close())
	if _, err := operatortest.ExecuteCommand(t.Context(), t.Output(), arguments); err != nil {
		t.Fatalf("the repeated command failed: %v", err)
	}
}

func TestKilledRestartRepeats(t *testing.T) {
	cluster := createCluster(t)
	root := string(cluster.Deployment)
	testutil.RequireNoError(t, cluster.Start())
	isStopped := func() bool { return testutil.RequireValue(cluster.FindProcess("hop2-2")) == 0 }
	killAndRepeatCommand(t, filepath.Join(root, "run", "hop2-2.start.lock"), isStopped, "cluster", "restart", "hop2-1", "hop2-2", "--dir", root)

	testutil.RequireNoError(t, cluster.StopNode("hop2-2"))
	if err := cluster.RestartNodes(t.Context(), []string{"hop2-1"}, func(string) {}); err == nil || !isStopped() {
		t.Errorf("RestartNodes returned %v, expected an error and no start of a node that the operator has stopped", err)
	}
}

func TestFirstStartRepeatsAfterAKillDuringTheBootstrap(t *testing.T) {
	checkKilledFirstStart(t, "data/hop2-1/lock", func(cluster *localcluster.Cluster) bool {
		entries, _ := os.ReadDir(cluster.GetDataDirectory("hop2-2"))
		return len(entries) == 2 && entries[0].Name() == "control"
	})
}

func TestFirstStartRepeatsAfterAKillDuringTheStart(t *testing.T) {
	checkKilledFirstStart(t, "run/hop2-1.start.lock", func(cluster *localcluster.Cluster) bool {
		pidPaths := testutil.RequireValue(filepath.Glob(filepath.Join(string(cluster.Deployment), "run", "*.pid")))
		return len(pidPaths) == len(cluster.ListNodes())-1
	})
}

func checkKilledFirstStart(t *testing.T, lockName string, isBlocked func(*localcluster.Cluster) bool) {
	t.Parallel()
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	root := t.TempDir()
	testutil.RequireNoError(t, provision.Deployment(root).CreateTestNetwork(provision.TestNetwork{}))
	cluster := testutil.RequireValue(localcluster.Open(root, localcluster.Options{}))
	t.Cleanup(func() { testutil.RequireNoError(t, cluster.Stop()) })
	arguments := []string{"cluster", "start", "--bootstrap", "--wait=2m", "--dir", root}
	killAndRepeatCommand(t, filepath.Join(root, lockName), func() bool { return isBlocked(cluster) }, arguments...)

	testutil.RequireNoError(t, cluster.Stop())
	if _, err := operatortest.ExecuteCommand(t.Context(), t.Output(), arguments); err == nil || !strings.Contains(err.Error(), "already holds a replica") {
		t.Errorf("a command after a complete one returned %v, expected a refusal", err)
	}
}
