package entry

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/entry/lane"
)

const (
	// The typical delay is the one that all but typicalDelayRank of the last delaySampleCount rounds have reached. So the
	// failoverRoundCount rounds of a failover do not raise it.
	delaySampleCount = 2 * failoverRoundCount
	typicalDelayRank = 2
	// delayRiseFactor is the rise of the typical delay over the usual one that other classes may cause.
	delayRiseFactor    = 1.25
	catchUpPeriodCount = 8
)

// usualDelayGains accept a doubled delay after about 30 rounds.
var usualDelayGains = health.Gains{Rise: 1.0 / 32, Fall: 1.0 / delaySampleCount}

// delayHistory holds the delays of the recent write rounds. The zero value is ready to use.
type delayHistory struct {
	// samples is in order, newest last.
	samples [delaySampleCount]time.Duration
	// usual follows the typical delay.
	usual health.Estimator[time.Duration]
}

func (h *delayHistory) addSample(delay time.Duration) {
	copy(h.samples[:], h.samples[1:])
	h.samples[delaySampleCount-1] = max(delay, 0)
	h.usual.AddSample(h.findTypical(), usualDelayGains)
}

// findRank returns the delay at index rank among the newest sampleCount, in ascending order.
func (h *delayHistory) findRank(sampleCount, rank int) time.Duration {
	samples := h.samples
	newest := samples[delaySampleCount-sampleCount:]
	slices.Sort(newest)
	return newest[rank]
}

func (h *delayHistory) findTypical() time.Duration {
	return h.findRank(delaySampleCount, typicalDelayRank)
}

// getLoadSignal returns the signal of the last plan. undecidedDelay is that of the oldest undecided round so far.
func (g *governor) getLoadSignal(undecidedDelay time.Duration) lane.LoadSignal {
	period := directory.MaxUndecidedRounds * g.roundInterval
	maxDelay := max(float64(period-period/overheadDivisor), delayRiseFactor*float64(g.delays.usual.Value))
	return lane.LoadSignal{
		IsOverloaded: g.isLimited,
		Headroom:     maxDelay / float64(max(g.delays.findTypical(), 1)),
		IsSkipping:   g.meanDelay.Value > period-period/overheadDivisor,
		PeakDelay:    max(slices.Max(g.delays.samples[:]), undecidedDelay),
		WriteCount:   uint64(g.finishedSize),
	}
}

// observeDecision takes the time from a round's close, or its later opening, to its decision. It shows
// a lasting delay several rounds before meanDelay does.
func (g *governor) observeDecision(delay, roundInterval time.Duration) {
	if g.slowDecisionCount++; delay < directory.MaxUndecidedRounds*roundInterval {
		g.slowDecisionCount = 0
	}
}

// computeMaxLateness returns the backlog of late rounds that drains within catchUpPeriodCount periods of MaxUndecidedRounds. Each
// round until then waits for it, which costs more than a refusal if the delay is near that period.
func (g *governor) computeMaxLateness(roundInterval time.Duration) time.Duration {
	if g.slowDecisionCount >= failoverRoundCount {
		return 0
	}
	return catchUpPeriodCount * (directory.MaxUndecidedRounds*roundInterval - g.meanDelay.Value)
}
