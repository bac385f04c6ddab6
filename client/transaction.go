package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/store"
)

// transaction holds what is stored and published when a transaction ends.
type transaction struct {
	dirtyRecords []record
	events       []Event
}

var transactionPool = sync.Pool{New: func() any { return new(transaction) }}

func (c *Client) releaseTransaction() {
	t := c.transaction
	t.dirtyRecords, t.events = slices.Delete(t.dirtyRecords, 0, len(t.dirtyRecords)), slices.Delete(t.events, 0, len(t.events))
	transactionPool.Put(t)
	c.transaction = nil
}

// runTransaction runs change as one transaction, and then publishes its events. There is no rollback, so
// change validates before it modifies. A failure of the store stops the client.
func (c *Client) runTransaction(change func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.changed.Broadcast()
	if c.err != nil {
		return c.err
	}
	c.transaction = transactionPool.Get().(*transaction)
	defer c.releaseTransaction()
	c.deleteExpiredMessages()
	err := change()
	c.detectSettingChanges()
	c.commitRecords()
	if c.err != nil {
		return c.err
	}
	c.publishEvents()
	return err
}

// evaluateTransaction is runTransaction for a function with a result.
func evaluateTransaction[T any](c *Client, compute func() (T, error)) (result T, err error) {
	if err = c.runTransaction(func() (err error) { result, err = compute(); return err }); err != nil {
		return *new(T), err
	}
	return result, nil
}

// waitUntil blocks until condition, which runs under the mutex and only reads, returns true.
func (c *Client) waitUntil(ctx context.Context, condition func() bool) error {
	var clientErr error
	if err := c.changed.WaitUntil(ctx, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		clientErr = c.err
		return clientErr != nil || condition()
	}); err != nil {
		return err
	}
	return clientErr
}

func (c *Client) commitRecords() {
	if c.err != nil {
		return
	}
	if len(c.transaction.dirtyRecords) > 0 {
		c.saveRecord(&c.progress)
		for _, dirty := range c.transaction.dirtyRecords {
			if dirty != &c.progress || c.progress != c.storedProgress {
				c.store.Put(dirty.getKey(), store.Encode(dirty))
			}
		}
		c.storedProgress = c.progress
	}
	if err := c.store.Commit(); err != nil {
		c.stopClient(fmt.Errorf("the profile's store failed, and must be opened again: %w", err))
	}
}

// stopClient makes every current and later call return err.
func (c *Client) stopClient(err error) {
	c.err = err
	if c.cancelRun != nil {
		c.cancelRun()
	}
	for events := range c.subscribers {
		c.removeSubscriber(events)
	}
	c.changed.Broadcast()
}

// Subscribe returns a channel of the events from now on, and a function that ends the subscription.
// The client closes the channel when it stops, or when the subscriber is more than capacity events
// behind. To recover from the latter, subscribe again and reload what you display.
func (c *Client) Subscribe(capacity int) (<-chan Event, func()) {
	events := make(chan Event, max(capacity, 1))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.subscribers == nil {
		c.subscribers = map[chan Event]bool{}
	}
	c.subscribers[events] = true
	if c.err != nil {
		c.removeSubscriber(events)
	}
	return events, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeSubscriber(events)
	}
}

func (c *Client) removeSubscriber(events chan Event) {
	if c.subscribers[events] {
		delete(c.subscribers, events)
		close(events)
	}
}

func (c *Client) emitEvent(event Event) {
	if t := c.transaction; len(t.events) == 0 || t.events[len(t.events)-1] != event {
		t.events = append(t.events, event)
	}
}

func (c *Client) publishEvents() {
	if status := c.computeStatus(); status != c.publishedStatus {
		c.publishedStatus = status
		c.emitEvent(Event{Kind: EventStatus, Status: new(status)})
	}
	for _, event := range c.transaction.events {
		if c.trace.Event != nil {
			c.trace.Event(event)
		}
		for events := range c.subscribers {
			select {
			case events <- event:
			default:
				c.removeSubscriber(events)
			}
		}
	}
}
