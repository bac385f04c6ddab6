package dataflow

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxTasksPerWorker bounds the tasks of a stage on one worker. A hop has P² streams, so the entry's partition_count
// could otherwise exhaust the memory of another operator's workers.
const maxTasksPerWorker = 8

// ApplyRosters adds each hop's roster to plan, and lowers its partition count until every task has its own
// available worker. A worker with two tasks would double its hop's time, and one partition fewer costs far less.
// A roster can name only its own hop's workers. getTopology may return nil.
func ApplyRosters(plan *hushpb.RoundPlan, getTopology func(directory.Operator) *directory.Topology, getRoster func(directory.Operator) *hushpb.Roster) {
	configuredCount := plan.PartitionCount
	var stragglers []string
	var topologies []*directory.Topology
	for _, hop := range directory.Hops {
		topology, roster := getTopology(hop), getRoster(hop)
		if topology == nil {
			continue
		}
		slow := filterWorkers(topology, roster.GetSlowWorkers())
		plan.UnavailableWorkers = append(plan.UnavailableWorkers, filterWorkers(topology, roster.GetUnavailableWorkers())...)
		plan.SlowWorkers = append(plan.SlowWorkers, slow...)
		stragglers = append(stragglers, slow[:min(int(roster.GetStragglerCount()), len(slow))]...)
		if len(topology.Workers) > 0 {
			plan.PartitionCount = min(plan.PartitionCount, uint32(maxTasksPerWorker*len(topology.Workers)))
		}
		// An operator who has fewer workers than partitions has chosen to give them several tasks.
		if len(topology.Workers) >= int(configuredCount) {
			topologies = append(topologies, topology)
		}
	}
	// A lower count may need fewer sites, and so fewer workers.
	for previousCount := uint32(0); plan.PartitionCount != previousCount; {
		previousCount = plan.PartitionCount
		for _, topology := range topologies {
			active, _ := newPlacement(topology, plan).splitWorkers()
			if usable := removeNodes(active, plan.UnavailableWorkers); len(usable) > 0 {
				plan.PartitionCount = min(plan.PartitionCount, uint32(len(usable)))
			}
		}
	}
	for canOmitStraggler(plan, topologies, stragglers) {
		plan.PartitionCount--
	}
	// Every fetch carries the plan, so it names only the slow workers that it makes idle.
	var idleNames []string
	for _, topology := range topologies {
		placed := newPlacement(topology, plan)
		idleNames = append(idleNames, removeNodes(topology.Workers, append(slices.Concat(placed.standbySites...), placed.assigned...))...)
	}
	plan.SlowWorkers = slices.DeleteFunc(plan.SlowWorkers, func(name string) bool { return !slices.Contains(idleNames, name) })
}

// canOmitStraggler reports whether a straggler has a task in plan, and one partition fewer would use the same sites.
// The loss of a site's workers would cost more than a straggler does.
func canOmitStraggler(plan *hushpb.RoundPlan, topologies []*directory.Topology, stragglers []string) (hasStraggler bool) {
	smaller := proto.CloneOf(plan)
	smaller.PartitionCount--
	for _, topology := range topologies {
		active, _ := newPlacement(topology, plan).splitWorkers()
		if smaller.PartitionCount == 0 {
			return false
		}
		if remaining, _ := newPlacement(topology, smaller).splitWorkers(); len(remaining) < len(active) {
			return false
		}
		usableCount := len(removeNodes(removeNodes(active, plan.UnavailableWorkers), stragglers))
		hasStraggler = hasStraggler || 0 < usableCount && usableCount < int(plan.PartitionCount)
	}
	return hasStraggler
}

// filterWorkers returns the distinct nodeNames that are workers of topology, in their order.
func filterWorkers(topology *directory.Topology, nodeNames []string) (workers []string) {
	for _, name := range nodeNames {
		if slices.Contains(topology.Workers, name) && !slices.Contains(workers, name) {
			workers = append(workers, name)
		}
	}
	return workers
}

// removeNodes returns a copy of nodeNames without removedNames.
func removeNodes(nodeNames, removedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool { return slices.Contains(removedNames, name) })
}
