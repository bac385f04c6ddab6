package entry

import (
	"math"
	"time"

	"hushmarket.example/hush/internal/directory"
)

const (
	// minCapacity keeps the governor from throttling a network that is slow for a reason other than load.
	minCapacity    = 1024
	maxSlotDivisor = 8
	// targetUtilization is the share of the measured throughput that is admitted after an overload.
	targetUtilization = 0.9
	// provenHeadroom is how far above the proven size the capacity stays until an overload is confirmed.
	provenHeadroom = 1.25
	provenDecay    = 0.9
	// growthStep is added to the growth rate of the capacity by each consecutive fast round.
	growthStep = 0.02
	// Latencies from close to decision, in round intervals. Above fastLatency the capacity grows slowly, and
	// above targetLatency not at all. Above slowLatency, the limit on undecided rounds starts to skip rounds.
	fastLatency   = 1.5
	targetLatency = 2.5
	slowLatency   = 2.75
)

// roundSample describes one decided round. Times are on one monotonic clock.
type roundSample struct {
	opened, closed, decided time.Time
	onionCount              float64
	committed               bool
}

// governor sets the capacity of new rounds and the slot divisor from how fast rounds are decided.
//
// A failover delays only the rounds that are in flight. So a first slow round merely stops the load from
// growing, and overload is confirmed only if a round that closed after that one's decision is slow too.
// journal/entry-overload.md compares the alternatives.
type governor struct {
	roundInterval, roundTimeout time.Duration
	capacity                    float64
	// provenThroughput is the highest size over latency of any round, in onions per round interval. It
	// is 0 until a round has had minCapacity onions: a smaller one measures only the chain's fixed costs.
	provenThroughput float64
	// provenSize is a decaying maximum of the sizes of the rounds that were not slow, or 0 if unknown.
	provenSize float64
	growthRate float64
	// slowRounds holds the consecutive slow rounds that were opened after lastReduction.
	slowRounds    []roundSample
	lastReduction time.Time
	lastDemand    float64
	// isOverloaded holds from a measured overload until the capacity exceeds the demand.
	isOverloaded bool
}

func newGovernor(roundInterval, roundTimeout time.Duration, capacity uint32) *governor {
	return &governor{roundInterval: roundInterval, roundTimeout: roundTimeout, capacity: float64(capacity)}
}

// observeRound takes decided rounds in order.
func (g *governor) observeRound(sample roundSample) {
	if sample.opened.Before(g.lastReduction) {
		return
	}
	// Short rounds do not shorten a failover or the fixed costs of the chain.
	unit := max(g.roundInterval, time.Second).Seconds()
	latency := sample.decided.Sub(sample.closed)
	if latency.Seconds() > slowLatency*unit {
		g.observeSlowRound(sample)
		return
	}
	if !sample.committed {
		return
	}
	g.slowRounds = nil
	g.provenSize = max(sample.onionCount, provenDecay*g.provenSize)
	if latency.Seconds() > fastLatency*unit {
		g.growthRate = 0
	}
	if latency.Seconds() <= targetLatency*unit {
		g.growthRate = min(g.growthRate+growthStep, 1)
	}
	throughput := g.scaleToRound(sample.onionCount, latency)
	g.capacity *= 1 + g.growthRate
	// throughput omits the work of admission and of the reply pass, so it would renew an overload.
	if !g.isOverloaded {
		g.capacity = max(g.capacity, throughput)
	}
	if sample.onionCount >= minCapacity {
		g.provenThroughput = max(g.provenThroughput, throughput)
	}
}

func (g *governor) observeSlowRound(sample roundSample) {
	g.growthRate = 0
	g.slowRounds = append(g.slowRounds, sample)
	first := g.slowRounds[0]
	if !sample.closed.After(first.decided) {
		// Scale the first slow round to targetLatency. Two slow rounds also measure the slowest stage.
		size := targetLatency * g.scaleToRound(first.onionCount, first.decided.Sub(first.closed))
		if count := len(g.slowRounds); count > 1 {
			size = min(size, g.scaleToRound(sample.onionCount, sample.decided.Sub(g.slowRounds[count-2].decided)))
		}
		if g.provenSize > 0 {
			g.capacity = min(g.capacity, max(size, provenHeadroom*g.provenSize))
		}
		return
	}
	onionCount, allCommitted := 0.0, first.committed
	for _, slow := range g.slowRounds[1:] {
		onionCount, allCommitted = onionCount+slow.onionCount, allCommitted && slow.committed
	}
	if allCommitted {
		g.isOverloaded = true
		g.capacity = min(g.capacity, targetUtilization*g.scaleToRound(onionCount, sample.decided.Sub(first.decided)))
	} else if !sample.committed {
		// A timeout does not measure the throughput, and may be an outage. The floor decays, so that it
		// shortens the recovery from an outage and yet follows a lasting loss of machines.
		g.provenSize *= provenDecay
		g.capacity = min(g.capacity, max(g.capacity, g.provenSize)/2)
	}
	g.slowRounds, g.lastReduction = nil, sample.decided
}

// scaleToRound converts onionCount per duration to onions per round interval.
func (g *governor) scaleToRound(onionCount float64, duration time.Duration) float64 {
	return onionCount * float64(g.roundInterval) / float64(max(duration, time.Millisecond))
}

// computeSafeSize bounds the rounds of a sudden overload, which open before any feedback. Even if they
// run one after another, at only the proven throughput, the last is decided within its timeout.
func (g *governor) computeSafeSize() float64 {
	if g.provenThroughput == 0 {
		return math.Inf(1)
	}
	intervalCount := float64(g.roundTimeout)/float64(g.roundInterval) + directory.MaxUndecidedRounds - 1
	return max(g.provenThroughput*intervalCount/directory.MaxUndecidedRounds, provenHeadroom*g.provenSize, minCapacity)
}

// planRound returns the limits of the next round. maxCapacity is the configured capacity, and demand
// is the slot count that members would have offered to the last round with a divisor of 1.
func (g *governor) planRound(maxCapacity uint32, demand float64) (capacity, slotDivisor uint32) {
	sustainedDemand := min(demand, g.lastDemand)
	g.capacity = min(max(g.capacity, minCapacity), float64(maxCapacity))
	g.isOverloaded = g.isOverloaded && max(demand, g.lastDemand) > g.capacity
	g.lastDemand = demand
	limit := min(g.capacity, g.computeSafeSize())
	return uint32(limit), computeSlotDivisor(sustainedDemand, limit)
}

// computeSlotDivisor rounds down, which keeps rounds full. The remainder of the demand is refused.
func computeSlotDivisor(demand, capacity float64) uint32 {
	return uint32(min(max(demand/(targetUtilization*capacity), 1), maxSlotDivisor))
}
