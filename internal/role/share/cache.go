package share

import "sync"

// cache is a bounded map with two generations. A use moves an entry to the newer one, and a rotation drops the older one.
type cache[K comparable, V any] struct {
	maxWeight int
	getWeight func(V) int

	mutex        sync.Mutex
	newer, older map[K]V
	newerWeight  int
}

func (c *cache[K, V]) findValue(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value, found = c.newer[key]; !found {
		if value, found = c.older[key]; found {
			c.addLocked(key, value)
		}
	}
	return value, found
}

func (c *cache[K, V]) addValue(key K, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addLocked(key, value)
}

func (c *cache[K, V]) addLocked(key K, value V) {
	weight := c.getWeight(value)
	if c.newerWeight+weight > c.maxWeight {
		c.rotateLocked()
	}
	if c.newer == nil {
		c.newer = make(map[K]V, len(c.older))
	}
	c.newer[key] = value
	c.newerWeight += weight
}

func (c *cache[K, V]) rotateGenerations() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotateLocked()
}

func (c *cache[K, V]) rotateLocked() { c.older, c.newer, c.newerWeight = c.newer, nil, 0 }
