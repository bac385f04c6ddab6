package wal

import (
	"context"
	"errors"
	"os"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func skipThrottling(int) error { return nil }

func TestScrubDetectsLostLastFrameOfClosedSegment(t *testing.T) {
	log := &Log{directory: t.TempDir()}
	path, data := log.getPath(0, segmentSuffix), encodeSegment(t, 1, 3)
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, data, 0o600), os.WriteFile(log.getPath(3, segmentSuffix), nil, 0o600)))
	testutil.RequireNoError(t, errors.Join(Scrub(log.directory, skipThrottling), os.Truncate(path, int64(len(data)-sectorSize))))
	if err := Scrub(log.directory, skipThrottling); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

func TestScrubToleratesConcurrentSegmentReuse(t *testing.T) {
	log, _, err := Open(t.TempDir())
	testutil.RequireNoError(t, err)
	log.segmentSize = 2 * sectorSize
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = Scrub(log.directory, skipThrottling)
		}
		result <- err
	}()
	for index := uint64(6); index < 200; index++ {
		testutil.RequireNoError(t, log.Append(&hushpb.ReplicaRecord{
			IsReset: index%50 == 0, Checkpoint: &hushpb.ReplicaCheckpoint{Index: index - 6}, Entries: []*hushpb.ReplicaEntry{{Index: index}},
		}))
	}
	cancel()
	testutil.RequireNoError(t, errors.Join(<-result, log.Close()))
}
