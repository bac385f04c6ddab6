package entry

// A delay has one of three causes: load, an outage, or slow machines and links. Only the first falls with the rounds' size.
// This file has the governor's tests for the other two. See journal/overload-signal.md.

import (
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// A series of probes ends after probeSampleCount rounds of 1/probeDivisor of the capacity. The first two wait behind larger rounds.
	probeDivisor     = 4
	probeSampleCount = 2 + verdictSampleCount
	// verdictSampleCount is the number of probes whose median delay counts.
	verdictSampleCount = 3
	// probeIntervalRounds is the least number of rounds between two series of probes.
	probeIntervalRounds = 4 * maxFutileRoundCount
	// futileCongestion is the congestion of a small round from which its size is not the cause.
	futileCongestion = 0.5
	// outageProbeTimeoutCount timeouts precede the first probe of an outage.
	outageProbeTimeoutCount = directory.MaxUndecidedRounds + 1
)

// delayProbe measures the delay of rounds that are too small to cause it. The zero value is ready to use.
type delayProbe struct {
	// fixedDelay is the result of the last series, and falls with the typical delay.
	fixedDelay time.Duration
	// futileCount is the number of consecutive rounds that were slow at half of the proven size.
	futileCount int
	// isSuspected means that throttling began at an unchanged demand. excessCount is then the number of
	// consecutive rounds that exceeded the target delay although they were smaller.
	isSuspected bool
	excessCount int
	// isDue holds from the start of a series, and isRunning from its first probe.
	isDue, isRunning bool
	sampleCount      int
	// size is the limit of the last probe. waitCount counts down from probeIntervalRounds after a series.
	size      float64
	waitCount int
}

func (p *delayProbe) startSeries() { p.isDue = p.isDue || p.waitCount == 0 }

// limitRound takes the limit of a throttled round.
func (p *delayProbe) limitRound(limit float64) float64 {
	if !p.isDue {
		return limit
	}
	p.isRunning, p.size = true, limit/probeDivisor
	return p.size
}

// isProbeSample also recognizes the probes that were in flight when their series ended. Members apply
// an allowance one round late, so the round after the last probe is about as small.
func (p *delayProbe) isProbeSample(sample roundSample) bool {
	return (p.isRunning || p.waitCount > probeIntervalRounds-2*failoverRoundCount) && sample.onionCount <= 2*p.size
}

// detectFixedDelay raises baseDelay to the delay of the probes, unless they are fast. A loss of throughput looks like a
// fixed delay until then. Rounds that are small anyway need no probe.
func (g *governor) detectFixedDelay(sample roundSample, congestion float64) {
	p := &g.probe
	p.waitCount = max(p.waitCount-1, 0)
	if p.futileCount++; p.waitCount > 0 || !sample.isCommitted || congestion < futileCongestion ||
		sample.onionCount > max(g.provenSize.Value/2, quotaMargin*minCapacity) {
		p.futileCount = 0
	}
	if p.excessCount++; !p.isSuspected || congestion <= 1 || sample.onionCount > g.provenSize.Value*3/4 {
		p.excessCount = 0
	}
	if p.isRunning && sample.isCommitted && p.isProbeSample(sample) {
		p.sampleCount++
	}
	median := g.delays.findRank(verdictSampleCount, verdictSampleCount/2)
	isSlow := float64(median-g.baseDelay) >= futileCongestion*float64(g.computeDelayBudget())
	switch {
	case p.sampleCount == probeSampleCount && isSlow, p.futileCount == maxFutileRoundCount:
		g.baseDelay = max(g.baseDelay, min(median, g.roundTimeout/3))
		p.fixedDelay, p.futileCount = g.baseDelay, 0
	case p.sampleCount >= verdictSampleCount && !isSlow:
		g.provenSize.Value = g.capacity.Value
	case g.isThrottling && (p.futileCount >= maxFutileRoundCount/2 || p.excessCount > failoverRoundCount):
		p.startSeries()
		return
	case g.isThrottling:
		return
	}
	if p.isRunning {
		p.waitCount = probeIntervalRounds
	}
	p.isSuspected, p.isDue, p.isRunning, p.sampleCount = false, false, false, 0
}

// outageDetector tells the timeouts of an outage from those of a chain that has lost almost all of its throughput.
// In a long series of timeouts, one round in MaxUndecidedRounds is a probe. If that commits and the rounds after it
// still time out, load is the cause. The zero value is ready to use.
type outageDetector struct {
	// timeoutCount is the number of an outage's timeouts so far, and plannedCount that of its plans since the first probe.
	timeoutCount, plannedCount int
	// suspectCount is the number of samples in which a timeout is due to load, because it follows a slow commit or a probe's.
	suspectCount int
}

// observeRound takes a round that has committed or timed out, and reports whether it timed out in an outage.
func (d *outageDetector) observeRound(sample roundSample, isOversized bool, roundTimeout time.Duration) (isOutage bool) {
	isSuspect := d.suspectCount > 0
	d.suspectCount = max(d.suspectCount-1, 0)
	switch {
	case sample.isCommitted && (d.timeoutCount > 0 || sample.delay > roundTimeout/2):
		*d = outageDetector{suspectCount: directory.MaxUndecidedRounds}
	case sample.isCommitted:
	case d.timeoutCount > 0 || !isSuspect && !isOversized:
		d.timeoutCount++
	}
	return d.timeoutCount > 0
}

// limitQuota takes the quota of each planned round.
func (d *outageDetector) limitQuota(quota uint32) uint32 {
	if d.timeoutCount < outageProbeTimeoutCount {
		return quota
	}
	if d.plannedCount++; d.plannedCount%directory.MaxUndecidedRounds != 1 {
		return quota
	}
	return min(quota, quotaMargin*minCapacity)
}
