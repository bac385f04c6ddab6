package membercli

import (
	"context"
	"errors"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
)

const (
	// oneShotRoundTripCount is about the number of round trips from a handshake to an acknowledgement, with one retry.
	oneShotRoundTripCount = 6
	// maxHandshakeDuration is how long a one-shot command waits for the answer to its first bytes.
	maxHandshakeDuration = 15 * time.Second
	trafficPollInterval  = 20 * time.Millisecond
)

// connectBriefly is connectClient with a timeout of oneShotSendTimeout, plus the time that the link's round trips take.
func (i *invocation) connectBriefly() (context.Context, context.CancelFunc) {
	return limitByLinkSpeed(i.connectClient(), i.GetTraffic)
}

// limitByLinkSpeed takes the time until the first received byte, which is at least two round trips, as the measure of the link.
func limitByLinkSpeed(parent context.Context, getTraffic func() client.Traffic) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	go func() {
		timeout, hasSent := oneShotSendTimeout, false
		for time.Since(startTime) < timeout && notify.Sleep(ctx, trafficPollInterval) == nil {
			if traffic := getTraffic(); traffic.ReceivedBytes > 0 {
				timeout = oneShotSendTimeout + time.Since(startTime)*(2+oneShotRoundTripCount)/2
				break
			} else if traffic.SentBytes > 0 && !hasSent {
				timeout, hasSent = time.Since(startTime)+maxHandshakeDuration, true
			}
		}
		_ = notify.Sleep(ctx, timeout-time.Since(startTime))
		cancel(context.DeadlineExceeded)
	}()
	return timeoutContext{ctx, parent}, func() { cancel(nil) }
}

// timeoutContext reports a cancellation whose cause is context.DeadlineExceeded as that error.
type timeoutContext struct {
	context.Context
	parent context.Context
}

func (c timeoutContext) Err() error {
	if errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}

// Value hides the embedded context, from which a derived one would otherwise take its error.
func (c timeoutContext) Value(key any) any { return c.parent.Value(key) }
