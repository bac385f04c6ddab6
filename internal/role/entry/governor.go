package entry

import (
	"math"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// minCapacity keeps the governor from throttling rounds whose cost hardly depends on their size.
	minCapacity = 512
	// minCongestionInterval is the least round interval from which the governor derives its delay limits.
	// Shorter rounds do not shorten a failover or the scheduler's delays.
	minCongestionInterval = 500 * time.Millisecond
	// failoverRoundCount is the most rounds that a failover delays: those in flight, and the next one.
	failoverRoundCount = directory.MaxUndecidedRounds + 1
	// idleCongestion is the congestion up to which a delay is noise.
	idleCongestion = 0.125
	// The first rounds of a burst open before any feedback. They may exceed a recent estimate by
	// burstFactor, or by idleBurstFactor, which covers every member's catch-up, if its delay was noise.
	burstFactor     = 1.5
	idleBurstFactor = 6
	// The base delay, and a margin for variance, may each take 1/overheadDivisor of a round's undecided period.
	overheadDivisor = 10
	// capacityRoundCount is about the number of rounds that make up the capacity.
	capacityRoundCount = 4
	// rotationCongestion is twice what a round loses by running in another site than its leaders, at 40 ms.
	rotationCongestion = 0.5
	// maxFutileRoundCount is several times the number of rounds in which a backlog drains.
	maxFutileRoundCount = 16
	// Up to unchangedDemandFactor times the size of the rounds that were fast, the demand does not explain a delay. It covers
	// the members of a lost site, whom their old and new replicas both report for a while.
	unchangedDemandFactor = 1.5
	// maxBoostFactor is the demand, as a multiple of the foreground slots, up to which boosts are few. A report flood adds a tenth.
	maxBoostFactor     = 1.25
	allowanceStepCount = 32
	// quotaMargin lets a round exceed the capacity by the rounding of the slot allowance and the variance between shards.
	quotaMargin = 1.125
)

// roundSample describes one finished round.
type roundSample struct {
	onionCount float64
	// delay is defined by hushpb.ShardReport.DelaysNs.
	delay       time.Duration
	isCommitted bool
}

// excludeLateness removes the time for which the round waited to open, which is the delay of earlier rounds. A part of
// the delay always remains, because a replica that learns of the opening late overestimates that time.
func (s roundSample) excludeLateness(lateness time.Duration) roundSample {
	s.delay = max(s.delay-lateness, s.delay/4)
	return s
}

// governor is a delay-based congestion controller for the whole network. A round's congestion is the
// share of delayBudget by which its delay exceeds baseDelay. The capacity is the round size at which
// the congestion is 1. journal/entry-overload.md compares the alternatives.
type governor struct {
	schedule directory.Schedule
	// baseDelay is the part of the delay that load does not cause: the least delay observed, or probe.fixedDelay.
	baseDelay, delayBudget, roundInterval, roundTimeout time.Duration
	// capacity limits rounds while isThrottling, and burstLimit, unless it is 0, otherwise.
	capacity, burstLimit health.Estimator[float64]
	isThrottling         bool
	// deficitCount is the number of consecutive rounds that showed a capacity below sustainedDemand.
	deficitCount                int
	lastDemand, sustainedDemand demand
	// lastSize is the expected size of the last round that was planned.
	lastSize float64
	// finishedSize is the size of the last sample.
	finishedSize float64
	// provenSize is the mean size of recent rounds that met the demand, or the size at which throttling began.
	provenSize health.Estimator[float64]
	// isLimited means that the last plan had a slot allowance.
	isLimited bool
	// slowCount consecutive rounds took so long that a third of the rounds are skipped, and severeCount a third of the timeout.
	slowCount, severeCount int
	// slowDecisionCount consecutive rounds were undecided for so long that a backlog of late rounds grew.
	slowDecisionCount int
	// meanDelay counts a stall as at most twice the undecided period.
	meanDelay health.Estimator[time.Duration]
	delays    delayHistory
	probe     delayProbe
	outage    outageDetector
	// loadScore rises with each round that load has delayed, and falls with each other.
	loadScore int
}

func newGovernor(schedule directory.Schedule, roundInterval, roundTimeout time.Duration) *governor {
	roundInterval = max(roundInterval, minCongestionInterval)
	// From half a round more, MaxUndecidedRounds skips rounds.
	delayBudget := roundInterval * (2*directory.MaxUndecidedRounds - 1) / 2
	return &governor{schedule: schedule, baseDelay: roundTimeout / 3, delayBudget: delayBudget, roundInterval: roundInterval, roundTimeout: roundTimeout}
}

// observeRound takes finished rounds in order.
func (g *governor) observeRound(sample roundSample) {
	isTimeout := !sample.isCommitted && sample.delay > g.roundTimeout/2
	if !sample.isCommitted && !isTimeout || g.outage.observeRound(sample, g.isOversized(sample), g.roundTimeout) {
		return
	}
	g.finishedSize = sample.onionCount
	g.delays.addSample(sample.delay)
	g.countSlowRounds(sample)
	g.probe.fixedDelay = min(g.probe.fixedDelay, g.delays.findTypical())
	g.baseDelay = min(g.baseDelay, max(sample.delay, g.probe.fixedDelay, 0))
	congestion := max(float64(sample.delay-g.baseDelay)/float64(g.computeDelayBudget()), idleCongestion)
	if sample.isCommitted && g.probe.isProbeSample(sample) {
		g.detectFixedDelay(sample, congestion)
		return
	}
	// Above a congestion of 1, the limit on undecided rounds binds, so by Little's law the estimate is the
	// throughput. Below 1, that would overestimate a single bottleneck, so the square root applies.
	estimate := sample.onionCount / max(congestion, math.Sqrt(congestion))
	if g.isThrottling && congestion < 1 {
		// A round that opened late is small for that reason alone.
		estimate = max(estimate, g.capacity.Value/2)
	}

	if g.deficitCount++; congestion == idleCongestion || quotaMargin*estimate >= g.sustainedDemand.slotCount {
		g.deficitCount = 0
	}
	// A failover throttles nobody, because the capacity from before it still covers the demand.
	if !g.isThrottling && g.deficitCount > 0 && g.isDeficitTolerated() {
		g.capacity.Value = max(g.capacity.Value, estimate)
	} else {
		if g.capacity.AddSample(estimate, health.Mean(capacityRoundCount)); !g.isThrottling && g.deficitCount > 0 && g.isDemandUnchanged() {
			g.capacity.Value = min(g.capacity.Value, estimate) // The tolerated rounds have shown that the old value is obsolete.
		}
		g.updateBurstLimit(sample, congestion, estimate)
	}

	switch {
	case isTimeout:
		g.capacity.Value, g.isThrottling = min(g.capacity.Value, estimate), true
	case congestion == idleCongestion:
		g.isThrottling = false
	case !g.isThrottling && quotaMargin*g.capacity.Value < g.sustainedDemand.slotCount && (congestion > 1 && !g.isDemandUnchanged() || !g.isDeficitTolerated()):
		g.isThrottling, g.probe.isSuspected = true, g.isDemandUnchanged()
		// The delay may have risen with the demand, so that no round of this size was fast. Halving it must still show a gain.
		g.provenSize.Value = max(g.provenSize.Value, min(sample.onionCount, quotaMargin*g.capacity.Value))
		g.capacity.Value *= float64(g.computeDelayBudget()) / float64(g.delayBudget)
	}
	if !g.isThrottling && g.deficitCount == 0 {
		g.provenSize.AddSample(sample.onionCount, health.Mean(maxFutileRoundCount))
	}
	g.detectFixedDelay(sample, congestion)
	g.updateLoadScore(sample, congestion)
}

// isDemandUnchanged reports whether rounds of about the present demand were fast, and it has few boosts. Shedding those saves
// other members' slots, whatever the cause of a delay.
func (g *governor) isDemandUnchanged() bool {
	offered := g.sustainedDemand
	foregroundCount := float64(g.schedule.ForegroundSlots) * offered.submissionCount
	return offered.slotCount <= unchangedDemandFactor*g.provenSize.Value && offered.slotCount <= maxBoostFactor*foregroundCount
}

// isOversized reports whether a round was large enough to explain its timeout. That is unknown before the first commit.
func (g *governor) isOversized(sample roundSample) bool {
	usualSize := g.provenSize.Value
	if g.isThrottling {
		usualSize = g.capacity.Value
	}
	return g.meanDelay.Value > 0 && sample.onionCount > burstFactor*max(usualSize, minCapacity)
}

// isDeficitTolerated reports whether the slow rounds so far throttle nobody. Without a rise of the demand, their cause is a failure or a
// slow machine. MaxUndecidedRounds then sheds load in proportion, and an allowance could only trade more goodput for a lower delay.
func (g *governor) isDeficitTolerated() bool {
	return g.deficitCount <= failoverRoundCount || g.isDemandUnchanged() && g.slowCount <= maxFutileRoundCount && g.severeCount <= failoverRoundCount
}

// countSlowRounds updates slowCount and severeCount.
func (g *governor) countSlowRounds(sample roundSample) {
	period := directory.MaxUndecidedRounds * g.roundInterval
	if g.slowCount++; sample.delay <= period*3/2 {
		g.slowCount = 0
	}
	if g.severeCount++; sample.delay <= g.roundTimeout/3 {
		g.severeCount = 0
	}
	g.meanDelay.AddSample(min(max(sample.delay, 0), 2*period), health.Mean(maxFutileRoundCount))
}

// updateLoadScore starts a rotation of sites only at a delay at which rounds are skipped anyway, because the rotation
// adds to it. Once it has started, the queues are gone, so a lower congestion sustains it.
func (g *governor) updateLoadScore(sample roundSample, congestion float64) {
	period := directory.MaxUndecidedRounds * g.roundInterval
	if sample.onionCount >= minCapacity && congestion > rotationCongestion && (g.needsAllSites() || sample.delay > period-period/overheadDivisor) {
		g.loadScore = min(g.loadScore+1, 4*failoverRoundCount)
	} else {
		g.loadScore = max(g.loadScore-1, 0)
	}
}

// observeSkippedRounds ends the period in which a burst may exceed the capacity. A skipped round
// precedes the first slow sample, which waits for the reply pass, by up to several seconds.
func (g *governor) observeSkippedRounds(skippedCount uint64) {
	if g.capacity.Value == 0 {
		return
	}
	throughput := g.lastSize * directory.MaxUndecidedRounds / float64(directory.MaxUndecidedRounds+skippedCount)
	g.burstLimit.Value = max(quotaMargin*g.capacity.Value, throughput)
}

// computeDelayBudget aligns the target delay of a throttled network to the round interval. A round
// counts as undecided for whole intervals, so a delay just above a multiple wastes most of one.
func (g *governor) computeDelayBudget() time.Duration {
	if !g.isThrottling {
		return g.delayBudget
	}
	// No round is skipped at this target. If baseDelay takes a large share of it, larger rounds gain more than that.
	period := directory.MaxUndecidedRounds * g.roundInterval
	if g.baseDelay > period/overheadDivisor {
		period += g.roundInterval
		return max(period-period/overheadDivisor-g.baseDelay, g.delayBudget)
	}
	return period - period/overheadDivisor - g.baseDelay
}

// updateBurstLimit raises burstLimit at once, and lowers it gradually.
func (g *governor) updateBurstLimit(sample roundSample, congestion, estimate float64) {
	limit := burstFactor * estimate
	if congestion == idleCongestion {
		limit = idleBurstFactor * estimate
	} else if congestion > 1 {
		limit = quotaMargin * estimate
	}
	// A round that is small only because of the limits must not remove them, or the next one would time out again.
	// A smaller demand is within the burst that follows a round of minCapacity.
	isLimited := g.burstLimit.Value > 0 && g.sustainedDemand.slotCount > idleBurstFactor*minCapacity
	if g.burstLimit.AddSample(limit, health.Peak(capacityRoundCount)); sample.onionCount < minCapacity && !isLimited {
		g.burstLimit.Value = 0
	}
}

// planRound returns the limits of the next round. maxCapacity is the configured capacity.
func (g *governor) planRound(maxCapacity uint32, newest demand) (quota, slotAllowance uint32) {
	// During a failover, one round's demand may be incomplete or counted twice.
	limit, lower, higher := float64(maxCapacity), newest, g.lastDemand
	if lower.slotCount > higher.slotCount {
		lower, higher = higher, lower
	}
	g.lastDemand, g.sustainedDemand = newest, lower

	if g.isThrottling && g.capacity.Value >= min(higher.slotCount, limit) {
		g.isThrottling, g.deficitCount = false, 0
	}
	if g.isThrottling {
		limit = min(limit, max(g.capacity.Value, minCapacity))
		if lower.slotCount > minCapacity {
			limit = g.probe.limitRound(limit)
		}
	} else if g.burstLimit.Value > 0 {
		limit = min(limit, max(g.burstLimit.Value, g.capacity.Value, unchangedDemandFactor*g.provenSize.Value, minCapacity))
	}
	quota, slotAllowance = uint32(min(quotaMargin*limit, float64(maxCapacity))), computeAllowance(g.schedule, lower, limit)
	g.lastSize, g.isLimited = min(float64(quota), newest.slotCount), slotAllowance < directory.MaxSlotAllowance
	return g.outage.limitQuota(quota), slotAllowance
}

// needsAllSites reports whether load has delayed more rounds than a failover does.
func (g *governor) needsAllSites() bool {
	return g.isThrottling || g.loadScore > failoverRoundCount+1
}

// computeAllowance divides capacity with max-min fairness: it slows the members at the slot limit,
// and the others only if their own slots exceed capacity.
func computeAllowance(schedule directory.Schedule, offered demand, capacity float64) uint32 {
	if offered.slotCount <= capacity {
		return directory.MaxSlotAllowance
	}
	foregroundRate := float64(schedule.ForegroundSlots)
	baseCount := min(foregroundRate*offered.submissionCount, offered.slotCount)
	rate := foregroundRate * capacity / baseCount
	if capacity > baseCount {
		rate = foregroundRate + (float64(schedule.SlotLimit)-foregroundRate)*(capacity-baseCount)/(offered.slotCount-baseCount)
	}
	// Each change costs a frame to every member, so there are only allowanceStepCount values for each doubling.
	rate = math.Exp2(math.Round(allowanceStepCount*math.Log2(rate)) / allowanceStepCount)
	return uint32(max(math.Round(directory.AllowanceRounds*rate), 1))
}
