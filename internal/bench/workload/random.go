package workload

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// NewRandom returns the random stream that the seed gives to a purpose and an index.
func (w *Workload) NewRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d", w.Seed, purpose, index))))
}

// Distribution is a discrete probability distribution. The zero value is empty.
type Distribution[T any] struct {
	values            []T
	cumulativeWeights []float64
	totalWeight       float64
}

// AddValue adds value with a non-negative weight.
func (d *Distribution[T]) AddValue(value T, weight float64) {
	d.totalWeight += weight
	d.values, d.cumulativeWeights = append(d.values, value), append(d.cumulativeWeights, d.totalWeight)
}

// DrawValue requires a positive total weight.
func (d *Distribution[T]) DrawValue(random *rand.Rand) T {
	target := random.Float64() * d.totalWeight
	return d.values[sort.Search(len(d.values)-1, func(index int) bool { return d.cumulativeWeights[index] > target })]
}

// drawZipfWeights gives the weights 1/rank^exponent to count members, in random order.
func drawZipfWeights(random *rand.Rand, count int, exponent float64) (weights []float64, total float64) {
	weights = make([]float64, count)
	for member, rank := range random.Perm(count) {
		weights[member] = math.Pow(float64(rank+1), -exponent)
		total += weights[member]
	}
	return weights, total
}

// DrawArrivals yields the times in [start, end) of a Poisson process with rate events per second.
func DrawArrivals(random *rand.Rand, rate float64, start, end time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := start.Seconds(); rate > 0; {
			if at += random.ExpFloat64() / rate; at >= end.Seconds() || !yield(time.Duration(at*float64(time.Second))) {
				return
			}
		}
	}
}
