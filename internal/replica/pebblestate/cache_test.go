package pebblestate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/testutil"
)

func TestCacheGrowsWithTheData(t *testing.T) {
	var cacheMiB int64
	directory, config := t.TempDir(), setConfig
	config.ConfigureOptions = func(options *pebble.Options) { cacheMiB = options.CacheSize >> 20 }
	state := openState(t, directory, config)
	sparsePath := filepath.Join(state.getPath(1), "sparse")
	testutil.RequireNoError(t, os.WriteFile(sparsePath, nil, 0o600))
	for dataGiB, expectedMiB := range map[int64]int64{0: 256, 40: 768, 500: 4096} {
		testutil.RequireNoError(t, state.Close())
		testutil.RequireNoError(t, os.Truncate(sparsePath, dataGiB<<30))
		if state = openState(t, directory, config); cacheMiB != expectedMiB {
			t.Errorf("the cache of %d GiB of data has %d MiB, expected %d", dataGiB, cacheMiB, expectedMiB)
		}
	}
}
