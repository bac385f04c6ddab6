package dataflow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/experiment"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// A round's replies cross a later round's forward pass at some hop, and the classes' rounds cross one another. They share links and
// cores, on which the forward pass of the class with higher priority goes first. It holds neither while it waits for a late input,
// because a phone's delivery waits for the other passes too. journal/where-time-goes.md has the measurements.

// sendTimePerElement estimates how long a finished task's output stays in socket buffers, at about 1 Gbit/s.
const sendTimePerElement = 10 * time.Microsecond

// forwardActivity counts the uses of one resource of this node by forward tasks.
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

// getMaxReplyDelay bounds each wait for a forward pass, so a class slows down but never starves.
func (e *Engine) getMaxReplyDelay() time.Duration { return e.store.Network.RoundInterval / 3 }

// yieldCores precedes the computation of each chunk.
func (e *Engine) yieldCores(ctx context.Context) {
	higherEngines := e.engines[:e.class]
	if running, isTask := ctx.Value(executionKey{}).(*execution); isTask && experiment.GetLevel("order") > 0 {
		switch {
		case e.class == onion.ClassRead && isForwardStage(running.stage):
			higherEngines = nil
		case e.class == onion.ClassWrite && running.stage == Peel && experiment.GetLevel("order") == 2:
			higherEngines = e.engines[onion.ClassRead : onion.ClassRead+1]
		}
	}
	for _, higher := range higherEngines {
		endYield := steptrace.StartActivity(ctx, steptrace.Yield)
		higher.forwardCores.waitUntilIdle(ctx, e.getMaxReplyDelay())
		endYield()
	}
}

// yieldLinks precedes the sending of each chunk of stage. The read class's forward pass is too small to delay a write's.
func (e *Engine) yieldLinks(ctx context.Context, stage hushpb.Stage) {
	if e.class == onion.ClassRead && (isForwardStage(stage) || experiment.GetLevel("link") == 2) {
		return
	}
	for _, higher := range e.engines[:e.class] {
		higher.forwardLinks.waitUntilIdle(ctx, e.getMaxReplyDelay())
	}
}

// beginTransfer follows the manifest of an input part of the task that runs under ctx. The caller ends it with that part.
func (e *Engine) beginTransfer(ctx context.Context) (end func()) {
	ends := []func(){steptrace.StartActivity(ctx, steptrace.Transfer)}
	if running, isTask := ctx.Value(executionKey{}).(*execution); isTask && isForwardStage(running.stage) {
		if ends = append(ends, e.forwardLinks.beginTask(e.getMaxReplyDelay())); running.stage == Peel || experiment.GetLevel("hold") == 1 {
			ends = append(ends, e.forwardCores.beginTask(e.getMaxReplyDelay())) // It computes each chunk as that arrives.
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// reserveLinks follows a forward task that has elementCount inputs, whose output is about to be sent.
func (e *Engine) reserveLinks(elementCount int64) {
	if experiment.GetLevel("hold") == 1 {
		e.forwardCores.beginTask(min(time.Duration(elementCount)*2*time.Microsecond, e.getMaxReplyDelay()))
	}
	e.forwardLinks.beginTask(min(time.Duration(elementCount)*sendTimePerElement/[]time.Duration{1, 3, 3}[experiment.GetLevel("link")], e.getMaxReplyDelay()))
}
