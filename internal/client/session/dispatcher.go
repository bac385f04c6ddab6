package session

import (
	"context"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/base/preempt"
	"hushmarket.example/hush/onion"
)

// dispatcher runs Handler calls in order, on a worker that it holds only while there are any. The queue
// is bounded because the reader waits for capacity before each frame, and a fill needs capacity too.
type dispatcher struct {
	handler Handler
	workers *parallel.Pool
	// cancelRun is called after a call fails. It is set only while the dispatcher is idle.
	cancelRun context.CancelFunc
	// changed is broadcast when calls shrinks or isRunning becomes false.
	changed notify.Signal

	mutex sync.Mutex
	calls []func() error
	// bulkCalls run in order, one at a time, whenever calls is empty.
	bulkCalls []func() error
	isRunning bool
	// err is the first error of a call. No call runs after it.
	err error
}

// enqueueCall never blocks.
func (d *dispatcher) enqueueCall(call func() error) {
	d.deferCall(call)
	d.flushCalls()
}

func (d *dispatcher) enqueueOutcome(class onion.Class, round uint64, kind OutcomeKind) {
	d.enqueueCall(func() error { return d.handler.HandleOutcome(Outcome{Class: class, Round: round, Kind: kind}) })
}

// enqueueBulkCall keeps the order among its own calls. One that isLong, and those behind it, yield to the
// other calls, so that days of indexes delay a fill by one call only.
func (d *dispatcher) enqueueBulkCall(call func() error, isLong bool) {
	d.mutex.Lock()
	isBulk := isLong || len(d.bulkCalls) > 0
	if isBulk {
		d.bulkCalls = append(d.bulkCalls, call)
	}
	d.mutex.Unlock()
	if !isBulk {
		d.deferCall(call)
	}
	d.flushCalls()
}

// deferCall queues a call that is not worth a wake-up of its own. It runs with the next flush.
func (d *dispatcher) deferCall(call func() error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.calls == nil {
		d.calls = make([]func() error, 0, typicalCallCount)
	}
	d.calls = append(d.calls, call)
}

func (d *dispatcher) flushCalls() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.calls)+len(d.bulkCalls) > 0 && !d.isRunning {
		d.isRunning = true
		d.workers.StartJob(d.runCalls)
	}
}

func (d *dispatcher) runCalls() {
	for calls := d.takeCalls(); len(calls) > 0; calls = d.takeCalls() {
		for index := 0; index < len(calls) && d.err == nil; index++ {
			preempt.Yield()
			if d.err = calls[index](); d.err != nil {
				d.cancelRun()
			}
		}
	}
}

func (d *dispatcher) takeCalls() (calls []func() error) {
	defer d.changed.Broadcast()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if calls, d.calls = d.calls, nil; len(calls) == 0 && len(d.bulkCalls) > 0 {
		calls = []func() error{d.bulkCalls[0]}
		d.bulkCalls[0], d.bulkCalls = nil, d.bulkCalls[1:]
	}
	d.isRunning = len(calls) > 0
	return calls
}

func (d *dispatcher) hasCapacity() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.calls)+len(d.bulkCalls) < maxQueuedCallCount
}

func (d *dispatcher) waitForCapacity(ctx context.Context) error {
	if d.hasCapacity() {
		return nil
	}
	d.flushCalls()
	return d.changed.WaitUntil(ctx, d.hasCapacity)
}

// drainCalls waits for all queued calls, and returns the first error of any call.
func (d *dispatcher) drainCalls() error {
	d.flushCalls()
	_ = d.changed.WaitUntil(context.Background(), func() bool { // That context never ends.
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return !d.isRunning
	})
	return d.err
}
