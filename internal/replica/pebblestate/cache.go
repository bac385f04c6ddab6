package pebblestate

import "os"

// The block cache is filled on demand, and the memtables count against it. It must hold the filters and index blocks,
// which grow with the data. journal/replica-rejoin.md has the measurements.
const (
	minCacheSize = 256 << 20
	maxCacheSize = 4 << 30
	// dataBytesPerCacheByte is the size of the files for which the cache gets one more byte.
	dataBytesPerCacheByte = 80
)

// computeCacheSize returns the size of the block cache for the database in directory. Pebble cannot resize an open one.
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
