package curvebatch

import (
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
)

func init() { kernels.Enable() }

// runOnEachBackend runs test once for every backend that the processor supports, each with an empty key cache.
func runOnEachBackend(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	defer func() { activeBackend = detectBackend() }()
	for index, name := range []string{"library", "avx2", "ifma"} {
		if backend(index) > detectBackend() {
			t.Logf("this processor or build cannot run the %s backend", name)
			continue
		}
		activeBackend = backend(index)
		clear(keyCache.tables)
		clear(frequentKeyCache.tables)
		*BasePoint() = *NewFixedPoint([32]byte{9})
		t.Run(name, test)
	}
}
