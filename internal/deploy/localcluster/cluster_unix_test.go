//go:build unix

package localcluster_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "cluster"):
		root := &cobra.Command{Use: "hush"}
		root.AddCommand(operatorcli.NewCommands()...)
		os.Exit(cli.Execute(root))
	case len(os.Args) > 2 && os.Args[1] == "parent":
		cluster, err := localcluster.Open(os.Args[2], localcluster.Options{Attached: true})
		if err == nil {
			err = errors.Join(cluster.Start("hop2-1", "hop2-2"), cluster.PauseNode("hop2-2"))
		}
		if err == nil {
			_, err = cluster.GetNodeStatus(context.Background(), "hop2-2") // It times out, so the pause has taken effect.
		}
		fmt.Println(err)
		_, _ = io.Copy(io.Discard, os.Stdin)
	default:
		m.Run()
	}
}

func createCluster(t *testing.T) *localcluster.Cluster {
	t.Parallel()
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	cluster, err := localcluster.Create(t.TempDir(), provision.TestNetwork{}, localcluster.Options{Attached: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, cluster.Stop()) })
	return cluster
}

func expectState(t *testing.T, cluster *localcluster.Cluster, nodeName string, expected localcluster.State) localcluster.NodeStatus {
	t.Helper()
	var status localcluster.NodeStatus
	nodetest.WaitUntil(t, fmt.Sprintf("%s is %s", nodeName, expected), func() bool {
		var err error
		status, err = cluster.GetNodeStatus(t.Context(), nodeName)
		testutil.RequireNoError(t, err)
		return status.State == expected && (status.PID == 0) == (expected == localcluster.StateDown)
	})
	return status
}

func TestLifecycleFromMovedDirectory(t *testing.T) {
	t.Parallel()
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	testutil.RequireNoError(t, provision.Deployment(original).CreateTestNetwork(provision.TestNetwork{}))
	testutil.RequireNoError(t, os.Rename(original, moved))
	listFiles := func() (paths []string) {
		testutil.RequireNoError(t, filepath.WalkDir(moved, func(path string, _ fs.DirEntry, err error) error {
			paths = append(paths, path)
			return err
		}))
		return paths
	}
	provisionedFiles := listFiles()
	cluster, err := localcluster.Open(moved, localcluster.Options{Attached: true, StateDirectory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, cluster.Stop()) })
	testutil.RequireNoError(t, errors.Join(cluster.Bootstrap(), cluster.Start(), cluster.WaitReady(ctx)))

	pid := expectState(t, cluster, "hop2-1", localcluster.StateReady).PID
	testutil.RequireNoError(t, errors.Join(cluster.PauseNode("hop2-1"), cluster.KillNode("hop3-1")))
	expectState(t, cluster, "hop3-1", localcluster.StateDown)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(cluster.GetDataDirectory("hop3-1")), cluster.Start()))
	if paused := expectState(t, cluster, "hop2-1", localcluster.StateRecovering); paused.PID != pid {
		t.Fatalf("Start replaced the paused process %d by %d", pid, paused.PID)
	}
	expectState(t, cluster, "hop3-1", localcluster.StateReady)

	const offset = 15 * 24 * time.Hour
	hasOffset := func() bool {
		return expectState(t, cluster, "hop1-1", localcluster.StateReady).Detail.CommittedRound > cluster.Network.CountRounds(offset)
	}
	testutil.RequireNoError(t, cluster.SetClockOffset(offset))
	nodetest.WaitUntil(t, "a round commits 15 days later", hasOffset)
	testutil.RequireNoError(t, cluster.Stop())
	expectState(t, cluster, "hop2-1", localcluster.StateDown)
	if err := cluster.Bootstrap(); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second Bootstrap returned %v, expected fs.ErrExist", err)
	}
	testutil.RequireNoError(t, errors.Join(cluster.Start(), cluster.WaitReady(ctx)))
	if !hasOffset() {
		t.Fatal("the clock offset did not survive the restart")
	}
	if !slices.Equal(listFiles(), provisionedFiles) {
		t.Fatal("the nodes created files in the provisioned directory")
	}
}

func TestNoAttachedNodeOutlivesKilledParent(t *testing.T) {
	cluster := createCluster(t)
	parent := exec.Command(os.Args[0], "parent", string(cluster.Deployment))
	_, inputError := parent.StdinPipe()
	output, outputError := parent.StdoutPipe()
	testutil.RequireNoError(t, errors.Join(inputError, outputError, parent.Start()))
	line, _ := bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(t, parent.Process.Kill())
	if _ = parent.Wait(); line != "<nil>\n" {
		t.Fatalf("the parent failed: %s", line)
	}
	expectState(t, cluster, "hop2-1", localcluster.StateDown)
	expectState(t, cluster, "hop2-2", localcluster.StateDown)
}

func TestReusedProcessIDIsNotSignaled(t *testing.T) {
	cluster := createCluster(t)
	testutil.RequireNoError(t, errors.Join(cluster.StartNode("hop2-1"), cluster.KillNode("hop2-1")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(string(cluster.Deployment), "run", "hop2-1.pid"), fmt.Append(nil, os.Getpid()), 0o600))
	expectState(t, cluster, "hop2-1", localcluster.StateDown)
	testutil.RequireNoError(t, cluster.KillNode("hop2-1"))
}

func TestStartReportsInvalidConfig(t *testing.T) {
	cluster := createCluster(t)
	testutil.RequireNoError(t, os.WriteFile(cluster.Deployment.GetNodeConfigPath("hop2-1"), []byte("format = 1\ntitle = 'hop2-1'\n"), 0o600))
	if err := cluster.StartNode("hop2-1"); err == nil || !strings.Contains(err.Error(), `line 2: unknown key "title"`) {
		t.Fatalf("StartNode returned %v, expected the unknown key", err)
	}
}

func TestHostSelectsItsNodes(t *testing.T) {
	root := t.TempDir()
	hosts := strings.Fields("a b c d e f g h i j")
	testutil.RequireNoError(t, provision.Deployment(root).CreateTestNetwork(provision.TestNetwork{Allocate: provision.NewHostAllocator(testutil.RequireValue(provision.ParseHosts([]byte(strings.Join(hosts, " ")))), 7400)}))
	for host, expected := range map[string][]string{"A": {"hop1-1", "hop4-2", "moderation-3"}, "": nil} {
		cluster, err := localcluster.Open(root, localcluster.Options{Host: host})
		testutil.RequireNoError(t, err)
		if names := cluster.ListNodes(); !slices.Equal(names, expected) {
			t.Errorf("host %q has nodes %v, expected %v", host, names, expected)
		}
	}
}

func TestCreateRefusesAnUnrelatedDirectory(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(root, "notes.txt"), nil, 0o600))
	_, err := localcluster.Create(root, provision.TestNetwork{}, localcluster.Options{})
	if entries := testutil.RequireValue(os.ReadDir(root)); err == nil || !strings.Contains(err.Error(), "notes.txt") || len(entries) != 1 {
		t.Errorf("Create gave %v and left %d entries, expected an error that names notes.txt and 1 entry", err, len(entries))
	}
}
