package privacy

import "math"

// histogramPrior is added to each frequency, so that a rare index size gets no extreme weight.
const histogramPrior = 10

func (v *entryView) listSessions() [][]interval {
	sessions := make([][]interval, len(v.buckets))
	for roundIndex, submissions := range v.submissions {
		for _, submitted := range submissions {
			if own := sessions[submitted.member]; len(own) > 0 && own[len(own)-1].end >= roundIndex {
				own[len(own)-1].end = roundIndex + 1
			} else {
				sessions[submitted.member] = append(own, interval{roundIndex, roundIndex + 1})
			}
		}
	}
	return sessions
}

// correlateIndexes is a statistical disclosure analysis. It looks for two members such that each
// one's bucket has a larger index while the other is online. hintCounts is by round index and bucket.
func correlateIndexes(sessions [][]interval, buckets []int, hintCounts [][]int) scorer {
	frequencies := map[int]float64{}
	for _, counts := range hintCounts {
		for _, count := range counts {
			frequencies[count]++
		}
	}
	evidence := make([][]float64, len(hintCounts[0]))
	for bucket := range evidence {
		// The likelihood ratio of one more hint is the most powerful statistic for a small write rate.
		ratios := make([]float32, len(hintCounts))
		for roundIndex, counts := range hintCounts {
			ratios[roundIndex] = float32((frequencies[counts[bucket]-1] + histogramPrior) / (frequencies[counts[bucket]] + histogramPrior))
		}
		evidence[bucket] = correlateSessions(sessions, ratios)
	}
	return func(target int) []float64 {
		scores := make([]float64, len(buckets))
		for member, bucket := range buckets {
			scores[member] = evidence[bucket][target] + evidence[buckets[target]][member]
		}
		return scores
	}
}

// correlateSessions returns the Pearson correlation of each member's presence with values, which it modifies.
func correlateSessions(sessions [][]interval, values []float32) []float64 {
	standardizeRow(values)
	prefixSums := make([]float64, len(values)+1)
	for index, value := range values {
		prefixSums[index+1] = prefixSums[index] + float64(value)
	}
	correlations := make([]float64, len(sessions))
	for member, own := range sessions {
		var sum, onlineCount float64
		for _, session := range own {
			sum += prefixSums[session.end] - prefixSums[session.start]
			onlineCount += float64(session.end - session.start)
		}
		if squaredNorm := onlineCount * (1 - onlineCount/float64(len(values))); squaredNorm > 0 {
			correlations[member] = sum / math.Sqrt(squaredNorm)
		}
	}
	return correlations
}
