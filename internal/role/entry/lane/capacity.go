package lane

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// minCapacity is a round size that overloads no network. A slow round below it has another cause.
	minCapacity = 1024
	// initialCapacity bounds the first burst, for which there is no estimate.
	initialCapacity = 8192
	// recoveryRounds is how long after an overload the capacity rises by an eighth for each sample, instead of doubling.
	recoveryRounds = 32
)

// capacityController limits the size of one class's rounds, as a congestion window does. It reads no clock.
type capacityController struct {
	// maxDuration is the longest pass that does not count as overload.
	maxDuration time.Duration
	capacity    uint64
	// loweredRound is the first round that had the last lowered capacity, or 0.
	loweredRound uint64
}

func newCapacityController(maxDuration time.Duration) *capacityController {
	return &capacityController{maxDuration: maxDuration, capacity: initialCapacity}
}

// planCapacity returns the most onions of round, given the lanes' samples. It uses their median duration,
// so that one slow replica limits nobody. isWriteBehind means that the entry has skipped the write round.
func (c *capacityController) planCapacity(round uint64, samples []*hushpb.LaneSample, isWriteBehind bool, limit uint32) uint32 {
	var onionCount, reachedCapacity uint64
	var durations []time.Duration
	for _, sample := range samples {
		if sample.GetRound() == 0 {
			continue
		}
		onionCount += uint64(sample.OnionCount)
		// An earlier round says nothing about the lowered capacity.
		if sample.Round >= c.loweredRound {
			reachedCapacity, durations = max(reachedCapacity, uint64(sample.ReachedCapacity)), append(durations, time.Duration(sample.DurationNs))
		}
	}
	slices.Sort(durations)
	switch load := max(onionCount, reachedCapacity); {
	case 2*len(durations) <= len(samples):
	case isWriteBehind || durations[len(durations)/2] > c.maxDuration:
		if onionCount > minCapacity {
			c.capacity, c.loweredRound = max(min(c.capacity, onionCount)*3/4, minCapacity), round
		}
	case c.loweredRound != 0 && round < c.loweredRound+recoveryRounds:
		c.capacity = max(c.capacity, load+load/8)
	default:
		c.capacity = max(c.capacity, 2*load)
	}
	return uint32(min(c.capacity, uint64(limit)))
}

// divideCapacity returns each lane's quota. Half of capacity follows the lanes' submission counts, which makes
// their members' caps about equal. The other half is divided evenly, so that a lane of few members can carry a catch-up.
func divideCapacity(capacity uint32, submissionCounts []uint32) (quotas []uint32) {
	var total uint64
	for _, count := range submissionCounts {
		total += uint64(max(count, 1))
	}
	laneCount := uint64(len(submissionCounts))
	for _, count := range submissionCounts {
		quotas = append(quotas, uint32((uint64(capacity)*uint64(max(count, 1))/total+uint64(capacity)/laneCount)/2))
	}
	return quotas
}
