package mix

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/directory"
)

// generateOrigins returns origins whose sort keys are uniform in one output partition.
func generateOrigins(random *rand.Rand, count int, partition, partitionCount uint32) (origins []origin) {
	for len(origins) < count {
		key, _ := bits.Div64(uint64(partition), random.Uint64(), uint64(partitionCount))
		if actual, _ := bits.Mul64(key, uint64(partitionCount)); actual == uint64(partition) {
			origins = append(origins, origin{key, random.Uint64(), random.Uint32N(3), uint32(len(origins))})
		}
	}
	return origins
}

func TestBucketSortEqualsComparisonSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		partitionCount := rapid.Uint32Range(1, directory.MaxPartitionCount).Draw(t, "partitionCount")
		origins := generateOrigins(random, rapid.IntRange(0, 500).Draw(t, "count"), rapid.Uint32Max(partitionCount-1).Draw(t, "partition"), partitionCount)
		for range len(origins) / 3 {
			source, target := origins[random.IntN(len(origins))], &origins[random.IntN(len(origins))]
			target.sortKeyHigh, target.sortKeyLow = source.sortKeyHigh, source.sortKeyLow+random.Uint64N(2)
		}
		if !slices.Equal(sortOrigins(origins, partitionCount), slices.SortedFunc(slices.Values(origins), compareOrigins)) {
			t.Fatal("the two orders differ")
		}
	})
}

func BenchmarkSortOrigins(b *testing.B) {
	origins := generateOrigins(rand.New(rand.NewPCG(1, 0)), 200_000, 0, 1)
	b.Run("bucket", func(b *testing.B) {
		for b.Loop() {
			sortOrigins(origins, 1)
		}
	})
	b.Run("comparison", func(b *testing.B) {
		for b.Loop() {
			slices.SortFunc(slices.Clone(origins), compareOrigins)
		}
	})
}
