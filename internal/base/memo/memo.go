// Package memo caches the results of pure functions.
package memo

import (
	"sync"
	"sync/atomic"
)

// Cache memoizes a pure function of public values. It is emptied when it exceeds its capacity.
type Cache[Key comparable, Value any] struct {
	ComputeValue func(Key) Value
	Capacity     int32

	values     sync.Map
	entryCount atomic.Int32
}

// GetValue returns ComputeValue(key). It is safe for concurrent use.
func (c *Cache[Key, Value]) GetValue(key Key) Value {
	if value, ok := c.values.Load(key); ok {
		return value.(Value)
	}
	value, wasPresent := c.values.LoadOrStore(key, c.ComputeValue(key))
	if !wasPresent && c.entryCount.Add(1) > c.Capacity {
		c.entryCount.Store(0)
		c.values.Clear()
	}
	return value.(Value)
}
