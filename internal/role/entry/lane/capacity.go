package lane

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// minCapacity is a round size that overloads no network. A slow round below it has another cause.
	minCapacity = 1024
	// initialCapacity bounds the first burst, for which there is no estimate.
	initialCapacity = 8192
	// uploadCapacityDivisor applies to both for the upload class, whose onions move that many times the bytes of a write.
	uploadCapacityDivisor = 8
	// maxGrowth is the capacity that a fast round permits, as a multiple of its size. The factor
	// falls in proportion to the round's duration, and is 1 from three quarters of maxDuration.
	maxGrowth = 2
	// maxRecoveryGrowth applies instead for recoveryRounds after an overload.
	maxRecoveryGrowth = 1.125
	recoveryRounds    = 32
	// A failover or a stall skips consecutive write rounds once. An overload skips again within maxSkipGapRounds.
	maxSkipGapRounds = 8
	// A stall delays at most maxStalledRounds consecutive passes. So they cut only a capacity that they had filled.
	maxStalledRounds = directory.MaxUndecidedRounds
	// Skipped write rounds leave protectedPageFactor pages for each submission, so they cap only the catch-ups. The
	// excess over 1 covers a lane with twice the mean count. journal/alert.md describes the collapse without this bound.
	protectedPageFactor = 1.5
)

// roundLoad describes the round that is being planned.
type roundLoad struct {
	round uint64
	// samples has each lane's sample, or nil.
	samples         []*hushpb.LaneSample
	submissionCount uint64
	// isWriteSkipped means that the entry has skipped the write round of that number.
	isWriteSkipped bool
	// writeLag is the time from the close of the newest committed write round to this one's.
	writeLag time.Duration
}

// capacityController limits the size of one class's rounds, as a congestion window does. It reads no clock.
type capacityController struct {
	// maxDuration is the longest pass that does not count as overload.
	maxDuration time.Duration
	// capacity is at least floor.
	capacity, floor uint64
	// loweredRound is the first round that had the last lowered capacity, or 0.
	loweredRound uint64
	// skippedRound is the last skipped write round, or 0.
	skippedRound uint64
	// firstSlowRound is the first of the consecutive rounds whose passes were too long, or 0.
	firstSlowRound uint64
	// recentLoads is indexed by round, modulo its length, which covers a sample's pass.
	recentLoads [maxRunningRounds + 1]loadTotals
}

// loadTotals summarizes a roundLoad.
type loadTotals struct {
	round, onionCount uint64
	writeLag          time.Duration
}

// recordLoad returns the greatest totals of the recent plans. One plan omits the lanes that are at maxRunningRounds,
// and its writeLag may follow the stall that its samples show.
func (c *capacityController) recordLoad(newest loadTotals) (peak loadTotals) {
	roundCount := uint64(len(c.recentLoads))
	c.recentLoads[newest.round%roundCount] = newest
	for _, recent := range c.recentLoads {
		if recent.round+roundCount > newest.round {
			peak.onionCount, peak.writeLag = max(peak.onionCount, recent.onionCount), max(peak.writeLag, recent.writeLag)
		}
	}
	return peak
}

func newCapacityController(class onion.Class, maxDuration time.Duration) *capacityController {
	c := &capacityController{maxDuration: maxDuration, capacity: initialCapacity, floor: minCapacity}
	if class == onion.ClassUpload {
		c.capacity, c.floor = c.capacity/uploadCapacityDivisor, c.floor/uploadCapacityDivisor
	}
	return c
}

// isRecovering reports whether an overload lowered the capacity shortly before round.
func (c *capacityController) isRecovering(round uint64) bool {
	return c.loweredRound != 0 && round < c.loweredRound+recoveryRounds
}

// observeWriteRound reports whether load's write round starts a further series of skipped rounds, soon after the last.
func (c *capacityController) observeWriteRound(load roundLoad) (isWriteBehind bool) {
	if !load.isWriteSkipped {
		return false
	}
	isWriteBehind = c.skippedRound != 0 && c.skippedRound+1 < load.round && load.round <= c.skippedRound+maxSkipGapRounds
	c.skippedRound = load.round
	return isWriteBehind
}

// planCapacity returns the most onions of a round. It uses the lanes' median duration, so that one slow replica limits nobody.
func (c *capacityController) planCapacity(load roundLoad, limit uint32) uint32 {
	var onionCount, reachedCapacity uint64
	for _, sample := range load.samples {
		onionCount, reachedCapacity = onionCount+uint64(sample.GetOnionCount()), max(reachedCapacity, uint64(sample.GetReachedCapacity()))
	}
	byDuration := slices.SortedFunc(slices.Values(load.samples), func(a, b *hushpb.LaneSample) int {
		return cmp.Compare(a.GetDurationNs(), b.GetDurationNs())
	})
	median, isWriteBehind := byDuration[len(byDuration)/2], c.observeWriteRound(load)
	peak := c.recordLoad(loadTotals{load.round, onionCount, load.writeLag})
	lowerCapacity := func(floor uint64) {
		if onionCount > c.floor {
			c.capacity, c.loweredRound = max(min(c.capacity, peak.onionCount)*3/4, min(c.capacity, floor), c.floor), load.round
		}
	}
	// A slow machine delays the passes of every class, and a smaller round would be no faster.
	maxStallDuration := c.maxDuration * 3 / 2
	maxDuration, duration := min(max(2*peak.writeLag, c.maxDuration), maxStallDuration), time.Duration(median.GetDurationNs())
	if duration > maxDuration {
		c.firstSlowRound = cmp.Or(c.firstSlowRound, median.Round)
	} else if !median.GetRunning() {
		c.firstSlowRound = 0
	}
	switch {
	case duration <= 0 || median.Round < c.loweredRound: // An earlier round says nothing about the lowered capacity.
	case duration > maxStallDuration, duration > maxDuration && (median.ReachedCapacity > 0 || median.Round >= c.firstSlowRound+maxStalledRounds):
		lowerCapacity(0)
	case isWriteBehind:
		lowerCapacity(uint64(protectedPageFactor * float64(load.submissionCount)))
	case !median.Running:
		growth := min(float64(maxDuration)*3/4/float64(duration), maxGrowth)
		if c.isRecovering(load.round) {
			growth = min(growth, maxRecoveryGrowth)
		}
		c.capacity = max(c.capacity, uint64(growth*float64(max(onionCount, reachedCapacity))))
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
