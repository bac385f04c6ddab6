package pebblestate

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

// The disk becomes full at each write in turn, during Open, a flush or a compaction. Deletions still succeed.
func TestFullDiskAtAnyWriteIsReported(t *testing.T) {
	var remainingCount atomic.Int64
	values := []string{strings.Repeat("a", 500), strings.Repeat("b", 500), strings.Repeat("c", 500)}
	original, config := t.TempDir(), Config{Apply: setValue}
	config.ConfigureOptions = func(options *pebble.Options) {
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
		}
	}
	faultConfig := config
	faultConfig.ConfigureOptions = func(options *pebble.Options) {
		config.ConfigureOptions(options)
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove && remainingCount.Add(-1) <= 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	testutil.RequireNoError(t, openState(t, original, config, values[0]).Close())
	for writeIndex := int64(1); remainingCount.Load() <= 0; writeIndex++ {
		directory := filepath.Join(t.TempDir(), "copy")
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(original)))
		remainingCount.Store(writeIndex)
		syncedIndex, err := writeUntilError(t, directory, faultConfig, values)
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, replica.ErrCorrupt)) {
			t.Errorf("failure of write %d: error = %v, expected ENOSPC", writeIndex, err)
		}
		state := openState(t, directory, config)
		index := testutil.RequireValue(state.Sync())
		if value := testutil.RequireValue(readValue(state)); index < syncedIndex || value != values[index-1] {
			t.Errorf("failure of write %d: index %d has value %.1q, and index %d was synced", writeIndex, index, value, syncedIndex)
		}
		testutil.RequireNoError(t, errors.Join(state.Scrub(func(int) error { return nil }), state.Close()))
	}
}

// writeUntilError applies and syncs values from index 2, and then compacts.
func writeUntilError(t *testing.T, directory string, config Config, values []string) (syncedIndex uint64, err error) {
	state, err := Open(directory, config)
	if err != nil {
		return 1, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	for syncedIndex = 1; syncedIndex < uint64(len(values)); syncedIndex++ {
		if _, err := state.Apply(syncedIndex+1, []byte(values[syncedIndex])); err != nil {
			return syncedIndex, err
		}
		if _, err := state.Sync(); err != nil {
			return syncedIndex, err
		}
	}
	return syncedIndex, state.EraseDeleted(t.Context(), func(int) error { return nil })
}

func TestFailedFlushLeavesNoFiles(t *testing.T) {
	var isFull atomic.Bool
	directory, config := t.TempDir(), setConfig
	config.ConfigureOptions = func(options *pebble.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	state := openState(t, directory, config, "a")
	isFull.Store(true)
	if _, err := state.Sync(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	testutil.RequireNoError(t, state.Close())
	if paths := testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", "*"+tableExtension))); len(paths) != 0 {
		t.Errorf("the disk still holds %q, expected no table", paths)
	}
}
