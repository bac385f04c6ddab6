package entry

import "slices"

// backlogRoundCount is the number of consecutive backlogged rounds that show an overload. A failover causes fewer.
const backlogRoundCount = 4

// admissionLoad is the sum of the shard replicas' reports on their last closed round, in slots.
type admissionLoad struct{ demand, admittedCount, slowCount float64 }

// admissionGovernor sets a slot divisor when the shards are the bottleneck. The governor cannot observe
// that: the excess misses the seal, and what remains is decided quickly.
type admissionGovernor struct {
	lastRound uint64
	// backloggedSizes holds the sizes of the last consecutive backlogged rounds, fewer than backlogRoundCount.
	backloggedSizes []float64
	// capacity is the slot count that the shards can admit to a round, or 0 if it exceeds the demand.
	capacity   float64
	growthRate float64
}

// planDivisor returns the least slot divisor for round. Only the first load for each round is observed.
func (g *admissionGovernor) planDivisor(round uint64, load admissionLoad) uint32 {
	if round > g.lastRound {
		g.lastRound = round
		g.observeLoad(load)
	}
	return g.computeDivisor(load.demand)
}

func (g *admissionGovernor) computeDivisor(demand float64) uint32 {
	if g.capacity == 0 {
		return 1
	}
	return computeSlotDivisor(demand, g.capacity)
}

// isBacklogged reports whether a round missed slots while most of its receipts were slow. Missed slots
// alone are not evidence, because members can submit late. An empty round only continues a backlog.
func (g *admissionGovernor) isBacklogged(load admissionLoad) bool {
	if load.admittedCount >= targetUtilization*load.demand/float64(g.computeDivisor(load.demand)) {
		return false
	}
	return 2*load.slowCount > load.admittedCount || load.admittedCount == 0 && len(g.backloggedSizes) > 0
}

func (g *admissionGovernor) observeLoad(load admissionLoad) {
	if !g.isBacklogged(load) {
		g.backloggedSizes, g.growthRate = nil, min(g.growthRate+growthStep, 1)
		if g.capacity *= 1 + g.growthRate; g.capacity > load.demand {
			g.capacity = 0
		}
		return
	}
	g.backloggedSizes, g.growthRate = append(g.backloggedSizes, load.admittedCount), 0
	if len(g.backloggedSizes) == backlogRoundCount {
		// A round that opened late understates the capacity, so a known capacity falls gradually.
		g.capacity = max(slices.Max(g.backloggedSizes), provenDecay*g.capacity, minCapacity)
		g.backloggedSizes = g.backloggedSizes[1:]
	}
}
