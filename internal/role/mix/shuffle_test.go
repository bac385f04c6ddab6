package mix

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
)

// generateOrigins returns origins whose sort keys are uniform in one output partition.
func generateOrigins(random *rand.Rand, count int, partition, partitionCount uint32) (origins []origin) {
	for len(origins) < count {
		key, _ := bits.Div64(uint64(partition), random.Uint64(), uint64(partitionCount))
		if actual, _ := bits.Mul64(key, uint64(partitionCount)); actual == uint64(partition) {
			origins = append(origins, origin{key, random.Uint64(), 0, uint32(len(origins))})
		}
	}
	return origins
}

func sortByComparison(origins []origin) (order []uint32) {
	sorted := slices.Clone(origins)
	slices.SortFunc(sorted, func(a, b origin) int { return cmp.Or(compareSortKeys(a, b), cmp.Compare(a.index, b.index)) })
	for _, kept := range slices.CompactFunc(sorted, func(a, b origin) bool { return compareSortKeys(a, b) == 0 }) {
		order = append(order, kept.index)
	}
	return order
}

func TestBucketSortEqualsComparisonSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		partitionCount := rapid.Uint32Range(1, directory.MaxPartitionCount).Draw(t, "partitionCount")
		origins := generateOrigins(random, rapid.OneOf(rapid.IntRange(0, 500), rapid.IntRange(0, 25_000)).Draw(t, "count"), rapid.Uint32Max(partitionCount-1).Draw(t, "partition"), partitionCount)
		for range len(origins) / 3 {
			source, target := origins[random.IntN(len(origins))], &origins[random.IntN(len(origins))]
			target.sortKeyHigh, target.sortKeyLow = source.sortKeyHigh, source.sortKeyLow+random.Uint64N(2)
		}
		if !slices.Equal(sortOrigins(origins, partitionCount), sortByComparison(origins)) {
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
			sortByComparison(origins)
		}
	})
}
