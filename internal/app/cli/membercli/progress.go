package membercli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
)

const progressInterval = 3 * time.Second

func formatProgress(status client.Status) string {
	if status.PendingIndexRounds > 0 {
		return fmt.Sprintf("%d records read, still searching the index", status.CompletedReadCount)
	}
	return fmt.Sprintf("%d records read, about %d to go", status.CompletedReadCount, status.PendingReadCount)
}

// syncWithProgress is Sync, and prints the progress of a catch-up. If the timeout ends a Sync on a working
// network, it says so and returns nil, so that the command shows what has arrived.
func (i *invocation) syncWithProgress() error {
	ctx, cancel := context.WithCancel(i.connectClient())
	var printer sync.WaitGroup
	printer.Go(func() {
		for notify.Sleep(ctx, progressInterval) == nil {
			if status := i.GetStatus(); status.IsCatchingUp {
				i.command.PrintErrf("Catching up: %s.\n", formatProgress(status))
			}
		}
	})
	err := i.Sync(ctx)
	cancel()
	printer.Wait()
	if status := i.GetStatus(); isOnlineTimeout(err, status) {
		i.command.PrintErrf("Not up to date yet: %s. This is what has arrived. Run the command again, or keep 'hush run' open.\n", formatProgress(status))
		return nil
	}
	return err
}

// isOnlineTimeout reports whether err is a timeout on a working network.
func isOnlineTimeout(err error, status client.Status) bool {
	return errors.Is(err, context.DeadlineExceeded) && status.State == "online" && !status.IsStalled
}
