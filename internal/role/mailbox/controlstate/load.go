package controlstate

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// Numbers on which replicas must agree. See journal/padding-level.md.
const (
	// loadScale is the unit of a Load, whose arithmetic is in integers so that it is the same on every processor.
	loadScale = 256
	// LoadNoiseVariance is that of the binomial noise on each round's total.
	LoadNoiseVariance = 64
	// loadMemoryRounds is the time constant of the moving average.
	loadMemoryRounds = 64
	// A noised total that exceeds the average by loadJumpDeviations standard deviations replaces it.
	loadJumpDeviations = 4
)

// A Load estimates the writes that one round makes to the members' buckets. It depends only on their total, and
// so says nothing about the bucket of any write. Noise can make it negative.
type Load int64

// AddRound returns the estimate after a committed round with writeCount such writes. It rises at once, and falls slowly.
func (l Load) AddRound(noise rand.Source, writeCount int) Load {
	// A fair bit has mean 1/2 and variance 1/4.
	total := Load(writeCount - 2*LoadNoiseVariance)
	for range 4 * LoadNoiseVariance / 64 {
		total += Load(bits.OnesCount64(noise.Uint64()))
	}
	average := max(l, 0) / loadScale
	if excess := total - average; excess > 0 && excess*excess > loadJumpDeviations*loadJumpDeviations*(average+LoadNoiseVariance) {
		return total * loadScale
	}
	return l + (total*loadScale-l)/loadMemoryRounds
}

// ComputeLevel returns the size to which each of bucketCount buckets is padded under load. A bucket that is a tenth
// busier than the mean reaches it in fewer than 1 in 10,000 rounds, if its writes are independent.
func (p Padding) ComputeLevel(load Load, bucketCount int) int {
	mean := float64(max(load, 0)) / loadScale / float64(bucketCount)
	return max(p.MinHintCount, int(math.Ceil(1.1*mean+4*math.Sqrt(mean)+3)))
}
