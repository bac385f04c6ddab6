package replica_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// A checksumMachine holds the checksum of its commands. Its snapshots are large, and end when transferEnd is closed.
type checksumMachine struct {
	group                  *replica.Group
	transferEnd            <-chan struct{}
	index                  atomic.Uint64
	checksum, restoreCount atomic.Uint32
	hasSentSnapshot        *atomic.Bool
}

func (m *checksumMachine) Apply(index uint64, command []byte) ([]byte, error) {
	m.checksum.Store(crc32.Update(m.checksum.Load(), crc32.IEEETable, command))
	m.index.Store(index)
	return nil, nil
}

func (m *checksumMachine) Snapshot() (replica.Snapshot, error) {
	data := make([]byte, 64<<20)
	binary.BigEndian.PutUint32(data, m.checksum.Load())
	return slowSnapshot{replica.NewBytesSnapshot(m.index.Load(), data), m}, nil
}

func (m *checksumMachine) Restore(index uint64, reader io.Reader) error {
	var checksum uint32
	err := binary.Read(reader, binary.BigEndian, &checksum)
	m.checksum.Store(checksum)
	m.index.Store(index)
	m.restoreCount.Add(1)
	return err
}

func (m *checksumMachine) Sync() (uint64, error) { return m.index.Load(), nil }

func (m *checksumMachine) Scrub(func(int) error) error                         { return nil }
func (m *checksumMachine) EraseDeleted(context.Context, func(int) error) error { return nil }
func (m *checksumMachine) Close() error                                        { return nil }

type slowSnapshot struct {
	replica.Snapshot
	machine *checksumMachine
}

func (s slowSnapshot) WriteTo(writer io.Writer) (int64, error) {
	size, err := s.Snapshot.WriteTo(writer)
	s.machine.hasSentSnapshot.Store(true)
	<-s.machine.transferEnd
	return size, err
}

func TestFollowerCatchesUpPastTheMemoryLimit(t *testing.T) {
	replica.SetMaxRetainedSize(t, 2<<20)
	var hasSentSnapshot atomic.Bool
	transferEnd := make(chan struct{})
	endTransfer := sync.OnceFunc(func() { close(transferEnd) })
	defer endTransfer()
	cluster := replicatest.Start(t, func(node *replicatest.Node) (machine *checksumMachine, err error) {
		machine = &checksumMachine{transferEnd: transferEnd, hasSentSnapshot: &hasSentSnapshot}
		machine.group, err = startGroup(node, machine)
		return machine, err
	})
	survivor, command := cluster.Get(1), make([]byte, 256<<10)
	proposeCommands := func(count int) {
		for range count {
			rand.Read(command)
			_, err := survivor.group.Propose(newContext(t), command)
			testutil.RequireNoError(t, err)
		}
	}
	hasSpillFiles := func() bool { return len(listFiles(t, filepath.Dir(cluster.GetDirectory(0)), "*/spill/*")) > 0 }

	proposeCommands(1)
	cluster.Wipe(0)
	cluster.Restart(0)
	waitUntil(t, "a snapshot transfer is about to end", hasSentSnapshot.Load)
	term := survivor.group.Status().Term
	proposeCommands(130) // A checkpoint is due after 32 MiB.
	waitUntil(t, "the leader has spilled entries", func() bool { return hasSpillFiles() || survivor.group.Status().Term != term })
	endTransfer()
	cluster.WaitReady()

	follower := cluster.Get(0)
	testutil.RequireNoError(t, survivor.group.ReadBarrier(newContext(t)))
	if checksum, expected := follower.checksum.Load(), survivor.checksum.Load(); checksum != expected {
		t.Errorf("the follower's checksum is %x, expected %x", checksum, expected)
	}
	// A new leader has not retained the entries, and sends its own snapshot.
	if count := follower.restoreCount.Load(); count != 1 && survivor.group.Status().Term == term {
		t.Errorf("the follower restored %d snapshots, expected 1", count)
	}
	for index := range replicatest.NodeCount {
		testutil.RequireNoError(t, cluster.Get(index).group.EraseHistory(newContext(t)))
	}
	if hasSpillFiles() {
		t.Error("spilled entries remain after EraseHistory")
	}
}
