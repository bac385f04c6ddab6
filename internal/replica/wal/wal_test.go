package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// encodeSegment returns frameCount frames of two sectors each.
func encodeSegment(t testing.TB, salt uint64, frameCount int) (data []byte) {
	for sequence := range uint64(frameCount) {
		entry := &hushpb.ReplicaEntry{Index: sequence + 1, Data: bytes.Repeat([]byte{1}, sectorSize)}
		frame, err := encodeFrame(nil, salt, sequence, &hushpb.ReplicaRecord{Entries: []*hushpb.ReplicaEntry{entry}})
		testutil.RequireNoError(t, err)
		data = append(data, frame...)
	}
	return data
}

func TestLogMatchesModel(t *testing.T) {
	random, directory := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	expected := &hushpb.ReplicaRecord{IsReset: true, Checkpoint: &hushpb.ReplicaCheckpoint{}}
	log, _, err := Open(directory)
	testutil.RequireNoError(t, err)
	maxSpares := 0
	for term := range uint64(600) {
		log.segmentSize = 4 * sectorSize
		record := &hushpb.ReplicaRecord{Term: term, IsReset: random.IntN(30) == 0}
		coveredCount := random.IntN(len(expected.Entries)/2 + 1)
		record.Checkpoint = &hushpb.ReplicaCheckpoint{Index: expected.Checkpoint.Index + uint64(coveredCount)}
		expected.Term, expected.Checkpoint, expected.Entries = term, record.Checkpoint, expected.Entries[coveredCount:]
		if record.IsReset {
			expected.Entries = nil
		} else if random.IntN(5) == 0 { // A new leader overwrites a suffix.
			expected.Entries = expected.Entries[:random.IntN(len(expected.Entries)+1)]
		}
		for range 1 + random.IntN(3) {
			index := expected.Checkpoint.Index + uint64(len(expected.Entries)) + 1
			entry := &hushpb.ReplicaEntry{Term: term, Index: index, Data: bytes.Repeat([]byte{byte(term)}, random.IntN(700))}
			record.Entries, expected.Entries = append(record.Entries, entry), append(expected.Entries, entry)
		}
		testutil.RequireNoError(t, log.Append(record))
		maxSpares = max(maxSpares, len(log.sparePaths))
		if random.IntN(40) == 0 {
			testutil.RequireNoError(t, log.Rewrite())
		}
		if random.IntN(10) == 0 {
			testutil.RequireNoError(t, log.Close())
			var stored *hushpb.ReplicaRecord
			log, stored, err = Open(directory)
			testutil.RequireNoError(t, err)
			if !proto.Equal(stored, expected) {
				t.Fatalf("term %d: stored record differs from the model", term)
			}
		}
	}
	testutil.RequireNoError(t, log.Close())
	if paths, _ := filepath.Glob(filepath.Join(directory, "*"+segmentSuffix)); len(paths) > 15 || maxSpares == 0 {
		t.Errorf("%d segments and at most %d spares, expected checkpoints to release segments", len(paths), maxSpares)
	}
}

func TestDamageBeforeLastFrameIsCorruption(t *testing.T) {
	data := encodeSegment(t, 7, 3)
	for frame := range 3 {
		for offset := range sectorSize + headerSize {
			damaged := slices.Clone(data)
			damaged[frame*2*sectorSize+offset] ^= 1
			records, err := decodeSegment(damaged, 0)
			if isTornTail := frame == 2; isTornTail && len(records) != 2 || !isTornTail && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("frame %d, offset %d: %d records, error %v", frame, offset, len(records), err)
			}
		}
	}
}

func TestRecycledFramesAreIgnored(t *testing.T) {
	data := encodeSegment(t, 7, 5)
	copy(data, encodeSegment(t, 8, 2))
	if records, err := decodeSegment(data, 0); len(records) != 2 {
		t.Errorf("%d records with error %v, expected 2", len(records), err)
	}
}

func TestOnlyLastSegmentMayLoseItsTail(t *testing.T) {
	directory := t.TempDir()
	path := (&Log{directory: directory}).getPath(0, segmentSuffix)
	testutil.RequireNoError(t, os.WriteFile(path, encodeSegment(t, 7, 3)[:5*sectorSize], 0o600))
	for index := uint64(3); index <= 4; index++ {
		log, stored, err := Open(directory)
		testutil.RequireNoError(t, err)
		if uint64(len(stored.Entries)) != index-1 {
			t.Fatalf("%d entries, expected %d", len(stored.Entries), index-1)
		}
		testutil.RequireNoError(t, errors.Join(log.Append(&hushpb.ReplicaRecord{Entries: []*hushpb.ReplicaEntry{{Index: index}}}), log.Close()))
	}
	testutil.RequireNoError(t, os.Truncate(path, 3*sectorSize))
	if _, _, err := Open(directory); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(encodeSegment(f, 7, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, err := decodeSegment(data, 0); (err == nil) != (Replay(records...) != nil) {
			t.Errorf("%d records with error %v", len(records), err)
		}
	})
}
