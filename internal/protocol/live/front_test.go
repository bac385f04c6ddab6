package live

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryListedFrontFollowsTheBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, frontCount := range []int{1, 2, 3, 4, 7, 78} {
		var ring Ring
		for index := range frontCount {
			ring = append(ring, fmt.Sprint("entry-", index))
		}
		for _, bucketBits := range []uint32{0, 1, 4, 6, 9} {
			const membersPerFront = 400
			sessionCounts := map[string]int{}
			for range membersPerFront * frontCount {
				bucket := random.Uint32N(1 << bucketBits)
				fronts := ring.ListFronts(bucketBits, bucket, random.Uint32())
				sessionCounts[fronts[0]]++
				if len(slices.Compact(slices.Sorted(slices.Values(fronts)))) != min(frontCount, 3) {
					t.Fatalf("%d fronts: candidates are %v", frontCount, fronts)
				}
				for _, name := range fronts {
					if buckets := ring.ListBuckets(name, bucketBits); !slices.Contains(buckets, bucket) || len(buckets) > 3<<bucketBits/frontCount+2 {
						t.Fatalf("%s of %d is listed for bucket %d of %d, and follows %v", name, frontCount, bucket, 1<<bucketBits, buckets)
					}
				}
			}
			for _, name := range ring {
				if count := sessionCounts[name]; count < membersPerFront*3/4 || count > membersPerFront*5/4 {
					t.Errorf("%s of %d is preferred by %d members, expected about %d", name, frontCount, count, membersPerFront)
				}
			}
		}
	}
}

func TestLostFrontsMembersSpreadOverItsFourNeighbours(t *testing.T) {
	ring, random := Ring{"a", "b", "c", "d", "e", "f", "g"}, rand.New(rand.NewPCG(1, 2))
	const bucketBits, movedCount = 5, 4000
	counts := map[string]int{}
	for count := 0; count < movedCount; {
		if fronts := ring.ListFronts(bucketBits, random.Uint32N(1<<bucketBits), random.Uint32()); fronts[0] == "b" {
			counts[fronts[1]]++
			count++
		}
	}
	for _, name := range ring {
		expected := 0
		if slices.Contains(ring.ListNeighbours(name), "b") {
			expected = movedCount / 4
		}
		if counts[name] < expected*9/10 || counts[name] > expected*11/10 {
			t.Errorf("front %s takes %d of %d members, expected about %d", name, counts[name], movedCount, expected)
		}
	}
}
