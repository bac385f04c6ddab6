package replica_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	testutil.RequireNoError(t, err)
	return paths
}

func flipByte(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	data[offset] ^= 0xff
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestDamagedReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, directory, backup string){
		"intact": func(*testing.T, string, string) {},
		"empty":  func(t *testing.T, directory, _ string) { testutil.RequireNoError(t, os.RemoveAll(directory)) },
		"old": func(t *testing.T, directory, backup string) {
			testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
		},
		"corrupt log":      func(t *testing.T, directory, _ string) { flipByte(t, listFiles(t, directory, "log/*.wal")[0], 40) },
		"corrupt snapshot": func(t *testing.T, directory, _ string) { flipByte(t, listFiles(t, directory, "snapshots/*")[0], 999) },
	} {
		for scope, isWholeGroup := range map[string]bool{"one replica": false, "whole group": true} {
			t.Run(name+"/"+scope, func(t *testing.T) {
				t.Parallel()
				cluster, backup := replicatest.Start(t, startStore), filepath.Join(t.TempDir(), "backup")
				target := (cluster.WaitLeader() + 1) % replicatest.NodeCount
				cluster.Stop(target)
				testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetDirectory(target))))
				cluster.Restart(target)
				largeValue := strings.Repeat("x", 1<<20) // several snapshot chunks
				cluster.Get(target).setValue(t, "in-snapshot", largeValue)
				for index := range replicatest.NodeCount {
					cluster.Get(index).requireValue(t, "in-snapshot", largeValue)
					testutil.RequireNoError(t, cluster.Get(index).group.EraseHistory(newContext(t)))
				}
				cluster.Get(target).setValue(t, "in-log", "value")

				restarted := []int{target}
				if isWholeGroup {
					restarted = []int{0, 1, 2}
				}
				for _, index := range restarted {
					cluster.Stop(index)
				}
				damage(t, cluster.GetDirectory(target), backup)
				for _, index := range restarted {
					cluster.Restart(index)
				}
				cluster.WaitReady()
				cluster.Stop((target + 1) % replicatest.NodeCount) // Every quorum now needs the target.
				cluster.Get(target).setValue(t, "after", "value")
				cluster.Get(target).requireValue(t, "in-snapshot", largeValue)
				cluster.Get(target).requireValue(t, "in-log", "value")
			})
		}
	}
}

func TestEraseHistoryDeletesOverwrittenValue(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startStore)
	s := cluster.Get(0)
	countCopies := func() (count int) {
		for _, path := range listFiles(t, cluster.GetDirectory(0), "*/*") {
			data, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			count += bytes.Count(data, []byte("expired-secret"))
		}
		return count
	}
	s.setValue(t, "key", "expired-secret")
	testutil.RequireNoError(t, s.group.EraseHistory(newContext(t)))
	s.setValue(t, "key", "expired-secret")
	s.setValue(t, "key", "current-secret")
	if count := countCopies(); count < 2 {
		t.Fatalf("%d copies before erasure, expected one in the snapshot and one in the log", count)
	}
	testutil.RequireNoError(t, s.group.EraseHistory(newContext(t)))
	if count := countCopies(); count != 0 {
		t.Errorf("%d copies after erasure, expected 0", count)
	}
	cluster.Restart(0)
	cluster.Get(0).requireValue(t, "key", "current-secret")
}

func TestFatalErrorStopsReplica(t *testing.T) {
	t.Parallel()
	for _, expected := range []error{io.ErrShortWrite, replica.ErrCorrupt, fs.ErrNotExist} {
		t.Run(expected.Error(), func(t *testing.T) {
			t.Parallel()
			cluster := replicatest.Start(t, startStore)
			s, logDirectory := cluster.Get(0), filepath.Join(cluster.GetDirectory(0), "log")
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(cluster.GetDirectory(0), "state", "file"), nil, 0o600))
			isLogError := errors.Is(expected, fs.ErrNotExist)
			if isLogError {
				s.setValue(t, "key", "value")
				testutil.RequireNoError(t, os.Rename(logDirectory, logDirectory+".unavailable"))
				_ = s.group.EraseHistory(newContext(t))
			} else {
				s.mutex.Lock()
				s.applyErr = expected
				s.mutex.Unlock()
				cluster.Get(1).setValue(t, "key", "value")
			}
			if err := testutil.ReceiveValue(t, s.host.Failed()); !errors.Is(err, expected) {
				t.Fatalf("Failed delivered %v, expected %v", err, expected)
			}
			if _, err := s.group.Propose(newContext(t), nil); !errors.Is(err, replica.ErrStopped) || s.group.Status().Ready {
				t.Fatalf("Propose error = %v with status %+v, expected ErrStopped and not ready", err, s.group.Status())
			}
			cluster.Stop(0)
			if isLogError {
				testutil.RequireNoError(t, os.Rename(logDirectory+".unavailable", logDirectory))
			}
			cluster.Restart(0)
			cluster.Get(0).requireValue(t, "key", "value")
			if isDiscarded := len(listFiles(t, cluster.GetDirectory(0), "state/file")) == 0; isDiscarded != errors.Is(expected, replica.ErrCorrupt) {
				t.Errorf("isDiscarded = %v", isDiscarded)
			}
		})
	}
}

func TestRunAsLeaderFollowsLeadership(t *testing.T) {
	t.Parallel()
	var isRunning [replicatest.NodeCount]atomic.Bool
	cluster := replicatest.Start(t, func(node *replicatest.Node) (*store, error) {
		s, err := startStore(node)
		if err == nil {
			go s.group.RunAsLeader(t.Context(), func(ctx context.Context) {
				isRunning[node.Index].Store(true)
				<-ctx.Done()
				isRunning[node.Index].Store(false)
			})
		}
		return s, err
	})
	waitForCallback := func() (leader int) {
		waitUntil(t, "the leader's callback runs", func() bool {
			leader = cluster.WaitLeader()
			return isRunning[leader].Load()
		})
		return leader
	}
	first := waitForCallback()
	testutil.RequireNoError(t, cluster.Get(first).host.Close())
	second := waitForCallback()
	cluster.Stop(3 - first - second)
	waitUntil(t, "Close and the loss of quorum cancel the callbacks", func() bool { return !isRunning[first].Load() && !isRunning[second].Load() })
}

func TestMembershipFollowsMembers(t *testing.T) {
	t.Parallel()
	var memberCount atomic.Int32
	memberCount.Store(3)
	cluster := replicatest.Start(t, func(node *replicatest.Node) (*store, error) {
		names := node.Members()
		node.Members = func() []string { return names[:memberCount.Load()] }
		return startStore(node)
	})
	for _, expected := range [][]string{{"replica0"}, {"replica0", "replica1", "replica2"}} {
		memberCount.Store(int32(len(expected)))
		waitUntil(t, "the voters change", func() bool { return slices.Equal(cluster.Get(0).group.Status().Voters, expected) })
		last := len(expected) - 1
		cluster.Get(0).setValue(t, "key", expected[last])
		cluster.Get(last).requireValue(t, "key", expected[last])
	}
}

// A window keeps only the indexes of its last commands, and relies on the log to restore them, as an entry shard does.
type window struct {
	group         *replica.Group
	host          *replica.Host
	snapshotIndex uint64
	indexes       []uint64
	commandCount  atomic.Int64 // len(indexes)
}

const windowLength = 3

func startWindow(node *replicatest.Node) (w *window, err error) {
	w = &window{host: node.Host}
	w.group, err = startGroup(node, w)
	return w, err
}

func (w *window) Apply(index uint64, _ []byte) ([]byte, error) {
	if w.indexes = append(w.indexes, index); len(w.indexes) > windowLength {
		w.snapshotIndex, w.indexes = w.indexes[0], w.indexes[1:]
	}
	w.commandCount.Store(int64(len(w.indexes)))
	return nil, nil
}

func (w *window) Snapshot() (replica.Snapshot, error) {
	return replica.NewBytesSnapshot(w.snapshotIndex, nil), nil
}

func (w *window) Restore(index uint64, _ io.Reader) error {
	w.snapshotIndex, w.indexes = index, nil
	return nil
}

func (w *window) Close() error { return nil }

func TestLogIsKeptAfterPastSnapshotIndex(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startWindow)
	for _, size := range []int{replica.MaxCommandSize, 1, 1, 1, 1} {
		_, err := cluster.Get(0).group.Propose(newContext(t), make([]byte, size))
		testutil.RequireNoError(t, err)
	}
	for index := range replicatest.NodeCount {
		waitUntil(t, "a checkpoint is written", func() bool { return len(listFiles(t, cluster.GetDirectory(index), "snapshots/*.snapshot")) > 0 })
	}
	cluster.Wipe(0)
	for index := range replicatest.NodeCount {
		cluster.Restart(index)
	}
	cluster.WaitReady()
	for index := range replicatest.NodeCount {
		if count := cluster.Get(index).commandCount.Load(); count != windowLength {
			t.Errorf("node %d has %d commands, expected %d", index, count, windowLength)
		}
	}
}

func TestProposeRefusesInputPastLimits(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startWindow)
	cluster.Stop(1)
	cluster.Stop(2)
	cluster.Restart(0) // It cannot recover, so proposals stay pending.
	group, ctx, command := cluster.Get(0).group, newContext(t), make([]byte, replica.MaxCommandSize+1)
	if _, err := group.Propose(ctx, command); !errors.Is(err, replica.ErrCommandTooLarge) {
		t.Errorf("error = %v, expected ErrCommandTooLarge", err)
	}
	results := make(chan error, 8)
	for range cap(results) {
		go func() {
			_, err := group.Propose(ctx, command[1:])
			results <- err
		}()
	}
	if err := testutil.ReceiveValue(t, results); !errors.Is(err, replica.ErrOverloaded) {
		t.Errorf("error = %v, expected ErrOverloaded", err)
	}
}

func TestSingleReplicaReopensWithSameRegistry(t *testing.T) {
	t.Parallel()
	directory, registry, members := t.TempDir(), prometheus.NewPedanticRegistry(), []string{"only"}
	testutil.RequireNoError(t, replica.Bootstrap(directory, "only", members, 0))
	if err := replica.Bootstrap(directory, "only", members, 1); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second Bootstrap error = %v, expected fs.ErrExist", err)
	}
	for _, expected := range []string{"", "value"} {
		host := replica.NewHost(replica.HostConfig{NodeName: "only", Metrics: registry})
		s, err := startStore(&replicatest.Node{Host: host, Directory: directory, Members: func() []string { return members }})
		testutil.RequireNoError(t, err)
		s.requireValue(t, "key", expected)
		s.setValue(t, "key", "value")
		families, err := registry.Gather()
		testutil.RequireNoError(t, errors.Join(err, host.Close()))
		gauges := map[string]float64{}
		for _, family := range families {
			gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
		}
		if gauges["hush_replica_ready"] != 1 {
			t.Errorf("gauges = %v, expected hush_replica_ready = 1", gauges)
		}
	}
}
