package lane

import (
	"math/rand/v2"
	"sort"
)

// capEqually lowers slotCounts until their sum is at most quota, and reports whether it lowered any.
// No count exceeds another that was lowered by more than one. The slots that do not divide evenly go to random members.
func capEqually(slotCounts []int, quota int) (isCapped bool) {
	sumUnder := func(limit int) (sum int) {
		for _, count := range slotCounts {
			sum += min(count, limit)
		}
		return sum
	}
	if sumUnder(quota+1) <= quota {
		return false
	}
	limit := sort.Search(quota+1, func(limit int) bool { return sumUnder(limit+1) > quota })
	spareCount := quota - sumUnder(limit)
	for _, index := range rand.Perm(len(slotCounts)) {
		if slotCounts[index] > limit {
			slotCounts[index] = limit + min(spareCount, 1)
			spareCount = max(spareCount-1, 0)
		}
	}
	return true
}
