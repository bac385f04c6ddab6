package dataflow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
)

// A round's replies cross a later round's forward pass at some hop, where the two share links and cores.
// Deliveries wait only for the forward pass, so the node sends those replies after it.
// For the same reason, a class computes and sends no chunk during the forward pass of a class with higher priority.

// sendTimePerElement estimates how long a finished task's output stays in socket buffers, at about 1 Gbit/s.
const sendTimePerElement = 10 * time.Microsecond

// forwardActivity counts the forward tasks that are receiving, computing or sending on this node.
type forwardActivity struct {
	taskCount atomic.Int32
	ended     notify.Signal
}

// beginTask counts a task until end is called, and for at most maxDuration, because it may wait for a failed source.
func (a *forwardActivity) beginTask(maxDuration time.Duration) (end func()) {
	a.taskCount.Add(1)
	end = sync.OnceFunc(func() {
		a.taskCount.Add(-1)
		a.ended.Broadcast()
	})
	time.AfterFunc(maxDuration, end)
	return end
}

// waitUntilIdle returns after timeout at the latest.
func (a *forwardActivity) waitUntilIdle(ctx context.Context, timeout time.Duration) {
	if a.taskCount.Load() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = a.ended.WaitUntil(ctx, func() bool { return a.taskCount.Load() == 0 }) // An error is the timeout.
}

// getMaxReplyDelay bounds each wait of a reply for the forward pass.
func (e *Engine) getMaxReplyDelay() time.Duration { return e.store.Network.RoundInterval / 3 }

// yieldToHigherClasses precedes the work on each chunk. Its wait is bounded, so a class slows down but never starves.
func (e *Engine) yieldToHigherClasses(ctx context.Context) {
	for _, higher := range e.engines[:e.class] {
		endYield := steptrace.StartActivity(ctx, steptrace.Yield)
		higher.forward.waitUntilIdle(ctx, e.getMaxReplyDelay())
		endYield()
	}
}

// trackForwardTask counts running from its first input element until its output has been sent.
func (e *Engine) trackForwardTask(running *execution) {
	select {
	case <-running.hasInput:
		end := e.forward.beginTask(e.getMaxReplyDelay())
		<-running.done
		time.AfterFunc(time.Duration(running.elementCount.Load())*sendTimePerElement, end)
	case <-running.done:
	}
}
