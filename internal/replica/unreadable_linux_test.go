package replica_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// makeUnreadable replaces path with a file whose reads fail with EIO: this process has no memory at address 0.
func makeUnreadable(t *testing.T, path string) {
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(path), os.Symlink("/proc/self/mem", path)))
}

func TestReplicaWithUnreadableLogIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startStore)
	cluster.Get(0).setValue(t, "key", "value")
	cluster.Stop(0)
	makeUnreadable(t, testutil.RequireValue(filepath.Glob(filepath.Join(cluster.GetDirectory(0), "log/*.wal")))[0])
	cluster.Restart(0)
	cluster.Get(0).requireValue(t, "key", "value")
}

// failingStore is a state machine whose commands fail with applyErr.
type failingStore struct {
	*store
	applyErr error
}

func (s failingStore) Apply(uint64, []byte) ([]byte, error) { return nil, s.applyErr }

func TestOnlyAPersistentReadErrorIsCorruption(t *testing.T) {
	for name, isPersistent := range map[string]bool{"persistent": true, "transient": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failures <-chan error
			cluster := replicatest.Start(t, func(node *replicatest.Node) (s *store, err error) {
				if node.Index != 0 {
					return startStore(node)
				}
				path := filepath.Join(node.Directory, "state", "table")
				s, failures = &store{}, node.Host.Failed()
				s.group, err = startGroup(node, failingStore{s, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}})
				if testutil.RequireNoError(t, os.WriteFile(path, []byte("data"), 0o600)); isPersistent {
					makeUnreadable(t, path)
				}
				return s, err
			})
			cluster.Get(1).setValue(t, "key", "value")
			if err := testutil.ReceiveValue(t, failures); errors.Is(err, replica.ErrCorrupt) != isPersistent || !errors.Is(err, syscall.EIO) {
				t.Errorf("error = %v, expected EIO, and ErrCorrupt = %v", err, isPersistent)
			}
		})
	}
}

func TestSoleReplicaKeepsAnUnreadableLog(t *testing.T) {
	t.Parallel()
	directory, members := t.TempDir(), []string{"node"}
	testutil.RequireNoError(t, replica.Bootstrap(directory, "node", members, 1))
	makeUnreadable(t, testutil.RequireValue(filepath.Glob(filepath.Join(directory, "log/*.wal")))[0])
	host := replica.NewHost(replica.HostConfig{NodeName: "node"})
	defer host.Close()
	_, err := startGroup(&replicatest.Node{Host: host, Directory: directory, Members: func() []string { return members }}, &store{})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("error = %v, expected EIO", err)
	}
}
