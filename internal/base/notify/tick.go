package notify

import (
	"context"
	"time"
)

var processStart = time.Now()

// ComputeTickDelay returns the time until the process's age is the next multiple of interval. Periodic
// tasks that use it share wake-ups, which cost an idle process far more than the tasks do.
func ComputeTickDelay(interval time.Duration) time.Duration {
	return interval - time.Since(processStart)%interval
}

// WaitForTick sleeps for ComputeTickDelay(interval). A paused process skips the ticks that it missed.
func WaitForTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, ComputeTickDelay(interval))
}
