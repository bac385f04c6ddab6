package privacy

import (
	"math"
	"slices"

	"hushmarket.example/hush/internal/bench/ranktest"
)

const (
	// maxLagRounds is the usual limit of the time from a write to its read, if the reader is online.
	maxLagRounds = 2
	// trendRadiusRounds is the radius of the moving mean that separates presence from single messages.
	trendRadiusRounds = 8
)

// series has a row for each member, and a column for each round index.
type series [][]float32

// buildSeries is 0 where a member has no submission.
func (v *entryView) buildSeries(getValue func(submission) float32) series {
	rows := make(series, len(v.buckets))
	for member := range rows {
		rows[member] = make([]float32, len(v.submissions))
	}
	for roundIndex, submissions := range v.submissions {
		for _, submitted := range submissions {
			rows[submitted.member][roundIndex] = getValue(submitted)
		}
	}
	return rows
}

func (v *entryView) buildPresence() series {
	return v.buildSeries(func(submission) float32 { return 1 })
}

func computeDotProduct(first, second []float32) (sum float64) {
	for index, value := range first {
		sum += float64(value * second[index])
	}
	return sum
}

// getWindow returns the elements of row that are at most radius from index.
func getWindow(row []float32, index, radius int) []float32 {
	return row[max(index-radius, 0):min(index+radius+1, len(row))]
}

func computeSum(values []float32) (sum float32) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// correlateSlots looks for members whose changes of slot count follow each other.
func correlateSlots(view *entryView) scorer {
	rows := view.buildSeries(func(submitted submission) float32 { return float32(submitted.slotCount) })
	for member, row := range rows {
		rows[member] = make([]float32, len(row))
		for index, value := range row {
			window := getWindow(row, index, trendRadiusRounds)
			rows[member][index] = value - computeSum(window)/float32(len(window))
		}
	}
	return correlateSeries(rows, view.lagWeights)
}

// correlateSeries scores by the Pearson correlation, summed over the lags in both directions with
// lagWeights. It modifies rows.
func correlateSeries(rows series, lagWeights []float32) scorer {
	for _, row := range rows {
		standardizeRow(row)
	}
	return func(target int) []float64 {
		lagged := make([]float32, len(rows[target]))
		for lag, weight := range lagWeights {
			for index := lag; index < len(lagged); index++ {
				lagged[index] += weight * rows[target][index-lag]
				lagged[index-lag] += weight * rows[target][index]
			}
		}
		scores := make([]float64, len(rows))
		for member, row := range rows {
			scores[member] = computeDotProduct(lagged, row)
		}
		return scores
	}
}

// standardizeRow gives row a mean of 0 and, unless it is constant, a norm of 1.
func standardizeRow(row []float32) {
	mean := computeSum(row) / float32(len(row))
	for index := range row {
		row[index] -= mean
	}
	if norm := float32(math.Sqrt(computeDotProduct(row, row))); norm > 0 {
		for index := range row {
			row[index] /= norm
		}
	}
}

// intersectPresence scores by the Jaccard index of the rounds near which two members submit.
func intersectPresence(view *entryView) scorer {
	rows, sizes := view.buildPresence(), make([]float64, len(view.buckets))
	for member, row := range rows {
		widened := make([]float32, len(row))
		for index := range row {
			widened[index] = slices.Max(getWindow(row, index, maxLagRounds))
		}
		rows[member], sizes[member] = widened, computeDotProduct(widened, widened)
	}
	return func(target int) []float64 {
		scores := make([]float64, len(rows))
		for member, row := range rows {
			commonCount := computeDotProduct(rows[target], row)
			scores[member] = commonCount / max(sizes[target]+sizes[member]-commonCount, 1)
		}
		return scores
	}
}

// computeArrivalResiduals returns how much later each submission arrived than the mean of the same
// member's in the adjacent rounds. It is 0 unless all three exist.
func (v *entryView) computeArrivalResiduals() series {
	rows := v.buildSeries(func(submitted submission) float32 { return 1 + submitted.position })
	for member, row := range rows {
		rows[member] = make([]float32, len(row))
		for index := 1; index < len(row)-1; index++ {
			if slices.Min(row[index-1:index+2]) > 0 {
				rows[member][index] = row[index] - (row[index-1]+row[index+1])/2
			}
		}
	}
	return rows
}

// compareArrivals tests whether the submissions with a real slot, which are those of withoutCover,
// arrive later than the same members' cover.
//
// The round's load and a member's recent connection each change both the residual and the probability of a
// real slot. The entry knows both without any timing, so they define the strata. See journal/privacy-statistics.md.
func compareArrivals(view, withoutCover *entryView) Separation {
	residuals, presence := view.computeArrivalResiduals(), view.buildPresence()
	strata := make([]ranktest.Stratum, 2*len(view.submissions))
	for member, isReal := range withoutCover.buildPresence() {
		if slices.Max(isReal) == 0 {
			continue
		}
		for roundIndex, residual := range residuals[member] {
			if residual == 0 {
				continue
			}
			// wasPresent is 0 if the residual includes the first submission after an absence.
			wasPresent := int(presence[member][max(roundIndex-2, 0)])
			samples := &strata[2*roundIndex+wasPresent]
			*samples = append(*samples, ranktest.Sample{Value: float64(residual), IsPositive: isReal[roundIndex] > 0, Cluster: member})
		}
	}
	return compareClasses("arrival order", strata...)
}
