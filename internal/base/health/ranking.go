package health

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// minSlowExcess exceeds the error of two nodes' agreed clocks, and the cost of moving a task to new connections.
	minSlowExcess = 15 * time.Millisecond
	// rankedRoundCount is about the number of rounds that make up a node's excess.
	rankedRoundCount = 16
	// An idle node cannot be measured. Its last excess counts idleExcessFactor times, so that two equally slow nodes do
	// not alternate, and halves in each excessHalfLife, so that it eventually replaces a node that is slow now.
	idleExcessFactor = 2
	excessHalfLife   = time.Minute
)

// Ranking orders nodes that have equal work by how much later than the median node they finish it. A common
// slowdown therefore changes nothing. The zero value is ready to use. It is not safe for concurrent use.
type Ranking struct{ nodes map[string]*rankedNode }

type rankedNode struct {
	// excess is a mean, as of measured, because a node that stalls in some rounds delays each of them.
	excess   Estimator[time.Duration]
	measured time.Time
	// isIdle means that the last round had no delay for the node.
	isIdle bool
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
	for name, node := range r.nodes {
		_, hasWorked := delays[name]
		if node.isIdle && hasWorked {
			node.excess.Value = node.decayExcess(now)
		}
		node.isIdle = !hasWorked
	}
	median := slices.Sorted(maps.Values(delays))[(len(delays)-1)/2]
	for name, delay := range delays {
		node := cmp.Or(r.nodes[name], new(rankedNode))
		node.excess.AddSample(min(max(delay-median, -MaxLag), MaxLag), Mean(rankedRoundCount))
		r.nodes[name], node.measured = node, now
	}
}

func (n *rankedNode) decayExcess(now time.Time) time.Duration {
	return Decay(n.excess.Value, now.Sub(n.measured), excessHalfLife)
}

// ListSlowNodes returns them in any order.
func (r *Ranking) ListSlowNodes(now time.Time) (slowNodes []SlowNode) {
	for name, node := range r.nodes {
		excess := node.decayExcess(now)
		if node.isIdle {
			excess *= idleExcessFactor
		}
		if node.excess.Value >= minSlowExcess {
			slowNodes = append(slowNodes, SlowNode{name, excess})
		}
	}
	return slowNodes
}

// CountStragglers returns how many of slowNodes, which are sorted, should be idle. The first spareCount are idle at no
// cost, and each further one costs nodeCost. The work then waits for the next slowest node, so only the gap to that is gained.
func CountStragglers(slowNodes []SlowNode, spareCount int, nodeCost time.Duration) (bestCount int) {
	computeDelay := func(idleCount int) (delay time.Duration) {
		if idleCount < len(slowNodes) {
			delay = slowNodes[idleCount].Excess
		}
		return delay + time.Duration(max(idleCount-spareCount, 0))*nodeCost
	}
	for count := range len(slowNodes) + 1 {
		if computeDelay(count) < computeDelay(bestCount) {
			bestCount = count
		}
	}
	return bestCount
}

// SortSlowestFirst breaks ties by name.
func SortSlowestFirst(slowNodes []SlowNode) {
	slices.SortFunc(slowNodes, func(a, b SlowNode) int { return cmp.Or(cmp.Compare(b.Excess, a.Excess), cmp.Compare(a.Name, b.Name)) })
}
