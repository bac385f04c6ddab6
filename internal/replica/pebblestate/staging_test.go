package pebblestate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

// pairConfig runs "key=value", and deletes the key of a command without a value.
var pairConfig = Config{Apply: func(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	if key, value, hasValue := bytes.Cut(command, []byte("=")); hasValue {
		return nil, batch.Set(key, value, nil)
	}
	return nil, batch.Delete(command, nil)
}}

func setStagedRangeSize(t *testing.T, size int) {
	previous := stagedRangeSize
	t.Cleanup(func() { stagedRangeSize = previous })
	stagedRangeSize = size
}

func dumpState(state *State) []byte {
	snapshot := testutil.RequireValue(state.Snapshot())
	defer snapshot.Close()
	var content bytes.Buffer
	testutil.RequireValue(snapshot.WriteTo(&content))
	return content.Bytes()
}

// transferState delivers the first percent of the difference, and restores it if that is all. It returns its whole size.
func transferState(t *testing.T, source, target *State, percent int) (size int) {
	t.Helper()
	snapshot := testutil.RequireValue(source.Snapshot())
	defer snapshot.Close()
	receipt, err := target.Stage(snapshot.Index(), func(listing []byte, _ uint64) (io.Reader, error) {
		var difference bytes.Buffer
		err := snapshot.(replica.DifferentialSnapshot).WriteDifference(&difference, listing, func(int) error { return nil })
		if size = difference.Len(); percent < 100 {
			return io.MultiReader(io.LimitReader(&difference, int64(size*percent/100)), iotest.ErrReader(iotest.ErrTimeout)), err
		}
		return &difference, err
	})
	if percent == 100 {
		testutil.RequireNoError(t, errors.Join(err, target.Restore(snapshot.Index(), bytes.NewReader(receipt))))
		if !bytes.Equal(dumpState(source), dumpState(target)) {
			t.Fatal("the restored state differs from the source")
		}
	} else if !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("error = %v, expected the reader's", err)
	}
	return size
}

func listPairs(count int) (commands []string) {
	for number := range count {
		commands = append(commands, fmt.Sprintf("%04d=%01000d", number, number))
	}
	return commands
}

func TestTransferResumesFromAnotherReplicaAfterRestart(t *testing.T) {
	setStagedRangeSize(t, 50_000)
	directory, commands := t.TempDir(), listPairs(1000)
	target := openState(t, directory, pairConfig, "old=1")
	wholeSize := transferState(t, openState(t, t.TempDir(), pairConfig, commands...), target, 80)
	testutil.RequireNoError(t, errors.Join(target.View(expectKeys("old")), target.Close()))

	later := openState(t, t.TempDir(), pairConfig, append(commands, "0300", "2000=new")...)
	if size := transferState(t, later, openState(t, directory, pairConfig), 100); size > wholeSize*32/100 {
		t.Errorf("the second transfer has %d of %d bytes, expected the last 20%% and at most two more ranges", size, wholeSize)
	}
}

func TestInterruptedTransfersConvergeWhileTheSourceChanges(t *testing.T) {
	setStagedRangeSize(t, 300)
	for seed := range uint64(8) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		source, target, index := openState(t, t.TempDir(), pairConfig), openState(t, directory, pairConfig), uint64(0)
		for _, percent := range []int{90, random.IntN(100), random.IntN(100), random.IntN(100), 100} {
			for range 3 + 100/(index+1) {
				command := fmt.Sprintf("%02d=%040d", random.IntN(60), random.Int())
				if index++; random.IntN(3) == 0 {
					command = command[:2]
				}
				testutil.RequireValue(source.Apply(index, []byte(command)))
			}
			if random.IntN(2) == 0 {
				testutil.RequireNoError(t, target.Close())
				target = openState(t, directory, pairConfig)
			}
			transferState(t, source, target, percent)
		}
	}
}

func TestDamagedStagingIsReplaced(t *testing.T) {
	setStagedRangeSize(t, 50_000)
	source := openState(t, t.TempDir(), pairConfig, listPairs(200)...)
	for _, pattern := range []string{"*.sst", "MANIFEST-*", listingName} {
		target := openState(t, t.TempDir(), pairConfig)
		transferState(t, source, target, 80)
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(target.getPath(2), pattern))) {
			testutil.RequireNoError(t, os.Remove(path))
		}
		transferState(t, source, target, 100)
	}
}

func TestDiskSizeIncludesBlobFilesAfterReopening(t *testing.T) {
	directory, config := t.TempDir(), pairConfig
	config.ConfigureOptions = func(options *pebble.Options) {
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
		}
	}
	testutil.RequireNoError(t, openState(t, directory, config, listPairs(1000)...).Close())
	if size := openState(t, directory, config).GetDiskSize(); size < 1_000_000 || size > 1_100_000 {
		t.Errorf("disk size = %d, expected about 1,000,000", size)
	}
}

func FuzzDecodeListing(f *testing.F) {
	f.Add(hushpb.Marshal(&hushpb.ReplicaStagedRanges{Version: listingVersion, Ranges: []*hushpb.ReplicaKeyRange{{Start: []byte("a"), End: []byte("b")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		listing, _ := decodeListing(data)
		for _, staged := range listing.GetRanges() {
			if len(staged.Start) == 0 || staged.Start[0] == 0 || len(staged.End) == 0 {
				t.Errorf("range [%x, %x) is unbounded or has a reserved key", staged.Start, staged.End)
			}
		}
	})
}
