package dataflow

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An exchange between sites waits for the slowest of its streams, and so for a retransmission in nearly every
// stage. So a round uses the fewest sites that give each task its own worker. Every operator takes its sites
// in the order of their names, and those that share locations therefore choose the same. See journal/sites.md.

// sameSiteCandidateCount is the number of a task's candidates that precede those in the sites that the round does not use.
const sameSiteCandidateCount = 2

// placement assigns one round's tasks to the nodes of one operator.
type placement struct {
	topology *directory.Topology
	plan     *hushpb.RoundPlan
	// sites are in order of preference. turn counts the rounds that have had that order.
	sites []string
	turn  uint64
}

func newPlacement(topology *directory.Topology, plan *hushpb.RoundPlan) placement {
	p := placement{topology, plan, topology.ListSites(), plan.Round}
	if siteCount := uint64(len(p.sites)); plan.RotatesSites && siteCount > 1 {
		p.sites, p.turn = transport.RotateNodes(p.sites, int(plan.Round%siteCount)), plan.Round/siteCount
	}
	return p
}

func (p placement) getRank(nodeName string) int {
	return slices.Index(p.sites, p.topology.FindNode(nodeName).GetSite())
}

// sortBySite orders nodeNames by the preference of their sites, and keeps the order within a site.
func (p placement) sortBySite(nodeNames []string) []string {
	slices.SortStableFunc(nodeNames, func(a, b string) int { return cmp.Compare(p.getRank(a), p.getRank(b)) })
	return nodeNames
}

// splitWorkers returns the workers of the sites that the round uses, and those of each other site.
func (p placement) splitWorkers() (active []string, standbySites [][]string) {
	bySite := make([][]string, len(p.sites))
	for _, name := range p.topology.GetWorkers() {
		rank := p.getRank(name)
		bySite[rank] = append(bySite[rank], name)
	}
	activeSiteCount := 0
	for workerCount := 0; activeSiteCount < len(bySite) && workerCount < int(p.plan.PartitionCount); activeSiteCount++ {
		workerCount += len(bySite[activeSiteCount])
	}
	// In the topology's order, consecutive workers are in different sites, and so do not fail together.
	active = slices.DeleteFunc(slices.Clone(p.topology.GetWorkers()), func(name string) bool { return p.getRank(name) >= activeSiteCount })
	return active, slices.DeleteFunc(bySite[activeSiteCount:], func(workers []string) bool { return len(workers) == 0 })
}

// listWorkers returns the candidates for one partition of a mix stage. A worker's tasks fail over within
// its site, and a site's tasks all fail over to the next site.
func (p placement) listWorkers(partition uint32) []string {
	active, standbySites := p.splitWorkers()
	// Consecutive rounds take consecutive workers, which spreads the load when P is below the worker count.
	start := int((p.turn*uint64(p.plan.PartitionCount) + uint64(partition)) % (1 << 30))
	active = transport.RotateNodes(active, start)
	candidates := slices.Clone(active[:min(len(active), sameSiteCandidateCount)])
	for _, workers := range standbySites {
		candidates = append(candidates, workers[start%len(workers)])
	}
	candidates = append(candidates, active[min(len(active), sameSiteCandidateCount):]...)
	return candidates[:min(len(candidates), maxCandidateCount)]
}

// listLaneReplicas returns the candidates for peeling a lane. Each replica holds every lane, so a round
// that runs in one site peels them all there.
func (p placement) listLaneReplicas(shard, lane uint32) []string {
	replicas := transport.RotateNodes(p.topology.FindShard(shard).GetReplicas(), int(lane))
	if active, _ := p.splitWorkers(); slices.ContainsFunc(active, func(name string) bool { return p.getRank(name) > 0 }) {
		return replicas
	}
	return p.sortBySite(replicas)
}
