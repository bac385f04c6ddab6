package dataflow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// A round's replies cross a later round's forward pass at some hop, and the classes' rounds cross one another. They share links and
// cores, on which the forward pass of the class with higher priority goes first. It holds neither while it waits for a late input,
// because a phone's delivery waits for the other passes too. journal/where-time-goes.md has the measurements.
//
// The classes' rounds close together. Left so, they would reach each hop together, and share it in both passes. So a short read
// round goes ahead of the write round, and an upload round stays behind it. See journal/alert-critical-path.md.

const (
	// sendTimePerElement estimates how long a finished task's output stays in socket buffers, at about 3 Gbit/s.
	sendTimePerElement = 3 * time.Microsecond
	// readsPerWrite is the number of read onions that take as long to peel as one write.
	readsPerWrite = 1.5
	// uploadDelayPerWrite is about the time for which each of a worker's writes occupies two hops.
	uploadDelayPerWrite = 45 * time.Microsecond
)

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

// GetUsualWriteCount returns the mean input of this node's recent tasks of the write class in stage.
func (e *Engine) GetUsualWriteCount(stage hushpb.Stage) float64 {
	write := e.engines[onion.ClassWrite]
	write.mutex.Lock()
	defer write.mutex.Unlock()
	return write.usualElementCounts[stage].Value
}

// choosePeelOrder takes an estimate of the input of the task that runs under ctx. Only the first call counts, or
// a read's Peel could wait for a write's that waits for it.
func (e *Engine) choosePeelOrder(ctx context.Context, elementCount int) {
	if running, isTask := ctx.Value(executionKey{}).(*execution); isTask && e.class == onion.ClassRead && running.stage == Peel {
		running.orderChoice.Do(func() { running.precedesWrites.Store(float64(elementCount) < readsPerWrite*e.GetUsualWriteCount(Peel)) })
	}
}

// yieldCores precedes the computation of each chunk.
func (e *Engine) yieldCores(ctx context.Context) {
	waitForTasks := func(activity *forwardActivity) {
		defer steptrace.StartActivity(ctx, steptrace.Yield)()
		activity.waitUntilIdle(ctx, e.getMaxReplyDelay())
	}
	if running, isTask := ctx.Value(executionKey{}).(*execution); isTask {
		if running.precedesWrites.Load() || e.class == onion.ClassRead && running.stage == Shuffle {
			return
		}
		if e.class == onion.ClassWrite && running.stage == Peel {
			waitForTasks(&e.precedingPeels)
		}
	}
	for _, higher := range e.engines[:e.class] {
		waitForTasks(&higher.forwardCores)
	}
}

// delayUploads follows the computation of task. It holds the entry's output of an upload round, in proportion to the write rounds' size.
func (e *Engine) delayUploads(ctx context.Context, task Task) {
	if e.class == onion.ClassUpload && task.Operator == directory.Entry && task.Stage == Shuffle {
		defer StartInputWait(ctx)()
		delay := time.Duration(e.GetUsualWriteCount(Shuffle) * float64(uploadDelayPerWrite))
		_ = notify.Sleep(ctx, min(delay, e.getMaxReplyDelay())) // An error ends the round.
	}
}

// yieldLinks precedes the sending of each chunk of stage. The read class's forward pass is too small to delay a write's.
func (e *Engine) yieldLinks(ctx context.Context, stage hushpb.Stage) {
	if e.class == onion.ClassRead && isForwardStage(stage) {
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
		if ends = append(ends, e.forwardLinks.beginTask(e.getMaxReplyDelay())); running.stage == Peel {
			ends = append(ends, e.forwardCores.beginTask(e.getMaxReplyDelay())) // It computes each chunk as that arrives.
		}
		if running.precedesWrites.Load() {
			ends = append(ends, e.engines[onion.ClassWrite].precedingPeels.beginTask(e.getMaxReplyDelay()))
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
	e.forwardLinks.beginTask(min(time.Duration(elementCount)*sendTimePerElement, e.getMaxReplyDelay()))
}
