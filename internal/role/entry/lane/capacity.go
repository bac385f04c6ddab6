package lane

import (
	"cmp"
	"math"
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
	// maxRecoveryGrowth applies instead for recoveryRounds after an overload, and to uploads beyond their share.
	maxRecoveryGrowth = 1.125
	recoveryRounds    = 32
	// A stall delays at most maxStalledRounds consecutive passes. So they cut only a capacity that they had filled.
	maxStalledRounds = directory.MaxUndecidedRounds
	// A new leader starts with adoptionFactor times the lanes' last sizes, which covers the lanes of a lost site.
	adoptionFactor = 1.5
	// Reads yield to the writes down to protectedPageFactor pages for each submission, which caps only the catch-ups. The
	// excess over 1 covers a lane with twice the mean count. journal/alert.md describes the collapse without this bound.
	protectedPageFactor = 1.5
	// The uploads' share is one chunk for writesPerChunk writes, which is two thirds of the writes' bytes. It is lower
	// while the writes are congested, or limited.
	writesPerChunk           = 24
	congestedWritesPerChunk  = 32
	overloadedWritesPerChunk = 128
	// Uploads exceed their share only from ampleHeadroom, because they delay everybody's pages long before their own passes are too long.
	ampleHeadroom = 1.5
)

// RoundLoad describes the round that is being planned.
type RoundLoad struct {
	Round uint64
	// Samples has each lane's sample, or nil.
	Samples         []*hushpb.LaneSample
	SubmissionCount uint64
	Signal          LoadSignal
	// AreReadsSaturated makes uploads yield as they do to limited writes, until the write rounds are fast again.
	AreReadsSaturated bool
}

// CapacityController limits the size of one class's rounds. It reads no clock.
type CapacityController struct {
	class onion.Class
	// maxDuration is the longest pass that does not count as overload, unless the write rounds are as slow.
	maxDuration time.Duration
	// capacity follows the class's own passes, as a congestion window does. It is at least floor.
	capacity, floor uint64
	// yieldLimit follows the LoadSignal. It is 0 unless it is below capacity.
	yieldLimit uint64
	// loweredRound is the first round that had the last lowered capacity, or 0.
	loweredRound uint64
	// saturatedRound is the last round before which the passes kept coming close to failure, or 0.
	saturatedRound uint64
	// This leader has planned the rounds from firstRound to plannedRound. Both are 0 at first.
	firstRound, plannedRound uint64
	// firstSlowRound is the first of the consecutive rounds whose passes were too long, or 0.
	firstSlowRound uint64
	// recentLoads is indexed by round, modulo its length, which covers a sample's pass.
	recentLoads [maxRunningRounds + 1]loadTotals
}

// loadTotals summarizes a RoundLoad.
type loadTotals struct {
	round, onionCount uint64
	writeDelay        time.Duration
}

// recordLoad returns the greatest totals of the recent plans. One plan omits the lanes that are at maxRunningRounds,
// and its writeDelay may follow the stall that its samples show.
func (c *CapacityController) recordLoad(newest loadTotals) (peak loadTotals) {
	roundCount := uint64(len(c.recentLoads))
	c.recentLoads[newest.round%roundCount] = newest
	for _, recent := range c.recentLoads {
		if recent.round+roundCount > newest.round {
			peak.onionCount, peak.writeDelay = max(peak.onionCount, recent.onionCount), max(peak.writeDelay, recent.writeDelay)
		}
	}
	return peak
}

// NewCapacityController returns the controller of a class that has had no round.
func NewCapacityController(class onion.Class, maxDuration time.Duration) *CapacityController {
	c := &CapacityController{class: class, maxDuration: maxDuration, capacity: initialCapacity, floor: minCapacity}
	if class == onion.ClassUpload {
		c.capacity, c.floor = c.capacity/uploadCapacityDivisor, c.floor/uploadCapacityDivisor
	}
	return c
}

// isRecovering reports whether an overload lowered the capacity shortly before round.
func (c *CapacityController) isRecovering(round uint64) bool {
	return c.loweredRound != 0 && round < c.loweredRound+recoveryRounds
}

// IsSaturated reports whether the class's passes kept coming close to failure shortly before round, although the write rounds were faster.
func (c *CapacityController) IsSaturated(round uint64) bool {
	return c.saturatedRound != 0 && round < c.saturatedRound+recoveryRounds
}

// PlanCapacity returns the most onions of a round.
func (c *CapacityController) PlanCapacity(load RoundLoad, limit uint32) uint32 {
	if c.plannedRound == 0 || load.Round > c.plannedRound+maxSampleAge {
		c.firstRound, c.loweredRound, c.yieldLimit = load.Round, 0, 0
	}
	c.updateCapacity(load)
	c.updateYieldLimit(load)
	c.plannedRound = load.Round
	return uint32(min(cmp.Or(c.yieldLimit, c.capacity), uint64(limit)))
}

// updateCapacity responds to a load that only this class feels, because the write rounds have priority over it. It uses
// the lanes' median duration, so that one slow replica limits nobody.
func (c *CapacityController) updateCapacity(load RoundLoad) {
	var onionCount, reachedCapacity uint64
	for _, sample := range load.Samples {
		onionCount, reachedCapacity = onionCount+uint64(sample.GetOnionCount()), max(reachedCapacity, uint64(sample.GetReachedCapacity()))
	}
	byDuration := slices.SortedFunc(slices.Values(load.Samples), func(a, b *hushpb.LaneSample) int {
		return cmp.Compare(a.GetDurationNs(), b.GetDurationNs())
	})
	median := byDuration[len(byDuration)/2]
	peak := c.recordLoad(loadTotals{load.Round, onionCount, load.Signal.PeakDelay})
	// A slow machine or an outage delays the passes of every class, and a smaller round would be no faster.
	maxDuration, duration := max(peak.writeDelay+min(peak.writeDelay, c.maxDuration), c.maxDuration), time.Duration(median.GetDurationNs())
	// A pass fails soon after twice c.maxDuration, so from there a smaller excess counts.
	maxDuration = min(maxDuration, max(peak.writeDelay+c.maxDuration/2, 2*c.maxDuration))
	maxStallDuration := max(maxDuration, c.maxDuration*3/2)
	// The write rounds have shown that the network carries about this much. Only passes that keep coming close to failure refute that.
	provenCount := min(c.computeShare(load), load.Signal.WriteCount*3/4)
	if duration > max(maxDuration, 2*c.maxDuration) && c.firstSlowRound != 0 && median.Round > c.firstSlowRound+maxStalledRounds {
		c.saturatedRound = load.Round
	}
	if c.IsSaturated(load.Round) {
		provenCount = 0
	}
	c.capacity = max(c.capacity, provenCount)
	if duration > maxDuration {
		c.firstSlowRound = cmp.Or(c.firstSlowRound, median.Round)
	} else if !median.GetRunning() {
		c.firstSlowRound = 0
	}
	switch {
	case duration <= 0 || median.Round < c.loweredRound: // An earlier round says nothing about the lowered capacity.
	case median.Round < c.firstRound: // The failure that ended the last leader's term may have delayed its rounds.
		c.capacity = max(c.capacity, uint64(adoptionFactor*float64(onionCount)))
	case duration > maxStallDuration, duration > maxDuration && (median.ReachedCapacity > 0 || median.Round >= c.firstSlowRound+maxStalledRounds):
		if onionCount > c.floor {
			c.capacity, c.loweredRound = max(min(c.capacity, peak.onionCount)*3/4, provenCount, c.floor), load.Round
		}
	case !median.Running:
		growth := min(float64(maxDuration)*3/4/float64(duration), maxGrowth, load.Signal.Headroom)
		size, slowGrowth := float64(max(onionCount, reachedCapacity)), min(growth, maxRecoveryGrowth)
		grown := uint64(growth * size)
		if c.isRecovering(load.Round) {
			grown = uint64(slowGrowth * size)
		} else if c.class == onion.ClassUpload {
			grown = min(grown, max(c.computeShare(load), uint64(slowGrowth*size)))
		}
		c.capacity = max(c.capacity, grown)
	}
}

// computeShare returns the size down to which the class yields to the writes.
func (c *CapacityController) computeShare(load RoundLoad) uint64 {
	switch signal := load.Signal; {
	case c.class != onion.ClassUpload:
		return max(uint64(protectedPageFactor*float64(load.SubmissionCount)), c.floor)
	case signal.IsOverloaded, load.AreReadsSaturated && signal.Headroom < ampleHeadroom:
		return max(signal.WriteCount/overloadedWritesPerChunk, c.floor)
	case signal.Headroom < 1, signal.IsSkipping:
		return max(signal.WriteCount/congestedWritesPerChunk, c.floor)
	default:
		return max(signal.WriteCount/writesPerChunk, c.floor)
	}
}

// updateYieldLimit makes room for the writes at once, and takes it back at the rate that their headroom allows.
func (c *CapacityController) updateYieldLimit(load RoundLoad) {
	isDelayed := load.Signal.Headroom < ampleHeadroom || load.Signal.IsSkipping
	switch share := c.computeShare(load); {
	case load.Signal.IsOverloaded, load.Signal.Headroom < 1, c.class == onion.ClassUpload && isDelayed:
		c.yieldLimit = share
	case c.yieldLimit > 0:
		// The write rounds show the effect of a step about MaxUndecidedRounds later.
		growth := math.Pow(min(load.Signal.Headroom, maxGrowth), 1.0/directory.MaxUndecidedRounds)
		c.yieldLimit = max(uint64(growth*float64(c.yieldLimit)), share)
	}
	if c.yieldLimit >= c.capacity {
		c.yieldLimit = 0
	}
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
