package pebblestate

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/testutil"
)

// A command is a key and a value of fieldSize bytes each, or only a key, which it deletes.
const fieldSize = 16

func applyChange(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	if len(command) == fieldSize {
		return nil, batch.Delete(command, nil)
	}
	return nil, batch.Set(command[:fieldSize], command[fieldSize:], nil)
}

// Each seed fills several levels, partly while a view is open, and keeps writing during the erasure.
func TestEraseDeletedLeavesOnlyLiveData(t *testing.T) {
	defer func(previous uint64) { erasureRangeSize = previous }(erasureRangeSize)
	erasureRangeSize = 16 << 10
	for seed := range byte(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			source, directory := rand.NewChaCha8([32]byte{seed}), t.TempDir()
			random := rand.New(source)
			state := openState(t, directory, Config{Apply: applyChange, ConfigureOptions: func(options *pebble.Options) {
				options.LBaseMaxBytes, options.TargetFileSizes[0] = 8<<10, 2<<10
				options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
			}})
			var keys []string
			var obsolete [][]byte
			live := map[string][]byte{}
			applyRandomChange := func() {
				command := make([]byte, 2*fieldSize)
				_, _ = source.Read(command)
				if command[0] |= 1; len(keys) > 0 && random.IntN(3) == 0 {
					copy(command, keys[random.IntN(len(keys))])
					command = command[:fieldSize*(1+random.IntN(2))]
				}
				key := string(command[:fieldSize])
				if previous := live[key]; len(previous) > 0 {
					obsolete = append(obsolete, previous)
				}
				keys, live[key] = append(keys, key), command[fieldSize:]
				testutil.RequireValue(state.Apply(1, command))
			}
			for range 3 {
				view := testutil.RequireValue(state.Snapshot())
				for range 4 {
					for range random.IntN(600) {
						applyRandomChange()
					}
					testutil.RequireValue(state.Sync())
				}
				if random.IntN(2) == 0 {
					testutil.RequireNoError(t, state.current.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, false))
				}
				testutil.RequireNoError(t, view.Close())
			}
			expired := slices.Clone(obsolete)
			if testutil.CountOnDisk(directory, expired...) == 0 {
				t.Fatal("no obsolete value is on disk before the erasure")
			}
			testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { applyRandomChange(); return nil }))
			if !testutil.PollUntil(10*time.Second, 20*time.Millisecond, func() bool { return testutil.CountOnDisk(directory, expired...) == 0 }) {
				t.Errorf("%d of %d obsolete values are on disk", testutil.CountOnDisk(directory, expired...), len(expired))
			}
			for key := range maps.Keys(live) {
				if value, _ := getValue(state.current, []byte(key)); !bytes.Equal(value, live[key]) {
					t.Fatalf("key %x has the value %x, expected %x", key, value, live[key])
				}
			}
		})
	}
}

// Pebble moves a table that overlaps no other to the last level, with its tombstones.
func TestEraseDeletedRemovesTombstones(t *testing.T) {
	state := openState(t, t.TempDir(), Config{Apply: applyChange})
	for index := range 100 {
		testutil.RequireValue(state.Apply(1, fmt.Appendf(nil, "%0*dvalue", fieldSize, index)))
	}
	testutil.RequireValue(state.Apply(1, fmt.Appendf(nil, "%0*d", fieldSize, 50)))
	testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { return nil }))
	for _, table := range slices.Concat(testutil.RequireValue(state.current.SSTables(pebble.WithProperties()))...) {
		if table.Properties.NumDeletions > 0 {
			t.Errorf("table %v has %d tombstones, expected 0", table.FileNum, table.Properties.NumDeletions)
		}
	}
}
