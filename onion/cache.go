package onion

import (
	"sync"
	"sync/atomic"
)

// cache memoizes a pure function of public values. It is emptied when it exceeds its capacity.
type cache[Key comparable, Value any] struct {
	computeValue func(Key) Value
	capacity     int32

	values     sync.Map
	entryCount atomic.Int32
}

func (c *cache[Key, Value]) getValue(key Key) Value {
	if value, ok := c.values.Load(key); ok {
		return value.(Value)
	}
	value, wasPresent := c.values.LoadOrStore(key, c.computeValue(key))
	if !wasPresent && c.entryCount.Add(1) > c.capacity {
		c.entryCount.Store(0)
		c.values.Clear()
	}
	return value.(Value)
}
