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
	// assigned, spares and unavailable divide the workers of the sites that the round uses.
	assigned, spares, unavailable []string
	// standbySites holds, for each other site, the workers that would be assigned there.
	standbySites [][]string
}

func newPlacement(topology *directory.Topology, plan *hushpb.RoundPlan) placement {
	p := placement{topology: topology, plan: plan, sites: topology.ListSites(), turn: plan.Round}
	if siteCount := uint64(len(p.sites)); plan.RotatesSites && siteCount > 1 {
		p.sites, p.turn = transport.RotateNodes(p.sites, int(plan.Round%siteCount)), plan.Round/siteCount
	}
	if len(p.sites) > 1 && len(plan.UnavailableWorkers) > 0 {
		degraded := slices.DeleteFunc(slices.Clone(p.sites), func(site string) bool { return !p.isDegraded(site) })
		p.sites = append(removeNodes(p.sites, degraded), degraded...)
	}
	active, standbySites := p.splitWorkers()
	if len(active) > 0 {
		p.assigned, p.spares = p.assignWorkers(active)
		p.unavailable = removeNodes(active, slices.Concat(p.assigned, p.spares))
	}
	for _, workers := range standbySites {
		standbys, _ := p.assignWorkers(workers)
		p.standbySites = append(p.standbySites, standbys)
	}
	return p
}

// isDegraded reports whether at least half of a site's workers are unavailable. Rounds then prefer every other site.
func (p placement) isDegraded(site string) bool {
	workers := slices.DeleteFunc(slices.Clone(p.topology.GetWorkers()), func(name string) bool { return p.topology.FindNode(name).GetSite() != site })
	return len(workers) > 0 && 2*len(removeNodes(workers, p.plan.UnavailableWorkers)) <= len(workers)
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

// listWorkers returns the candidates for one partition of a mix stage. A worker's task fails over to a worker of
// its site that is idle in this round, if there is one. If the round uses one site, its tasks all fail over to the next.
func (p placement) listWorkers(partition uint32) []string {
	selectFirst := func(nodeNames []string) (selected []string) {
		for offset := range min(len(nodeNames), maxCandidateCount) {
			selected = append(selected, nodeNames[(int(partition)+offset)%len(nodeNames)])
		}
		return selected
	}
	assigned := selectFirst(p.assigned)
	if len(assigned) == 0 {
		return nil
	}
	// The plans that follow a failure name it, so two tasks meet on one spare only in the rounds that were open.
	local := slices.Concat(assigned[:1], selectFirst(p.spares), assigned[1:], selectFirst(p.unavailable))
	candidates := p.spreadOverSites(int(partition) % len(p.assigned))
	if candidates == nil {
		candidates = slices.Clone(local[:min(len(local), sameSiteCandidateCount)])
		for _, standbys := range p.standbySites {
			candidates = append(candidates, standbys[int(partition)%len(standbys)])
		}
	}
	candidates = append(candidates, removeNodes(local, candidates)...)
	return candidates[:min(len(candidates), maxCandidateCount)]
}

// spreadOverSites returns the first candidates for the task of p.assigned[index], or nil if the round uses one site.
// After the loss of a site, every open round repeats that site's tasks at once, and the other assigned workers wait for
// them. So consecutive tasks of a site, in consecutive rounds too, fail over to consecutive workers of the other sites.
func (p placement) spreadOverSites(index int) []string {
	rank := p.getRank(p.assigned[index])
	selectRemote := func(nodeNames []string) []string {
		return slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool { return p.getRank(name) == rank })
	}
	remote := selectRemote(p.assigned)
	if len(remote) == 0 {
		return nil
	}
	siteTaskCount, siteIndex := len(p.assigned)-len(remote), index-len(selectRemote(p.assigned[:index]))
	remote = slices.Concat(remote, selectRemote(p.spares), removeNodes(slices.Concat(p.standbySites...), p.plan.UnavailableWorkers))
	candidates := []string{p.assigned[index]}
	if siteSpares := removeNodes(p.spares, remote); len(siteSpares) > 0 {
		candidates = append(candidates, siteSpares[siteIndex%len(siteSpares)])
	}
	offset := (p.turn*uint64(siteTaskCount) + uint64(siteIndex)) % uint64(len(remote))
	return append(candidates, remote[offset])
}

// assignWorkers divides the available ones of workers into at most P that have a task in this round, and the spares.
func (p placement) assignWorkers(workers []string) (assigned, spares []string) {
	usable, partitionCount := removeNodes(workers, p.plan.UnavailableWorkers), int(p.plan.PartitionCount)
	if len(usable) == 0 {
		usable = slices.Clone(workers)
	}
	for _, name := range p.plan.SlowWorkers {
		if index := slices.Index(usable, name); index >= 0 && len(usable) > partitionCount {
			usable, spares = slices.Delete(usable, index, index+1), append(spares, name)
		}
	}
	if len(usable) < partitionCount {
		return transport.RotateNodes(usable, int(p.turn*uint64(partitionCount)%uint64(len(usable)))), nil
	}
	if len(usable) < 2*partitionCount {
		return substituteWorkers(workers[:partitionCount], usable[:partitionCount]), append(usable[partitionCount:], spares...)
	}
	// Consecutive rounds take consecutive sets of P workers, which spreads the load if there are several such sets.
	first := int(p.turn%uint64(len(usable)/partitionCount)) * partitionCount
	usable = transport.RotateNodes(usable, first)
	return usable[:partitionCount], append(usable[partitionCount:], spares...)
}

// substituteWorkers returns selected, with each of its workers that is in defaults at the same index as there. A change
// of the roster then moves no other task, which would need connections to other peers.
func substituteWorkers(defaults, selected []string) []string {
	assigned, substitutes := slices.Clone(defaults), removeNodes(selected, defaults)
	for index, name := range defaults {
		if !slices.Contains(selected, name) {
			assigned[index], substitutes = substitutes[0], substitutes[1:]
		}
	}
	return assigned
}

// listLaneReplicas returns the candidates for peeling a lane. Each replica holds every lane, so a round
// that runs in one site peels them all there.
func (p placement) listLaneReplicas(shard, lane uint32) []string {
	replicas := transport.RotateNodes(p.topology.FindShard(shard).GetReplicas(), int(lane))
	if slices.ContainsFunc(p.assigned, func(name string) bool { return p.getRank(name) > 0 }) {
		return replicas
	}
	return p.sortBySite(replicas)
}
