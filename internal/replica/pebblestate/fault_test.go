package pebblestate

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

// A replica deletes its directory after ErrCorrupt, so a transient system error must never be reported as that.
func TestReadErrorIsNotCorruption(t *testing.T) {
	var remainingCount atomic.Int64 // The read that decrements it to 0 fails.
	original, config := t.TempDir(), Config{Apply: setValue}
	config.ConfigureOptions = func(options *pebble.Options) {
		options.DisableTableStats = true // Background reads would make the count nondeterministic.
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
		}
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && remainingCount.Add(-1) == 0 {
				return syscall.ENOMEM
			}
			return nil
		}))
	}
	testutil.RequireNoError(t, openState(t, original, config, strings.Repeat("value", 100)).Close())
	for readIndex := int64(1); remainingCount.Load() <= 0; readIndex++ {
		directory := filepath.Join(t.TempDir(), "copy")
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(original)))
		remainingCount.Store(readIndex)
		state, err := Open(directory, config)
		if err == nil {
			_, err = readValue(state)
			err = errors.Join(err, state.Close())
		}
		if errors.Is(err, replica.ErrCorrupt) {
			t.Errorf("failure of read %d: %v", readIndex, err)
		}
	}
}

func TestFullDiskEndsWriteStall(t *testing.T) {
	var isFull atomic.Bool
	var appliedCount atomic.Uint64
	config := setConfig
	config.ConfigureOptions = func(options *pebble.Options) {
		options.MemTableSize = 256 << 10
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isFull.Load() || operation.Kind != errorfs.OpFileWrite || !strings.HasSuffix(operation.Path, ".sst") {
				return nil
			}
			for previousCount := uint64(0); previousCount != appliedCount.Load(); time.Sleep(200 * time.Millisecond) {
				previousCount = appliedCount.Load() // The flush fails only once Apply has stalled.
			}
			return syscall.ENOSPC
		}))
	}
	state := openState(t, t.TempDir(), config)
	isFull.Store(true)
	defer isFull.Store(false)
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = state.Apply(appliedCount.Add(1), bytes.Repeat([]byte("b"), 16<<10))
		}
		result <- err
	}()
	select {
	case err := <-result:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error = %v, expected ENOSPC", err)
		}
	case <-time.After(20 * time.Second):
		t.Error("Apply is still blocked after the flush failed")
	}
}

// fullFS has no free space.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

func TestOpenRefusesFullDisk(t *testing.T) {
	directory, config := t.TempDir(), setConfig
	testutil.RequireNoError(t, openState(t, directory, setConfig, "a").Close())
	config.ConfigureOptions = func(options *pebble.Options) { options.FS = fullFS{vfs.Default} }
	if _, err := Open(directory, config); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, replica.ErrCorrupt) {
		t.Fatalf("error = %v, expected ENOSPC without ErrCorrupt", err)
	}
	testutil.RequireNoError(t, openState(t, directory, setConfig).View(expectKeys("a")))
}

func TestFatalErrorOmitsKeys(t *testing.T) {
	const key = "mailbox address"
	defer func() {
		if message := fmt.Sprint(recover()); strings.Contains(message, key) || !strings.Contains(message, syscall.ENOSPC.Error()) {
			t.Errorf("panic message = %q, expected the system error without the key", message)
		}
	}()
	pebbleLogger{}.Fatalf("validation failed (key=%s): %v", key, fmt.Errorf("%s: %w", key, syscall.ENOSPC))
}

var valueKey = []byte("key")

func setValue(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	return nil, batch.Set(valueKey, command, nil)
}

func readValue(state *State) (value string, err error) {
	err = state.View(func(reader pebble.Reader) error {
		stored, err := getValue(reader, valueKey)
		value = string(stored)
		return err
	})
	return value, err
}
