package replica

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/replica/wal"
)

const (
	backgroundBytesPerSecond = 64 << 20
	backgroundBurstSize      = 1 << 20
	scrubRetryDelay          = time.Minute
)

// scrubInterval is the time from the end of one scrub to the start of the next.
var scrubInterval = 24 * time.Hour

// runScrubber verifies the checksums of the immutable files, at once and then periodically. Otherwise corruption of a
// file that nothing reads would stay latent until a peer needs a snapshot, when the group has already lost a disk.
func (g *Group) runScrubber() error {
	for delay := time.Duration(0); notify.Sleep(g.ctx, delay) == nil; {
		timer := g.host.metrics.startTimer(g.name, "scrub")
		switch err := classifyReadError(g.storage.scrubFiles(g.newThrottle()), g.storage.directory, g.listMembers()); {
		case err == nil:
			timer.ObserveDuration()
			g.isScrubbed.Store(true)
			delay = scrubInterval
		case errors.Is(err, ErrCorrupt):
			return fmt.Errorf("scrub: %w", err)
		case g.ctx.Err() == nil:
			g.logger.Error("scrub failed and will be retried", "error", err)
			g.isScrubbed.Store(false)
			delay = scrubRetryDelay
		}
	}
	return nil
}

// newThrottle returns a function that limits its caller to backgroundBytesPerSecond, and fails once the group has stopped.
func (g *Group) newThrottle() func(byteCount int) error {
	pendingSize := 0
	return func(byteCount int) error {
		if pendingSize += byteCount; pendingSize < backgroundBurstSize {
			return g.ctx.Err()
		}
		delay := time.Duration(float64(pendingSize) / backgroundBytesPerSecond * float64(time.Second))
		pendingSize = 0
		return notify.Sleep(g.ctx, delay)
	}
}

// scrubFiles may run concurrently with the log writer and the applier.
func (s *storage) scrubFiles(throttle func(byteCount int) error) error {
	if s.durableMachine != nil {
		if err := s.durableMachine.Scrub(throttle); err != nil {
			return err
		}
	}
	return errors.Join(s.snapshots.scrubFiles(throttle), wal.Scrub(filepath.Join(s.directory, logDirectoryName), throttle))
}

type throttledReader struct {
	source   io.ReaderAt
	throttle func(byteCount int) error
}

func (r throttledReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.throttle(len(buffer)); err != nil {
		return 0, err
	}
	return r.source.ReadAt(buffer, offset)
}
