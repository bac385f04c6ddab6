package dataflow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// execution is one run of a task. It separates the time spent waiting for inputs from the time
// spent computing, so that a delay is hedged only at the node that causes it.
type execution struct {
	// output and err are set before done is closed.
	done   chan struct{}
	output Output
	err    error
	round  uint64
	stage  hushpb.Stage
	// deadline is that of the round.
	deadline time.Time
	// isolated is closed by markIsolated, once this node can reach no source of some input.
	isolated     chan struct{}
	markIsolated func()
	// elementCount is the total size of the inputs that have begun to arrive.
	elementCount atomic.Int64
	// usualElementCount is the stage's entry of Engine.usualElementCounts when the task started.
	usualElementCount float64
	// precedesWrites means that the write class's Peel tasks yield to this one. orderChoice sets it.
	precedesWrites atomic.Bool
	orderChoice    sync.Once

	mutex             sync.Mutex
	pendingInputCount int
	lastInputTime     time.Time
}

// executionKey is the context key under which a handler's execution is stored.
type executionKey struct{}

func newExecution() *execution {
	e := &execution{done: make(chan struct{}), isolated: make(chan struct{}), lastInputTime: time.Now()}
	e.markIsolated = sync.OnceFunc(func() { close(e.isolated) })
	return e
}

// StartInputWait records that the task running under ctx, if any, waits for an input. The returned
// function ends the wait, and may be called more than once.
func StartInputWait(ctx context.Context) func() {
	endActivity := steptrace.StartActivity(ctx, steptrace.WaitForInput)
	e, isTask := ctx.Value(executionKey{}).(*execution)
	if !isTask {
		return sync.OnceFunc(endActivity)
	}
	e.addPendingInputs(1)
	return sync.OnceFunc(func() {
		endActivity()
		e.addPendingInputs(-1)
	})
}

// ReportIsolation makes the consumers of the task running under ctx, if any, ask another node too.
func ReportIsolation(ctx context.Context) {
	if e, isTask := ctx.Value(executionKey{}).(*execution); isTask {
		e.markIsolated()
	}
}

// addInputElements adds count to the input size of the task running under ctx, if any.
func addInputElements(ctx context.Context, count uint32) {
	steptrace.AddInput(ctx, int(count), 0)
	if e, isTask := ctx.Value(executionKey{}).(*execution); isTask {
		e.elementCount.Add(int64(count))
	}
}

// getUsualElementCount returns the usual input size of the task running under ctx, or 0 if there is none.
func getUsualElementCount(ctx context.Context) float64 {
	if e, isTask := ctx.Value(executionKey{}).(*execution); isTask {
		return e.usualElementCount
	}
	return 0
}

func (e *execution) addPendingInputs(delta int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pendingInputCount += delta
	e.lastInputTime = time.Now()
}

func (e *execution) measureComputeTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.pendingInputCount > 0 {
		return 0
	}
	return time.Since(e.lastInputTime)
}

// wait returns the task's result, or errRoundExpired. It reports at most once each that the compute time exceeds
// getTimeout(), and that the node is isolated.
func (e *execution) wait(ctx context.Context, getTimeout func() time.Duration, reportOverdue, reportIsolated func()) (Output, error) {
	timer := time.NewTimer(max(getTimeout()-e.measureComputeTime(), time.Millisecond))
	defer timer.Stop()
	expiry := time.NewTimer(time.Until(e.deadline))
	defer expiry.Stop()
	for isolated := e.isolated; ; {
		select {
		case <-e.done:
			return e.output, e.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-expiry.C:
			return nil, errRoundExpired
		case <-isolated:
			isolated = nil
			timer.Stop()
			reportIsolated()
		case <-timer.C:
			if remaining := getTimeout() - e.measureComputeTime(); remaining > 0 {
				timer.Reset(remaining)
			} else {
				reportOverdue()
			}
		}
	}
}
