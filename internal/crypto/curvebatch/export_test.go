package curvebatch

import "slices"

// IsKeyCached reports whether any cache holds a table for key.
func IsKeyCached(key [32]byte) bool {
	return slices.ContainsFunc([]*combCache{emptyCache, keyCache, frequentKeyCache}, func(cache *combCache) bool {
		return cache.loadTables(make([]combTable, 1), [][32]byte{key}) == nil
	})
}
