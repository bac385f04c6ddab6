package dataflow

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/onion"
)

// A round's deadline travels with its fetches, so that the round expires on all nodes together. If each stage
// started its own timeout, an abandoned round would load the network for as many timeouts as it has stages.

// expiryMargin is how long after a round's deadline its fetches are canceled. Their sources refuse them at the
// deadline, which leaves the connections open. Canceling a hop's exchange would cost P² handshakes.
const expiryMargin = 2 * time.Second

var errRoundExpired = status.Error(codes.Aborted, "the round has exceeded round_timeout")

// computeDeadline returns the deadline of a round that is first asked for now. timeoutMs is FetchRequest.timeout_ms.
func (e *Engine) computeDeadline(timeoutMs uint32) time.Time {
	// A round may first be asked for when it opens, and its reply pass follows its decision.
	timeout := e.store.Network.RoundTimeout + 4*e.store.Network.RoundInterval
	if e.class != onion.ClassWrite {
		timeout = GetLaneTimeout(e.store.Network)
	}
	if timeoutMs > 0 {
		timeout = min(timeout, time.Duration(timeoutMs)*time.Millisecond)
	}
	return time.Now().Add(timeout)
}

// getTimeoutMs returns the FetchRequest.timeout_ms of the task running under ctx, or 0 if there is none.
func getTimeoutMs(ctx context.Context) uint32 {
	running, isTask := ctx.Value(executionKey{}).(*execution)
	if !isTask {
		return 0
	}
	return uint32(max(time.Until(running.deadline).Milliseconds(), 1))
}
