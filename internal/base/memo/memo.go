// Package memo caches the results of pure functions.
package memo

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Cache memoizes a pure function of public values. It keeps the newest Capacity results, which must be positive.
type Cache[Key comparable, Value any] struct {
	ComputeValue func(Key) Value
	Capacity     int

	initialization sync.Once
	values         *lru.Cache[Key, Value]
}

// GetValue returns ComputeValue(key). It is safe for concurrent use.
func (c *Cache[Key, Value]) GetValue(key Key) Value {
	c.initialization.Do(func() { c.values, _ = lru.New[Key, Value](c.Capacity) })
	value, found := c.values.Peek(key) // Get would take the write lock.
	if !found {
		value = c.ComputeValue(key)
		c.values.Add(key, value)
	}
	return value
}
