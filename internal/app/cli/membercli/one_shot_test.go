package membercli

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/client"
)

func TestOneShotTimeoutFollowsTheLink(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 10 * time.Second, time.Second: 18 * time.Second, 5 * time.Second: 50 * time.Second, time.Hour: 10 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			ctx, cancel := limitByLinkSpeed(t.Context(), func() client.Traffic {
				roundTripCount := uint64(time.Since(startTime) / roundTrip)
				return client.Traffic{SentBytes: roundTripCount, ReceivedBytes: roundTripCount / 2}
			})
			defer cancel()
			<-ctx.Done()
			if elapsed := time.Since(startTime).Round(time.Second); elapsed != expected || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
				t.Errorf("at a round trip of %v, the context ended after %v with %v, expected a timeout after %v", roundTrip, elapsed, ctx.Err(), expected)
			}
		})
	}
}
