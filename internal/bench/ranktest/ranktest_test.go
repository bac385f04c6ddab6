package ranktest

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestResultsMatchKnownValues(t *testing.T) {
	// The first two strata have AUCs of 1 and 0, and weights of 4 and 6.
	stratified := CompareClasses(Stratum{{1, false, 0}, {2, true, 0}}, Stratum{{8, false, 0}, {9, false, 0}, {7, true, 0}}, Stratum{{5, false, 0}})
	for name, values := range map[string][2]float64{
		"AUC with a tie": {CompareClasses(Stratum{{1, true, 0}, {3, true, 0}, {2, false, 0}, {1, false, 0}}).AUC, 0.625},
		"stratified AUC": {stratified.AUC, 0.4},
		"standard error": {stratified.StandardError, 1 / math.Sqrt(10)},
		"sample count":   {float64(stratified.SampleCount), 5},
	} {
		if math.Abs(values[0]-values[1]) > 1e-9 {
			t.Errorf("%s is %f, expected %f", name, values[0], values[1])
		}
	}
}

// Each member has its own mean value and, independently, its own rate of positives.
func TestIntervalIsCalibratedForClusteredSamples(t *testing.T) {
	const trialCount, memberCount, samplesPerMember = 400, 64, 12
	for _, test := range []struct {
		isClustered                        bool
		shift                              float64
		minExclusionRate, maxExclusionRate float64
	}{{true, 0, 0.02, 0.09}, {false, 0, 0.15, 1}, {true, 1, 0.99, 1}} {
		random, exclusionCount := rand.New(rand.NewPCG(1, 2)), 0
		for range trialCount {
			var samples Stratum
			for member := range memberCount {
				mean, rate := random.NormFloat64(), random.Float64()
				for range samplesPerMember {
					sample := Sample{Value: mean + random.NormFloat64(), IsPositive: random.Float64() < rate}
					if sample.IsPositive {
						sample.Value += test.shift
					}
					if test.isClustered {
						sample.Cluster = member
					}
					samples = append(samples, sample)
				}
			}
			if result := CompareClasses(samples); math.Abs(result.AUC-0.5) > 1.96*result.StandardError {
				exclusionCount++
			}
		}
		if rate := float64(exclusionCount) / trialCount; rate < test.minExclusionRate || rate > test.maxExclusionRate {
			t.Errorf("with %+v, %.3f of the 95%% intervals exclude chance", test, rate)
		}
	}
}
