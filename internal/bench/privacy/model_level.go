package privacy

import (
	"math"
	"math/rand/v2"
	"sort"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// productionBucketCount is that of 400,000 members.
const productionBucketCount = 256

// levelModel gives each round's padding level, as mailbox control does. A padding without a MinBucketLoad has a fixed level.
type levelModel struct {
	padding     controlstate.Padding
	bucketCount int
	noise       rand.Source
	load        controlstate.Load
	// undecided holds the write counts of the rounds that control has not yet seen when it opens the next.
	undecided []int
}

// openRound returns the fixed padding of the next round, which then gets writeCount writes.
func (m *levelModel) openRound(writeCount int) controlstate.Padding {
	if m.padding.MinBucketLoad == 0 {
		return m.padding
	}
	if m.undecided = append(m.undecided, writeCount); len(m.undecided) > directory.MaxUndecidedRounds {
		m.padding.UpdateLoad(&m.load, m.noise, m.undecided[0], m.bucketCount)
		m.undecided = m.undecided[1:]
	}
	return controlstate.Padding{MinHintCount: m.padding.ComputeLevel(&m.load, m.bucketCount), MeanExtraCount: m.padding.MeanExtraCount}
}

// settleLevel returns the fixed padding of a production network in which each bucket has had writeRate for a while.
func settleLevel(padding controlstate.Padding, writeRate float64) (settled controlstate.Padding) {
	levels := &levelModel{padding: padding, bucketCount: productionBucketCount, noise: rand.NewPCG(0, 0)}
	for range 1000 {
		settled = levels.openRound(int(writeRate * productionBucketCount))
	}
	return settled
}

// newPoissonDistribution returns the distribution of a count with the given mean.
func newPoissonDistribution(mean float64) (counts distribution) {
	counts[0] = math.Exp(-mean)
	for count := 1; count < len(counts); count++ {
		counts[count] = counts[count-1] * mean / float64(count)
	}
	return counts
}

// newSampler returns a function that draws from counts.
func newSampler(random *rand.Rand, counts distribution) func() int {
	for count := 1; count < len(counts); count++ {
		counts[count] += counts[count-1]
	}
	return func() int { return sort.SearchFloat64s(counts[:len(counts)-1], random.Float64()) }
}

// burstLoad adds the writes of members outside the population: writeRate to each bucket, in the last
// roundCount of every periodRounds rounds. Its zero value adds none.
type burstLoad struct {
	writeRate                float64
	roundCount, periodRounds int
}

func (b burstLoad) isActive(roundIndex int) bool {
	return b.roundCount > 0 && roundIndex%b.periodRounds >= b.periodRounds-b.roundCount
}

// padCounts adds bursts and dummies to hintCounts, and subtracts each round's level, which the entry can tell from
// the smallest index. It returns the mean size of an index, and the number of changes of the level.
func padCounts(random *rand.Rand, hintCounts [][]int, bursts burstLoad, padding controlstate.Padding) (meanSize float64, changeCount int) {
	levels := &levelModel{padding: padding, bucketCount: len(hintCounts[0]), noise: rand.NewPCG(random.Uint64(), 0)}
	drawBurstCount, previousLevel := newSampler(random, newPoissonDistribution(bursts.writeRate)), 0
	for roundIndex, counts := range hintCounts {
		writeCount := 0
		for bucket := range counts {
			if bursts.isActive(roundIndex) {
				counts[bucket] += drawBurstCount()
			}
			writeCount += counts[bucket]
		}
		fixed := levels.openRound(writeCount)
		if roundIndex > 0 && fixed.MinHintCount != previousLevel {
			changeCount++
		}
		previousLevel = fixed.MinHintCount
		for bucket, realCount := range counts {
			size := realCount + fixed.DrawDummyCount(random, realCount)
			counts[bucket], meanSize = size-fixed.MinHintCount, meanSize+float64(size)
		}
	}
	return meanSize / float64(len(hintCounts)*len(hintCounts[0])), changeCount
}
