package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/replica/consensus"
)

// SetMaxRetainedSize lowers the memory limit of retained entries until t ends. t must not be parallel.
func SetMaxRetainedSize(t *testing.T, size uint64) {
	previous := defaultRetention
	t.Cleanup(func() { defaultRetention = previous })
	defaultRetention = consensus.Retention{MaxSize: size}
}

// SetScrubInterval shortens the time between scrubs until t ends. t must not be parallel.
func SetScrubInterval(t *testing.T, interval time.Duration) {
	previous := scrubInterval
	t.Cleanup(func() { scrubInterval = previous })
	scrubInterval = interval
}

// SetStallTimeout changes the threshold of Status.IsStalled until t ends. t must not be parallel.
func SetStallTimeout(t *testing.T, timeout time.Duration) {
	previous := stallTimeout
	t.Cleanup(func() { stallTimeout = previous })
	stallTimeout = timeout
}

// SetErasureInterval shortens the time between erasures until t ends. t must not be parallel.
func SetErasureInterval(t *testing.T, interval time.Duration) {
	previous := erasureInterval
	t.Cleanup(func() { erasureInterval = previous })
	erasureInterval = interval
}

// SetAvailableDiskSize makes every replica see that many free bytes on a disk of 1 TB until t ends. t must not be parallel.
func SetAvailableDiskSize(t *testing.T, getSize func(directory string) uint64) {
	previous := getDiskUsage
	t.Cleanup(func() { getDiskUsage = previous })
	getDiskUsage = func(directory string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: getSize(directory), TotalBytes: 1e12}, nil
	}
}

// WriteCheckpoint takes a checkpoint with the usual retention, on the checkpointer.
func (g *Group) WriteCheckpoint() error { return g.eraseFiles(g.ctx, g.getRetention()) }
