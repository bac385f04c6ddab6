package pebblestate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// setConfig stores each command as a key.
var setConfig = Config{Apply: func(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	return nil, batch.Set(command, nil, nil)
}}

// openState applies keys at indexes 1, 2, ...
func openState(t *testing.T, directory string, config Config, keys ...string) *State {
	t.Helper()
	state, err := Open(directory, config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, state.Close()) })
	for i, key := range keys {
		_, err := state.Apply(uint64(i+1), []byte(key))
		testutil.RequireNoError(t, err)
	}
	return state
}

func joinKeys(reader pebble.Reader) (keys string, err error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte{1}})
	if err != nil {
		return "", err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keys += string(iterator.Key())
	}
	return keys, iterator.Close()
}

func expectKeys(expected string) func(pebble.Reader) error {
	return func(reader pebble.Reader) error {
		keys, err := joinKeys(reader)
		if err == nil && keys != expected {
			return fmt.Errorf("keys = %q, expected %q", keys, expected)
		}
		return err
	}
}

func encodeState(t *testing.T, keys ...string) *bytes.Buffer {
	state := openState(t, t.TempDir(), setConfig, keys...)
	snapshot, err := state.Snapshot()
	testutil.RequireNoError(t, err)
	_, err = state.Apply(99, []byte("after the snapshot"))
	testutil.RequireNoError(t, err)
	var buffer bytes.Buffer
	_, err = snapshot.WriteTo(&buffer)
	testutil.RequireNoError(t, errors.Join(err, snapshot.Close()))
	return &buffer
}

func TestRestoreDuringView(t *testing.T) {
	directory, config, loadedKeys := t.TempDir(), setConfig, ""
	config.AfterLoad = func(reader pebble.Reader) (err error) {
		loadedKeys, err = joinKeys(reader)
		return err
	}
	state := openState(t, directory, config, "old")
	testutil.RequireNoError(t, state.View(func(reader pebble.Reader) error {
		return errors.Join(state.Restore(2, encodeState(t, "a", "b")), expectKeys("old")(reader), state.View(expectKeys("ab")))
	}))
	testutil.RequireNoError(t, state.Close())
	if files, _ := os.ReadDir(directory); len(files) != 2 || loadedKeys != "ab" {
		t.Errorf("files = %v and loadedKeys = %q, expected one database with its marker and %q", files, loadedKeys, "ab")
	}
	if index, err := openState(t, directory, setConfig).Sync(); index != 2 {
		t.Errorf("applied index = %d with error %v, expected 2", index, err)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestInterruptedRestoreKeepsPreviousState(t *testing.T) {
	directory, crashImage := t.TempDir(), t.TempDir()
	state := openState(t, directory, setConfig, "old")
	_, err := state.Sync()
	testutil.RequireNoError(t, err)
	err = state.Restore(1, io.MultiReader(encodeState(t, "new"), readerFunc(func([]byte) (int, error) {
		testutil.RequireNoError(t, os.CopyFS(crashImage, os.DirFS(directory)))
		return 0, iotest.ErrTimeout
	})))
	if !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("error = %v, expected the reader's", err)
	}
	testutil.RequireNoError(t, errors.Join(state.View(expectKeys("old")), openState(t, crashImage, setConfig).View(expectKeys("old"))))
}

func TestFullDiskFailsAndReopens(t *testing.T) {
	for name, overflow := range map[string]func(*State) error{
		"Sync": func(state *State) error {
			_, applyErr := state.Apply(2, []byte("b"))
			_, err := state.Sync()
			return errors.Join(applyErr, err)
		},
		"Apply": func(state *State) (err error) {
			for index := uint64(2); err == nil; index++ {
				_, err = state.Apply(index, bytes.Repeat([]byte("b"), 1<<20))
			}
			return err
		},
	} {
		var isFull atomic.Bool
		directory, config := t.TempDir(), setConfig
		config.ConfigureOptions = func(options *pebble.Options) {
			options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		state := openState(t, directory, config, "a")
		_, err := state.Sync()
		testutil.RequireNoError(t, err)
		isFull.Store(true)
		if err := overflow(state); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, replica.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ENOSPC", name, err)
		}
		testutil.RequireNoError(t, state.Close())
		testutil.RequireNoError(t, openState(t, directory, setConfig).View(expectKeys("a")))
	}
}

func TestReplicasRecoverFromSnapshotAndLog(t *testing.T) {
	var groups [replicatest.NodeCount]*replica.Group
	cluster := replicatest.Start(t, func(node *replicatest.Node) (view func(func(pebble.Reader) error) error, err error) {
		groups[node.Index], err = node.Host.StartGroup(replica.GroupConfig{
			Name: "test", Directory: node.Directory, Members: node.Members,
			Open: func(directory string) (replica.StateMachine, error) {
				state, err := Open(directory, setConfig)
				view = state.View
				return state, err
			},
		})
		return view, err
	})
	_, err := groups[0].Propose(t.Context(), []byte("a"))
	testutil.RequireNoError(t, err)
	cluster.Wipe(0)
	cluster.Restart(0)
	cluster.WaitReady()

	// Node 0 loses its unflushed writes. Node 1 loses state that its log no longer covers.
	stateDirectory, backup := filepath.Join(cluster.GetDirectory(0), "state"), filepath.Join(t.TempDir(), "backup")
	cluster.Stop(0)
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(stateDirectory)))
	cluster.Restart(0)
	_, err = groups[0].Propose(t.Context(), []byte("b"))
	testutil.RequireNoError(t, errors.Join(err, groups[1].ReadBarrier(t.Context()), groups[1].EraseHistory(t.Context())))
	for index := range 2 {
		cluster.Stop(index)
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.GetDirectory(index), "state")))
	}
	testutil.RequireNoError(t, os.Rename(backup, stateDirectory))
	cluster.Restart(0)
	cluster.Restart(1)
	cluster.WaitReady()
	for index := range 2 {
		testutil.RequireNoError(t, cluster.Get(index)(expectKeys("ab")))
	}
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(appendField(appendField([]byte{snapshotVersion}, []byte("key")), []byte("value")))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodedSize := 0
		_ = decodeSnapshot(bytes.NewReader(data), func(key, value []byte) error {
			decodedSize += len(key) + len(value) + 2
			return nil
		})
		if decodedSize > len(data) {
			t.Errorf("decoded %d bytes from %d", decodedSize, len(data))
		}
	})
}

func TestEraseDeletedAfterSnapshot(t *testing.T) {
	const secret = "f3Kq9ZxW1bTn7RvYc5Hd" // incompressible, so that it appears verbatim
	directory := t.TempDir()
	state := openState(t, directory, Config{Apply: setValue}, secret)
	hasSecret := func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "*"))
		return slices.ContainsFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path)
			return bytes.Contains(data, []byte(secret))
		})
	}
	if _, err := state.Sync(); !hasSecret() {
		t.Fatalf("the value is not on disk after Sync: error %v", err)
	}
	snapshot, err := state.Snapshot()
	testutil.RequireNoError(t, err)
	_, err = state.Apply(2, []byte("replacement"))
	// The snapshot makes this compaction keep both values, in one file of the lowest level.
	testutil.RequireNoError(t, errors.Join(err, state.current.Compact(t.Context(), []byte("k"), []byte("l"), false)))
	time.AfterFunc(100*time.Millisecond, func() { _ = snapshot.Close() })
	testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { return nil }))
	if value, err := readValue(state); value != "replacement" {
		t.Errorf("value = %q with error %v, expected the replacement", value, err)
	}
	testutil.RequireNoError(t, state.Close())
	if hasSecret() {
		t.Error("the overwritten value is still on disk")
	}
}
