package controlstate

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Load estimates the writes that one round makes to the members' buckets. It depends only on their total, and so
// says nothing about the bucket of a write. Its arithmetic is in integers, which are the same on every processor.
type Load = hushpb.MailboxControlHead_Load

// Numbers on which replicas must agree. See journal/padding-level.md.
const (
	// loadScale is one write in a Load.
	loadScale = 256
	// LoadNoiseVariance is that of the binomial noise on each round's total.
	LoadNoiseVariance = 64
	// loadMemoryRounds is the time constant of the moving average.
	loadMemoryRounds = 64
	// A noised total that exceeds the average by loadJumpDeviations standard deviations replaces it.
	loadJumpDeviations = 6
	// loadRiseMargin is four standard deviations of the noise in the average.
	loadRiseMargin = 3 * loadScale
	// loadFallRounds is the number of committed rounds between two chances for the level to fall.
	loadFallRounds = 256
)

// UpdateLoad adds a committed round with writeCount writes to bucketCount buckets.
//
// The entry sees the level and who is online, so a level that tracked the average would show who writes. The
// planned load therefore has hysteresis: it rises at once, falls only at long intervals, and is otherwise constant.
func (p Padding) UpdateLoad(load *Load, noise rand.Source, writeCount, bucketCount int) {
	// A fair bit has mean 1/2 and variance 1/4.
	total := int64(writeCount - 2*LoadNoiseVariance)
	for range 4 * LoadNoiseVariance / 64 {
		total += int64(bits.OnesCount64(noise.Uint64()))
	}
	average := max(load.Average, 0) / loadScale
	if excess := total - average; excess > 0 && excess*excess > loadJumpDeviations*loadJumpDeviations*(average+LoadNoiseVariance) {
		load.Average = total * loadScale
	} else {
		load.Average += (total*loadScale - load.Average) / loadMemoryRounds
	}
	load.RoundCount++
	if load.Average > p.getPlannedLoad(load, bucketCount)+loadRiseMargin || load.RoundCount%loadFallRounds == 0 && 3*load.Average < 2*load.Planned {
		load.Planned = load.Average + load.Average/8
	}
}

func (p Padding) getPlannedLoad(load *Load, bucketCount int) int64 {
	return max(load.GetPlanned(), p.MinBucketLoad*int64(bucketCount))
}

// ComputeLevel returns the size to which each of bucketCount buckets is padded. At the planned load, independent
// writes reach it in fewer than 1 in 20,000 rounds.
func (p Padding) ComputeLevel(load *Load, bucketCount int) int {
	return ComputeCoveringLevel(float64(p.getPlannedLoad(load, bucketCount)) / loadScale / float64(bucketCount))
}

// ComputeCoveringLevel is ComputeLevel for a planned mean number of writes to one bucket.
func ComputeCoveringLevel(mean float64) int { return int(math.Ceil(mean + 4*math.Sqrt(mean) + 3)) }
