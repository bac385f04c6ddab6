package presence

import (
	"math"
	"math/rand/v2"
	"sync/atomic"

	"hushmarket.example/hush/internal/base/parallel"
)

// coincidenceTable counts, for each target, the events of each candidate that coincided with one of its own.
type coincidenceTable struct {
	rows []targetRow
	// eventCounts holds each candidate's events. Without a leak, its coincidences are proportional to them.
	eventCounts []float64
}

type targetRow struct {
	// target is a member or a group, as the candidates are, or noTarget.
	target int32
	counts []uint16
	random *rand.Rand
}

const noTarget = -1

func newCoincidenceTable(random *rand.Rand, targets []int32, candidateCount int) coincidenceTable {
	table := coincidenceTable{eventCounts: make([]float64, candidateCount)}
	for _, target := range targets {
		row := targetRow{target, make([]uint16, candidateCount), rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}
		table.rows = append(table.rows, row)
	}
	return table
}

// updateRows calls update concurrently.
func (t *coincidenceTable) updateRows(update func(index int, row targetRow)) {
	parallel.RunTasks(len(t.rows), func(index int) { update(index, t.rows[index]) })
}

// computeFoundShare returns the share of the rows in which a candidate that isLinked outranks every one that is not.
func (t *coincidenceTable) computeFoundShare(isLinked func(index int, candidate int32) bool) float64 {
	var totalEventCount float64
	for _, eventCount := range t.eventCounts {
		totalEventCount += eventCount
	}
	var foundCount atomic.Int64
	t.updateRows(func(index int, row targetRow) {
		var totalCount, maxLinked, maxUnlinked float64
		for _, count := range row.counts {
			totalCount += float64(count)
		}
		for candidate, count := range row.counts {
			score := computeDeviance(float64(count), totalCount*t.eventCounts[candidate]/totalEventCount)
			if score <= min(maxLinked, maxUnlinked) || int32(candidate) == row.target {
				continue
			} else if isLinked(index, int32(candidate)) {
				maxLinked = max(maxLinked, score)
			} else {
				maxUnlinked = max(maxUnlinked, score)
			}
		}
		if maxLinked > maxUnlinked {
			foundCount.Add(1)
		}
	})
	return float64(foundCount.Load()) / float64(len(t.rows))
}

// computeDeviance returns the log-likelihood ratio of a Poisson count whose mean exceeds expected, or 0.
func computeDeviance(count, expected float64) float64 {
	if count <= expected {
		return 0
	}
	return count*math.Log(count/expected) - (count - expected)
}
