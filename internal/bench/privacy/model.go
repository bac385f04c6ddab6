package privacy

// The models replace the network by counts of writes, and draw dummies with the mailbox tier's sampler.

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

const (
	// modelWriteProbability is about the rate of writes of an online, conversing member of a population.
	modelWriteProbability = 0.2
	// retryProbability is the rate of a write that keeps failing: a retry waits a round for the failure, and 0 to 7 more.
	retryProbability = 1 / 4.5
	// decisionAccuracy is what the entry must reach, and decisionQuantile is its normal quantile.
	decisionAccuracy = 0.95
	decisionQuantile = 1.645

	maxModelHintCount  = 512
	noiseSampleCount   = 2_000_000
	simulatedTestCount = 10_000
	// Beyond maxSimulatedRounds, a normal approximation replaces simulation. Beyond maxModelRounds, it is imprecise.
	maxSimulatedRounds = 1000
	maxModelRounds     = 1e9
)

var defaultPadding = controlstate.DerivePadding(directory.DefaultRoundInterval)

// fixedPadding does not follow the load, and shows what that gains.
var fixedPadding = controlstate.Padding{MinHintCount: defaultPadding.MinHintCount, MeanExtraCount: defaultPadding.MeanExtraCount}

// controlPadding has defaultPadding's noise, and a level that not even a burst reaches. With
// equal seeds, the difference between their AUCs is the leak of defaultPadding, without most of the sampling error.
var controlPadding = controlstate.Padding{MinHintCount: 100, MeanExtraCount: defaultPadding.MeanExtraCount}

// comparedPaddings are the production padding, and alternatives that show what each of its parts gains.
var comparedPaddings = []controlstate.Padding{
	{}, {MeanExtraCount: 2}, {MeanExtraCount: 10}, fixedPadding, {MinHintCount: 10, MeanExtraCount: 2}, defaultPadding, controlPadding,
}

// scenario describes a member who writes to one of two buckets. The entry must say which.
type scenario struct {
	name string
	// In each round, the member makes writeCount writes with writeProbability.
	writeCount       int
	writeProbability float64
	// otherWriteRate is the Poisson mean of the other members' writes to each bucket: 0 if the entry drops their onions.
	otherWriteRate float64
	// isFilled means that the entry fills both buckets to the level with its own writes.
	isFilled bool
}

// roundSeconds converts the scenarios' rates, which are per second.
const roundSeconds = float64(directory.DefaultRoundInterval) / float64(time.Second)

var scenarios = []scenario{
	{"isolated, all 4 hints of a channel in every round", 4, 1, 0, true},
	{"isolated, 1 write per round", 1, 1, 0, true},
	{"isolated, 1 write per second", 1, roundSeconds, 0, true},
	{"isolated, 1 write in 10 s", 1, 0.1 * roundSeconds, 0, true},
	{"isolated, 1 write in 100 s", 1, 0.01 * roundSeconds, 0, true},
	// The entry can have a rewrite after a loss repeated for as long as it likes, by withholding its replies.
	{"isolated, 1 write retried", 1, retryProbability, 0, true},
	{"filled, 1 write retried, 2.7 others per second", 1, retryProbability, 2.7 * roundSeconds, true},
	{"1 write retried, 2.7 others per second", 1, retryProbability, 2.7 * roundSeconds, false},
	{"1 write retried, 31 others per second", 1, retryProbability, 31 * roundSeconds, false},
	{"passive, 1 write in 10 s, 1 other per second", 1, 0.1 * roundSeconds, roundSeconds, false},
	{"passive, 1 write in 10 s, 2.7 others per second", 1, 0.1 * roundSeconds, 2.7 * roundSeconds, false},
	{"passive, 1 write in 10 s, 8 others per second", 1, 0.1 * roundSeconds, 8 * roundSeconds, false},
	{"passive, 1 write in 10 s, 31 others per second", 1, 0.1 * roundSeconds, 31 * roundSeconds, false},
}

// PaddingModel holds the modeled figures of one padding.
type PaddingModel struct {
	// Disclosure is the result of the index size analysis on a long recording.
	Disclosure       Ranking `json:"disclosure"`
	MeanIndexSize    float64 `json:"mean_index_size"`
	LevelChangeCount int     `json:"level_change_count"`
	// RequiredRounds is, for each scenario, the rounds that the entry needs, up to maxModelRounds.
	RequiredRounds map[string]int `json:"required_rounds"`
}

// RunModels evaluates each padding on the same writes: those of roundCount rounds of the population in options.
func RunModels(options Options, roundCount int) (models []PaddingModel) {
	options.RoundCount = roundCount
	plan := drawSchedule(rand.New(rand.NewPCG(options.Seed, 1)), options)
	for _, padding := range comparedPaddings {
		random := rand.New(rand.NewPCG(options.Seed, 2))
		model := modelDisclosure(random, options, plan, burstLoad{}, padding)
		model.RequiredRounds = map[string]int{}
		extraCounts := sampleExtraCounts(random, padding)
		for _, modeled := range scenarios {
			model.RequiredRounds[modeled.name] = countRequiredRounds(random, modeled.computeIndexSizes(padding, extraCounts))
		}
		models = append(models, model)
	}
	return models
}

func modelDisclosure(random *rand.Rand, options Options, plan *schedule, bursts burstLoad, padding controlstate.Padding) PaddingModel {
	buckets, hintCounts := make([]int, options.MemberCount), make([][]int, options.RoundCount)
	for member := range buckets {
		buckets[member] = random.IntN(options.BucketCount)
	}
	for roundIndex := range hintCounts {
		hintCounts[roundIndex] = make([]int, options.BucketCount)
	}
	for _, pair := range plan.pairs {
		for side, writer := range pair {
			for _, session := range plan.sessions[writer] {
				for _, counts := range hintCounts[session.start:session.end] {
					if random.Float64() < modelWriteProbability {
						counts[buckets[pair[1-side]]]++
					}
				}
			}
		}
	}
	meanSize, changeCount := padCounts(random, hintCounts, bursts, padding)
	name := fmt.Sprintf("%d + %d", padding.MinHintCount, padding.MeanExtraCount)
	switch padding {
	case defaultPadding:
		name = fmt.Sprintf("by load + %d (default)", padding.MeanExtraCount)
	case controlPadding:
		name += " (control)"
	}
	ranking := rankPartners(name, correlateIndexes(plan.sessions, buckets, hintCounts), plan.pairs)
	return PaddingModel{Disclosure: ranking, MeanIndexSize: meanSize, LevelChangeCount: changeCount}
}

// distribution holds the probability of each count.
type distribution [maxModelHintCount]float64

func sampleExtraCounts(random *rand.Rand, padding controlstate.Padding) (extraCounts distribution) {
	for range noiseSampleCount {
		extraCounts[min(padding.DrawDummyCount(random, padding.MinHintCount), maxModelHintCount-1)] += 1.0 / noiseSampleCount
	}
	return extraCounts
}

// computeIndexSizes returns the distributions of the size of the other bucket's index, and of the written one's.
func (s scenario) computeIndexSizes(padding controlstate.Padding, extraCounts distribution) (sizes [2]distribution) {
	padding = settleLevel(padding, s.otherWriteRate)
	addSizes := func(sizes *distribution, realCount int, probability float64) {
		if s.isFilled {
			realCount += padding.MinHintCount
		}
		for extraCount, extraProbability := range extraCounts {
			sizes[min(padding.PadCount(realCount)+extraCount, maxModelHintCount-1)] += probability * extraProbability
		}
	}
	for otherCount, probability := range newPoissonDistribution(s.otherWriteRate) {
		addSizes(&sizes[0], otherCount, probability)
		addSizes(&sizes[1], otherCount, probability*(1-s.writeProbability))
		addSizes(&sizes[1], otherCount+s.writeCount, probability*s.writeProbability)
	}
	return sizes
}

// countRequiredRounds returns after how many rounds the likelihood-ratio test, which is optimal, names
// the written bucket with decisionAccuracy.
func countRequiredRounds(random *rand.Rand, sizes [2]distribution) int {
	var squaredDistance float64
	for size := range maxModelHintCount {
		difference := math.Sqrt(sizes[1][size]) - math.Sqrt(sizes[0][size])
		squaredDistance += difference * difference
	}
	// For close distributions, the test statistic of one round has mean 4d and variance 8d, with d = squaredDistance.
	if approximation := decisionQuantile * decisionQuantile / (2 * squaredDistance); approximation > maxSimulatedRounds {
		return int(min(approximation, maxModelRounds))
	}

	var logRatios distribution
	for size := range maxModelHintCount {
		const minProbability = 1e-12
		logRatios[size] = math.Log(max(sizes[1][size], minProbability) / max(sizes[0][size], minProbability))
	}
	drawOtherSize, drawWrittenSize := newSampler(random, sizes[0]), newSampler(random, sizes[1])
	statistics := make([]float64, simulatedTestCount)
	for roundCount := 1; ; roundCount++ {
		var doubledCorrectCount int // A tie counts as half.
		for index := range statistics {
			statistics[index] += logRatios[drawWrittenSize()] - logRatios[drawOtherSize()]
			doubledCorrectCount += 1 + cmp.Compare(statistics[index], 0)
		}
		if float64(doubledCorrectCount)/(2*simulatedTestCount) >= decisionAccuracy {
			return roundCount
		}
	}
}
