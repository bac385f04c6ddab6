package replica

import (
	"context"
	"sync"
)

// A queue passes batches to one consumer without blocking producers, which must bound its length.
type queue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{nonEmpty: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.nonEmpty <- struct{}{}
	}
}

// popAll waits for at least one item. It returns nil once ctx is done.
func (q *queue[T]) popAll(ctx context.Context) (items []T) {
	select {
	case <-ctx.Done():
		return nil
	case <-q.nonEmpty:
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, nil
	return items
}
