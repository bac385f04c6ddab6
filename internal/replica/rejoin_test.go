package replica_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

const (
	valueKeySize = 8
	valueSize    = 1 << 20
)

// A valueStore runs on Pebble. A command is a key of valueKeySize bytes and its value.
type valueStore struct {
	*replica.Group
	state     *pebblestate.State
	host      *replica.Host
	loadCount atomic.Int32 // 1 plus the number of restored snapshots
}

func startValueStore(node *replicatest.Node) (s *valueStore, err error) {
	s = &valueStore{host: node.Host}
	s.Group, err = node.Host.StartGroup(replica.GroupConfig{
		Name: "test", Directory: node.Directory, Members: node.Members,
		Open: func(directory string) (_ replica.StateMachine, err error) {
			s.state, err = pebblestate.Open(directory, pebblestate.Config{
				Apply: func(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
					return nil, batch.Set(command[:valueKeySize], command[valueKeySize:], nil)
				},
				AfterLoad: func(pebble.Reader) error { s.loadCount.Add(1); return nil },
			})
			return s.state, err
		},
	})
	return s, err
}

// storeValues sets the keys numbered [start, end) to random values.
func (s *valueStore) storeValues(t *testing.T, start, end int) {
	value := make([]byte, valueSize)
	for number := start; number < end; number++ {
		rand.Read(value)
		testutil.RequireValue(s.Propose(newContext(t), append(fmt.Appendf(nil, "%08d", number), value...)))
	}
}

func (s *valueStore) requireValueCount(t *testing.T, expected int) {
	t.Helper()
	count := 0
	testutil.RequireNoError(t, s.ReadBarrier(newContext(t)))
	testutil.RequireNoError(t, s.state.View(func(reader pebble.Reader) error {
		iterator := testutil.RequireValue(reader.NewIter(nil))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if len(iterator.Value()) == valueSize {
				count++
			}
		}
		return iterator.Close()
	}))
	if count != expected {
		t.Errorf("the replica has %d values, expected %d", count, expected)
	}
}

func listSpillFiles(directory string) []string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(directory, "spill", strings.Repeat("?", 16))))
}

func TestAbsentReplicaCatchesUpAfterItsPeersRestart(t *testing.T) {
	replica.SetMaxRetainedSize(t, 2<<20)
	replica.SetAvailableDiskSize(t, func(string) uint64 { return 500e9 })
	cluster := replicatest.Start(t, startValueStore)
	cluster.Get(1).storeValues(t, 0, 1)
	cluster.Stop(0)
	cluster.Get(1).storeValues(t, 1, 70)
	for index := 1; index < replicatest.NodeCount; index++ {
		waitUntil(t, "the replica has spilled entries", func() bool { return len(listSpillFiles(cluster.GetDirectory(index))) > 0 })
		testutil.RequireNoError(t, cluster.Get(index).host.Close())
		cluster.Restart(index)
		cluster.WaitReady()
	}
	cluster.Restart(0)
	cluster.Get(0).requireValueCount(t, 70)
	if count := cluster.Get(0).loadCount.Load() - 1; count != 0 {
		t.Errorf("the replica restored %d snapshots, expected 0", count)
	}
	// Each checkpoint also spills the few entries that a replica has not acknowledged, so the directories need not become empty.
	listPeerFiles := func() []string {
		return slices.Concat(listSpillFiles(cluster.GetDirectory(1)), listSpillFiles(cluster.GetDirectory(2)))
	}
	for range 2 {
		earlierFiles := listPeerFiles()
		waitUntil(t, "the spill files are deleted", func() bool {
			cluster.Get(1).storeValues(t, 0, 1) // A checkpoint deletes them.
			return !slices.ContainsFunc(listPeerFiles(), func(path string) bool { return slices.Contains(earlierFiles, path) })
		})
	}
}

// The disks have no room for spill files, and that of replica 0 none for a snapshot beside its state.
func TestReplicaRejoinsOnNearlyFullDisks(t *testing.T) {
	replica.SetMaxRetainedSize(t, 2<<20)
	replica.SetAvailableDiskSize(t, func(directory string) uint64 {
		size := uint64(90 << 20)
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "state", "*", "*"))) {
			if info, err := os.Stat(path); err == nil {
				size -= min(size, uint64(info.Size()))
			}
		}
		return size
	})
	cluster := replicatest.Start(t, startValueStore)
	cluster.Get(0).storeValues(t, 0, 30)
	cluster.Stop(0)
	cluster.Get(1).storeValues(t, 30, 70)
	for index := 1; index < replicatest.NodeCount; index++ {
		cluster.Get(index).requireValueCount(t, 70)
		testutil.RequireNoError(t, cluster.Get(index).WriteCheckpoint())
		if paths := listSpillFiles(cluster.GetDirectory(index)); len(paths) > 0 {
			t.Errorf("spill files = %v, expected none", paths)
		}
	}
	cluster.Restart(0)
	select {
	case err := <-cluster.Get(0).host.Failed():
		if !errors.Is(err, replica.ErrCorrupt) {
			t.Fatalf("error = %v, expected one that discards the directory", err)
		}
	case <-time.After(testTimeout):
		t.Fatal("the replica did not discard its obsolete state")
	}
	cluster.Restart(0) // as a node does
	cluster.WaitReady()
	cluster.Get(0).requireValueCount(t, 70)
}

func TestErasureDropsEntriesKeptForADeadReplica(t *testing.T) {
	replica.SetErasureInterval(t, time.Second)
	replica.SetAvailableDiskSize(t, func(string) uint64 { return 500e9 })
	cluster := replicatest.Start(t, startValueStore)
	cluster.Stop(0)
	directory := cluster.GetDirectory(1)
	var expired []byte
	waitUntil(t, "a spill file holds an overwritten value", func() bool {
		if len(listSpillFiles(directory)) > 0 && expired != nil && testutil.CountOnDisk(filepath.Join(directory, "spill"), expired) > 0 {
			return true
		}
		if expired == nil || testutil.CountOnDisk(directory, expired) == 0 {
			expired = []byte(rand.Text())
			for _, value := range []string{string(expired), "current"} {
				testutil.RequireValue(cluster.Get(1).Propose(newContext(t), []byte("00000000"+value)))
			}
		}
		return false
	})
	waitUntil(t, "no file holds the overwritten value", func() bool { return testutil.CountOnDisk(directory, expired) == 0 })
}
