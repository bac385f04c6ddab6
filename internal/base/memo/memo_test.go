package memo

import "testing"

func TestCacheRecomputesOnlyAfterExceedingCapacity(t *testing.T) {
	computeCount := 0
	squares := Cache[int, int]{Capacity: 2, ComputeValue: func(key int) int {
		computeCount++
		return key * key
	}}
	expectedCounts := []int{1, 2, 2, 2, 3, 4}
	for step, key := range []int{1, 2, 1, 2, 3, 1} {
		if value := squares.GetValue(key); value != key*key || computeCount != expectedCounts[step] {
			t.Fatalf("step %d: value %d after %d computations, expected %d after %d", step, value, computeCount, key*key, expectedCounts[step])
		}
	}
}
