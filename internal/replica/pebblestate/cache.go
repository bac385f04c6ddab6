package pebblestate

import (
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The block cache is filled on demand, and the memtables count against it. It must hold the filters and index blocks,
// which grow with the data. journal/replica-rejoin.md has the measurements.
const (
	minCacheSize = 256 << 20
	maxCacheSize = 4 << 30
	// dataBytesPerCacheByte is the size of the files for which the cache gets one more byte.
	dataBytesPerCacheByte = 80
	// The cache follows the size of the files once in cacheResizeInterval, in steps of cacheStepSize.
	cacheResizeInterval = 10 * time.Second
	cacheStepSize       = 16 << 20
)

// computeCacheSize returns the size of the block cache for the database in directory.
func computeCacheSize(directory string) int64 {
	var dataSize int64
	files, _ := os.ReadDir(directory) // A new database has no directory.
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			dataSize += info.Size()
		}
	}
	return min(minCacheSize+dataSize/dataBytesPerCacheByte, maxCacheSize)
}

// blockCache is a Pebble cache whose size follows its database's. Pebble cannot resize a cache. So this one has
// maxCacheSize, of which the excess is reserved, and a reservation takes no memory.
type blockCache struct {
	*pebble.Cache
	directory string
	// releaseFunctions holds one function for each reserved cacheStepSize.
	releaseFunctions []func()
}

func newBlockCache(directory string) *blockCache {
	cache := &blockCache{Cache: pebble.NewCache(maxCacheSize), directory: directory}
	cache.adjustSize()
	return cache
}

func (c *blockCache) adjustSize() {
	stepCount := int((maxCacheSize - computeCacheSize(c.directory)) / cacheStepSize)
	for len(c.releaseFunctions) < stepCount {
		c.releaseFunctions = append(c.releaseFunctions, c.Reserve(cacheStepSize))
	}
	for _, release := range c.releaseFunctions[stepCount:] {
		release()
	}
	c.releaseFunctions = c.releaseFunctions[:stepCount]
}

// followDataSize adjusts the size periodically, until stopped is closed. It then drops its reference to the cache.
func (c *blockCache) followDataSize(stopped <-chan struct{}) {
	defer c.Unref()
	for {
		select {
		case <-time.After(cacheResizeInterval):
			c.adjustSize()
		case <-stopped:
			return
		}
	}
}
