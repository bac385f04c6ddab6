package health

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// minSlowExcess exceeds the error of two nodes' agreed clocks, and the noise of a median over windowSize rounds.
	minSlowExcess = 8 * time.Millisecond
	// An idle node cannot be measured. Its last excess counts idleExcessFactor times, so that two equally slow nodes do
	// not alternate, and halves in each excessHalfLife, so that it eventually replaces a node that is slow now.
	idleExcessFactor = 2
	excessHalfLife   = time.Minute
	// idleRoundCount is the number of compared rounds without a node after which it is idle.
	idleRoundCount = 2
)

// Ranking orders nodes that have equal work by how much later than the median node they finish it. A common
// slowdown therefore changes nothing. The zero value is ready to use. It is not safe for concurrent use.
type Ranking struct{ nodes map[string]*rankedNode }

type rankedNode struct {
	samples                  window
	sampleCount, missedCount int
	// excess is the median of a full window as of measured, or 0 if that was below minSlowExcess.
	excess   time.Duration
	measured time.Time
}

// SlowNode is a node that is persistently later than the median node, by Excess.
type SlowNode struct {
	Name   string
	Excess time.Duration
}

// AddRound takes the delay of each node that worked in one round. It ignores a round with fewer than two.
func (r *Ranking) AddRound(now time.Time, delays map[string]time.Duration) {
	if len(delays) < 2 {
		return
	}
	if r.nodes == nil {
		r.nodes = map[string]*rankedNode{}
	}
	for _, node := range r.nodes {
		node.missedCount++
	}
	median := slices.Sorted(maps.Values(delays))[(len(delays)-1)/2]
	for name, delay := range delays {
		node := cmp.Or(r.nodes[name], new(rankedNode))
		if r.nodes[name] = node; node.missedCount > idleRoundCount+1 && node.excess > 0 {
			node.excess, node.measured, node.sampleCount = node.decayExcess(now), now, 0
		}
		node.samples.addValue(delay - median)
		if node.sampleCount, node.missedCount = node.sampleCount+1, 0; node.sampleCount < windowSize {
			continue
		}
		if node.excess, node.measured = node.samples.selectValue(windowSize/2), now; node.excess < minSlowExcess {
			node.excess = 0
		}
	}
}

func (n *rankedNode) decayExcess(now time.Time) time.Duration {
	return max(Decay(n.excess, now.Sub(n.measured), excessHalfLife), 1)
}

// ListSlowNodes returns them in any order.
func (r *Ranking) ListSlowNodes(now time.Time) (slowNodes []SlowNode) {
	for name, node := range r.nodes {
		if node.excess == 0 {
			continue
		}
		excess := node.decayExcess(now)
		if node.missedCount >= idleRoundCount {
			excess *= idleExcessFactor
		}
		slowNodes = append(slowNodes, SlowNode{name, excess})
	}
	return slowNodes
}

// SortSlowestFirst breaks ties by name.
func SortSlowestFirst(slowNodes []SlowNode) {
	slices.SortFunc(slowNodes, func(a, b SlowNode) int { return cmp.Or(cmp.Compare(b.Excess, a.Excess), cmp.Compare(a.Name, b.Name)) })
}
