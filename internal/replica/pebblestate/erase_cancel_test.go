package pebblestate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hushmarket.example/hush/internal/testutil"
)

func TestCanceledErasureLeavesCompactionsWorking(t *testing.T) {
	state := openState(t, t.TempDir(), Config{Apply: applyChange})
	for index := range 30 {
		testutil.RequireValue(state.Apply(1, fmt.Appendf(nil, "%0*dvalue", fieldSize, index)))
		ctx, cancel := context.WithCancel(t.Context())
		go cancel()
		if err := state.EraseDeleted(ctx, func(int) error { return nil }); !errors.Is(err, context.Canceled) {
			testutil.RequireNoError(t, err)
		}
	}
	testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { return nil }))
}

func TestStopAbandonsTheCompactionOfAnErasure(t *testing.T) {
	var isSlow, isBlocked atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	released := make(chan struct{})
	release := sync.OnceFunc(func() { isBlocked.Store(false); close(released) })
	defer time.AfterFunc(30*time.Second, release).Stop()
	blockTables := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && filepath.Ext(operation.Path) == tableExtension && isSlow.Swap(false) {
			isBlocked.Store(true)
			cancel()
			<-released
		}
		return nil
	})
	state := openState(t, t.TempDir(), Config{Apply: applyChange, ConfigureOptions: func(options *pebble.Options) {
		options.FS, options.DisableAutomaticCompactions = errorfs.Wrap(vfs.Default, blockTables), true
	}})
	db := state.current
	for range 2 {
		testutil.RequireValue(state.Apply(1, fmt.Appendf(nil, "%0*dvalue", fieldSize, 0)))
		testutil.RequireNoError(t, db.flush())
	}
	listTables := func() []string {
		return testutil.RequireValue(filepath.Glob(filepath.Join(state.getPath(db.generation), "*"+tableExtension)))
	}
	expected := listTables()
	isSlow.Store(true)
	if err := state.EraseDeleted(ctx, func(int) error { return nil }); !errors.Is(err, context.Canceled) || !isBlocked.Load() {
		t.Fatalf("EraseDeleted returned %v, expected a cancellation during its compaction", err)
	}
	go func() {
		testutil.PollUntil(30*time.Second, time.Millisecond, db.freezingFS.isClosing.Load)
		release()
	}()
	testutil.RequireNoError(t, state.Close())
	if actual := listTables(); len(expected) != 2 || !slices.Contains(actual, expected[0]) || !slices.Contains(actual, expected[1]) {
		t.Errorf("the tables are %v, expected the compaction's 2 inputs %v", actual, expected)
	}
}
