package parallel

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// coreShareCount is divided among the cores on each use, because GOMAXPROCS follows the process's CPU limit.
const coreShareCount = 1 << 20

// CoreLimiter admits one computation per core, in order of arrival.
type CoreLimiter struct{ shares *semaphore.Weighted }

// NewCoreLimiter returns a CoreLimiter that is independent of all others.
func NewCoreLimiter() CoreLimiter { return CoreLimiter{semaphore.NewWeighted(coreShareCount)} }

// AcquireCore cannot be canceled, so the caller must not wait for I/O before it calls release.
func (l CoreLimiter) AcquireCore() (release func()) {
	shareCount := coreShareCount / int64(runtime.GOMAXPROCS(0))
	_ = l.shares.Acquire(context.Background(), shareCount) // It fails only when the context ends.
	return func() { l.shares.Release(shareCount) }
}
