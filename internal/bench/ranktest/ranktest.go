// Package ranktest measures how well a value distinguishes two classes of samples.
package ranktest

import (
	"math"
	"slices"
	"sort"
)

// A Sample is one measurement.
type Sample struct {
	Value      float64
	IsPositive bool
	// Cluster is equal for samples that may depend on each other, such as those of one member.
	Cluster int
}

// A Stratum holds samples that were taken under equal conditions.
type Stratum []Sample

// A Result is the outcome of CompareClasses.
type Result struct {
	SampleCount int
	// AUC is the probability that a positive sample exceeds a negative one of its stratum. Chance is 0.5.
	AUC, StandardError float64
}

// CompareClasses is van Elteren's stratified rank test: it weights each stratum's AUC by the inverse of its variance under chance.
// The standard error is the greater of that for independent samples and the cluster-robust one. It ignores a stratum
// with one class only, and returns a SampleCount of 0 if all are such.
func CompareClasses(strata ...Stratum) (result Result) {
	// A sample's score and weight sum, over a stratum, to weight × (AUC - 0.5) and weight.
	type sums struct{ score, weight float64 }
	var total sums
	clusters := map[int]sums{}
	for _, samples := range strata {
		var values []float64
		var positiveCount int
		for _, sample := range samples {
			if values = append(values, sample.Value); sample.IsPositive {
				positiveCount++
			}
		}
		if positiveCount == 0 || positiveCount == len(samples) {
			continue
		}
		slices.Sort(values)
		count := float64(len(samples))
		for _, sample := range samples {
			label := -float64(positiveCount) / count
			if sample.IsPositive {
				label++
			}
			score, weight := 12*label*(ComputeRank(sample.Value, values)-0.5)*count/(count+1), 12*label*label*count/(count+1)
			cluster := clusters[sample.Cluster]
			clusters[sample.Cluster], total = sums{cluster.score + score, cluster.weight + weight}, sums{total.score + score, total.weight + weight}
		}
		result.SampleCount += len(samples)
	}
	if result.SampleCount == 0 {
		return result
	}
	var residualSquareSum float64
	for _, cluster := range clusters {
		residual := cluster.score - cluster.weight*total.score/total.weight
		residualSquareSum += residual * residual
	}
	result.AUC, result.StandardError = 0.5+total.score/total.weight, math.Sqrt(max(total.weight, residualSquareSum))/total.weight
	return result
}

// ComputeRank returns the share of sorted that is below value. A tie counts as half.
func ComputeRank(value float64, sorted []float64) float64 {
	doubledCount := sort.SearchFloat64s(sorted, value) + sort.Search(len(sorted), func(index int) bool { return sorted[index] > value })
	return float64(doubledCount) / float64(2*len(sorted))
}
