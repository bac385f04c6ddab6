package session

import (
	"context"
	"sync"

	"hushmarket.example/hush/internal/notify"
)

// dispatcher runs Handler calls in order on one goroutine. The queue is bounded because the reader
// waits for capacity before each frame, and the scheduler asks for slots only when there is capacity.
type dispatcher struct {
	wake     chan struct{} // capacity 1
	dequeued notify.Signal

	mutex sync.Mutex
	calls []func() error
}

// enqueueCall never blocks.
func (d *dispatcher) enqueueCall(call func() error) {
	d.mutex.Lock()
	d.calls = append(d.calls, call)
	d.mutex.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

func (d *dispatcher) hasCapacity() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.calls) < maxQueuedCallCount
}

func (d *dispatcher) waitForCapacity(ctx context.Context) error {
	if d.hasCapacity() {
		return nil
	}
	return d.dequeued.WaitUntil(ctx, d.hasCapacity)
}

// dispatchCalls returns the first error of a call, or nil when ctx ends.
func (d *dispatcher) dispatchCalls(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.wake:
			if err := d.drainCalls(); err != nil {
				return err
			}
		}
	}
}

// drainCalls runs the calls that are queued now.
func (d *dispatcher) drainCalls() error {
	d.mutex.Lock()
	calls := d.calls
	d.calls = nil
	d.mutex.Unlock()
	d.dequeued.Broadcast()
	for _, call := range calls {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}
