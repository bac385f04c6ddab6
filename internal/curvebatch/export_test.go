package curvebatch

// IsKeyCached reports whether the key cache holds a table for key.
func IsKeyCached(key [32]byte) bool {
	return keyCache.loadTables(make([]*combTable, 1), [][32]byte{key}) == nil
}
