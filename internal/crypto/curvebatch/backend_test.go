package curvebatch

import "testing"

// runOnEachBackend runs test once for every backend that the processor supports, each with an empty key cache.
func runOnEachBackend(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	defer func() { activeBackend = detectBackend() }()
	for index, name := range []string{"library", "avx2", "ifma"}[:detectBackend()+1] {
		activeBackend = backend(index)
		clear(keyCache.tables)
		clear(frequentKeyCache.tables)
		*BasePoint() = *NewFixedPoint([32]byte{9})
		t.Run(name, test)
	}
}
