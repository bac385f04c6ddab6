package pebblestate

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/testutil"
)

func TestCacheGrowsWithTheData(t *testing.T) {
	directory := t.TempDir()
	sparsePath := filepath.Join(directory, "sparse")
	testutil.RequireNoError(t, os.WriteFile(sparsePath, nil, 0o600))
	for dataGiB, expectedMiB := range map[int64]int64{0: 256, 40: 768, 500: 4096} {
		testutil.RequireNoError(t, os.Truncate(sparsePath, dataGiB<<30))
		if cacheMiB := computeCacheSize(directory) >> 20; cacheMiB != expectedMiB {
			t.Errorf("the cache of %d GiB of data has %d MiB, expected %d", dataGiB, cacheMiB, expectedMiB)
		}
	}
}

// The test reserves the whole of the least cache, so the blocks stay cached only while the cache is larger.
func TestCacheOfAnOpenDatabaseFollowsTheData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var options *pebble.Options
		config := setConfig
		config.ConfigureOptions = func(opening *pebble.Options) { options = opening }
		state := openState(t, t.TempDir(), config)
		defer options.Cache.Reserve(minCacheSize)()
		const keyCount, valueSize = 2048, 4096
		db := state.current
		for index := range keyCount {
			testutil.RequireNoError(t, db.Set([]byte(strconv.Itoa(index)), make([]byte, valueSize), pebble.NoSync))
		}
		testutil.RequireNoError(t, db.Flush())
		sparsePath := filepath.Join(state.getPath(1), "sparse")
		testutil.RequireNoError(t, os.WriteFile(sparsePath, nil, 0o600))
		for _, dataGiB := range []int64{0, 40, 0} {
			testutil.RequireNoError(t, os.Truncate(sparsePath, dataGiB<<30))
			time.Sleep(2 * cacheResizeInterval)
			for index := range keyCount {
				_, closer, err := db.Get([]byte(strconv.Itoa(index)))
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, closer.Close())
			}
			if size := db.Metrics().BlockCache.Size; size >= keyCount*valueSize != (dataGiB > 0) {
				t.Errorf("with %d GiB of data, the cache holds %d bytes", dataGiB, size)
			}
		}
	})
}
