package privacy

import (
	"math"
	"slices"

	"hushmarket.example/hush/internal/bench/ranktest"
)

const (
	// intervalQuantile gives two-sided 95% confidence intervals.
	intervalQuantile = 1.96
	// A run makes about thirty tests, and so each has a one-sided level of 1 in 100,000.
	significanceLevel    = 1e-5
	significanceQuantile = 4.265
)

// scorer returns a score for each member. A higher one means that it is more likely target's partner.
type scorer func(target int) []float64

// Estimate is a value with its 95% confidence interval.
type Estimate struct {
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

func estimateProbability(value, standardError float64) Estimate {
	return Estimate{value, max(value-intervalQuantile*standardError, 0), min(value+intervalQuantile*standardError, 1)}
}

// estimateRate returns the Wilson score interval.
func estimateRate(successCount, trialCount int) Estimate {
	const zSquared = intervalQuantile * intervalQuantile
	successes, trials := float64(successCount), float64(trialCount)
	estimate := estimateProbability((successes+zSquared/2)/(trials+zSquared), math.Sqrt(successes*(trials-successes)/trials+zSquared/4)/(trials+zSquared))
	estimate.Value = successes / trials
	return estimate
}

// Ranking says how well an analysis that is given one member of each pair finds the other.
type Ranking struct {
	Name string `json:"name"`
	// HitRate is the share of the pairs in which the partner alone has the highest score.
	HitRate       Estimate `json:"hit_rate"`
	ChanceHitRate float64  `json:"chance_hit_rate"`
	// AUC is the probability that the partner scores higher than another member. Chance is 0.5.
	AUC Estimate `json:"auc"`
	// IsAboveChance is true if either figure exceeds chance at significanceLevel.
	IsAboveChance bool `json:"is_above_chance"`
}

// rankPartners uses one target in each pair, because the two directions are not independent trials.
// In a group, it ranks one fellow member against those outside the group.
func rankPartners[P pair | group](name string, score scorer, pairs []P) Ranking {
	ranking, trials := Ranking{Name: name}, float64(len(pairs))
	var hitCount int
	var sum, squareSum float64
	for _, pair := range pairs {
		scores := score(pair[0])
		var otherScores []float64
		for member, value := range scores {
			isInside := false
			for index := range len(pair) {
				isInside = isInside || member == pair[index]
			}
			if !isInside {
				otherScores = append(otherScores, value)
			}
		}
		slices.Sort(otherScores)
		auc := ranktest.ComputeRank(scores[pair[1]], otherScores)
		if sum, squareSum = sum+auc, squareSum+auc*auc; auc == 1 {
			hitCount++
		}
		ranking.ChanceHitRate = 1 / float64(len(otherScores)+1)
	}
	ranking.HitRate = estimateRate(hitCount, len(pairs))
	ranking.AUC = estimateProbability(sum/trials, math.Sqrt(max(squareSum-sum*sum/trials, 0)/(trials-1)/trials))
	// By chance, the partner's rank is uniform, with a variance of 1/12.
	ranking.IsAboveChance = ranking.AUC.Value > 0.5+significanceQuantile/math.Sqrt(12*trials) ||
		computeBinomialTail(hitCount, len(pairs), ranking.ChanceHitRate) < significanceLevel
	return ranking
}

// computeBinomialTail returns the probability of at least successCount successes.
func computeBinomialTail(successCount, trialCount int, probability float64) float64 {
	tail, term := 1.0, math.Pow(1-probability, float64(trialCount))
	for count := range successCount {
		tail -= term
		term *= float64(trialCount-count) / float64(count+1) * probability / (1 - probability)
	}
	return tail
}

// minControlAUC is the least by which a control, which has a leak, must separate its two classes.
const minControlAUC = 0.55

// Separation says how well one measurement distinguishes two classes.
type Separation struct {
	Name        string `json:"name"`
	SampleCount int    `json:"sample_count"`
	// AUC is the probability that a positive sample exceeds a negative one of its stratum. Chance is 0.5.
	AUC Estimate `json:"auc"`
	// IsSeparated is true if AUC or 1-AUC exceeds chance at significanceLevel, by however little.
	IsSeparated bool `json:"is_separated"`
}

// A ControlledSeparation is of two classes that must look alike. Control repeats it with a leak, and must separate them.
type ControlledSeparation struct {
	Separation
	Control Separation `json:"control"`
}

// compareClasses returns a SampleCount of 0 if no stratum has both classes.
func compareClasses(name string, strata ...ranktest.Stratum) Separation {
	result := ranktest.CompareClasses(strata...)
	if result.SampleCount == 0 {
		return Separation{Name: name}
	}
	isSeparated := max(result.AUC, 1-result.AUC) > 0.5+significanceQuantile*result.StandardError
	return Separation{name, result.SampleCount, estimateProbability(result.AUC, result.StandardError), isSeparated}
}
