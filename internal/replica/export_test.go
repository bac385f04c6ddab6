package replica

import (
	"testing"
	"time"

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

// SetErasureInterval shortens the time between erasures until t ends. t must not be parallel.
func SetErasureInterval(t *testing.T, interval time.Duration) {
	previous := erasureInterval
	t.Cleanup(func() { erasureInterval = previous })
	erasureInterval = interval
}
