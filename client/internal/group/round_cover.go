package group

import "slices"

// AppendRound extends the ascending ranges to cover round, which follows them. Beyond maxRangeCount it joins the two closest
// ranges, so the longest pauses remain uncovered.
func AppendRound(ranges []RoundRange, round uint64, maxRangeCount int) []RoundRange {
	if ranges = append(ranges, RoundRange{round, round}); len(ranges) <= maxRangeCount {
		return ranges
	}
	computeGap := func(index int) uint64 { return ranges[index].FirstRound - ranges[index-1].LastRound }
	closestIndex := 1
	for index := 2; index < len(ranges); index++ {
		if computeGap(index) < computeGap(closestIndex) {
			closestIndex = index
		}
	}
	ranges[closestIndex-1].LastRound = ranges[closestIndex].LastRound
	return slices.Delete(ranges, closestIndex, closestIndex+1)
}
