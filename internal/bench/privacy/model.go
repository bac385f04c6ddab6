package privacy

// The models replace the network by counts of writes, and draw dummies with the mailbox tier's sampler.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

const (
	// modelWriteProbability is about the rate of writes of an online, conversing member of a population.
	modelWriteProbability = 0.2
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

// controlPadding has defaultPadding's noise, and a minimum that the default population never reaches. With
// equal seeds, the difference between their AUCs is the leak of defaultPadding, without most of the sampling error.
var controlPadding = controlstate.Padding{MinHintCount: 20, MeanExtraCount: defaultPadding.MeanExtraCount}

// comparedPaddings are the production padding, and alternatives that show what each of its parts gains.
var comparedPaddings = []controlstate.Padding{
	{}, {MeanExtraCount: 2}, {MeanExtraCount: 10}, {MinHintCount: 4, MeanExtraCount: 2}, {MinHintCount: 5, MeanExtraCount: 1},
	defaultPadding, {MinHintCount: 8, MeanExtraCount: 2}, controlPadding,
}

// scenario describes a member who writes to one of two buckets. The entry must say which.
type scenario struct {
	name string
	// In each round, the member makes writeCount writes with writeProbability.
	writeCount       int
	writeProbability float64
	// otherWriteRate is the Poisson mean of the other members' writes to each bucket. If it is 0, the
	// entry has dropped their onions, and has filled each bucket to MinHintCount with its own writes.
	otherWriteRate float64
}

// roundSeconds converts the scenarios' rates, which are per second.
const roundSeconds = float64(directory.DefaultRoundInterval) / float64(time.Second)

var scenarios = []scenario{
	{"isolated, all 4 hints of a channel in every round", 4, 1, 0},
	{"isolated, 1 write per round", 1, 1, 0},
	{"isolated, 1 write per second", 1, roundSeconds, 0},
	{"isolated, 1 write in 10 s", 1, 0.1 * roundSeconds, 0},
	{"isolated, 1 write in 100 s", 1, 0.01 * roundSeconds, 0},
	{"passive, 1 write in 10 s, 1 other per second", 1, 0.1 * roundSeconds, roundSeconds},
	{"passive, 1 write in 10 s, 2.7 others per second", 1, 0.1 * roundSeconds, 2.7 * roundSeconds},
	{"passive, 1 write in 10 s, 8 others per second", 1, 0.1 * roundSeconds, 8 * roundSeconds},
	{"passive, 1 write in 10 s, 31 others per second", 1, 0.1 * roundSeconds, 31 * roundSeconds},
}

// PaddingModel holds the modeled figures of one padding.
type PaddingModel struct {
	// Disclosure is the result of the index size analysis on a long recording.
	Disclosure Ranking `json:"disclosure"`
	// RequiredRounds is, for each scenario, the rounds that the entry needs, up to maxModelRounds.
	RequiredRounds map[string]int `json:"required_rounds"`
}

// RunModels evaluates each padding on the same writes: those of roundCount rounds of the population in options.
func RunModels(options Options, roundCount int) (models []PaddingModel) {
	options.RoundCount = roundCount
	plan := drawSchedule(rand.New(rand.NewPCG(options.Seed, 1)), options)
	for _, padding := range comparedPaddings {
		random := rand.New(rand.NewPCG(options.Seed, 2))
		model := PaddingModel{modelDisclosure(random, options, plan, padding), map[string]int{}}
		extraCounts := sampleExtraCounts(random, padding)
		for _, modeled := range scenarios {
			model.RequiredRounds[modeled.name] = countRequiredRounds(random, modeled.computeIndexSizes(padding, extraCounts))
		}
		models = append(models, model)
	}
	return models
}

func modelDisclosure(random *rand.Rand, options Options, plan *schedule, padding controlstate.Padding) Ranking {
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
	for _, counts := range hintCounts {
		for bucket, realCount := range counts {
			counts[bucket] += padding.DrawDummyCount(random, realCount)
		}
	}
	name := fmt.Sprintf("%d + %d", padding.MinHintCount, padding.MeanExtraCount)
	switch padding {
	case defaultPadding:
		name += " (default)"
	case controlPadding:
		name += " (control)"
	}
	return rankPartners(name, correlateIndexes(plan.sessions, buckets, hintCounts), plan.pairs)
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
	addSizes := func(sizes *distribution, realCount int, probability float64) {
		if s.otherWriteRate == 0 {
			realCount += padding.MinHintCount
		}
		for extraCount, extraProbability := range extraCounts {
			sizes[min(padding.PadCount(realCount)+extraCount, maxModelHintCount-1)] += probability * extraProbability
		}
	}
	probability := math.Exp(-s.otherWriteRate)
	for otherCount := range maxModelHintCount {
		addSizes(&sizes[0], otherCount, probability)
		addSizes(&sizes[1], otherCount, probability*(1-s.writeProbability))
		addSizes(&sizes[1], otherCount+s.writeCount, probability*s.writeProbability)
		probability *= s.otherWriteRate / float64(otherCount+1)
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
	cumulative := sizes
	for size := range maxModelHintCount {
		const minProbability = 1e-12
		logRatios[size] = math.Log(max(sizes[1][size], minProbability) / max(sizes[0][size], minProbability))
		if size > 0 {
			cumulative[0][size] += cumulative[0][size-1]
			cumulative[1][size] += cumulative[1][size-1]
		}
	}
	drawLogRatio := func(bucket int) float64 {
		return logRatios[sort.SearchFloat64s(cumulative[bucket][:maxModelHintCount-1], random.Float64())]
	}
	statistics := make([]float64, simulatedTestCount)
	for roundCount := 1; ; roundCount++ {
		for index := range statistics {
			statistics[index] += drawLogRatio(1) - drawLogRatio(0)
		}
		if computeAUC(statistics, []float64{0}) >= decisionAccuracy {
			return roundCount
		}
	}
}
