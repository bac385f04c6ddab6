package dataflow

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// buildPlan applies roster to a network whose only hop is topology.
func buildPlan(topology *directory.Topology, round uint64, partitionCount uint32, roster *hushpb.Roster) *hushpb.RoundPlan {
	plan := &hushpb.RoundPlan{Round: round, PartitionCount: partitionCount, EntryShards: []uint32{1}}
	ApplyRosters(plan, func(hop directory.Operator) *directory.Topology {
		return map[directory.Operator]*directory.Topology{directory.Entry: topology}[hop]
	}, func(directory.Operator) *hushpb.Roster { return roster })
	return plan
}

func TestEveryTaskHasItsOwnAvailableWorker(t *testing.T) {
	topologies := []*directory.Topology{buildEntryTopology(t, ""), buildEntryTopology(t, "a", "b", "c")}
	rapid.Check(t, func(t *rapid.T) {
		topology := rapid.SampledFrom(topologies).Draw(t, "topology")
		drawWorkers := rapid.SliceOfN(rapid.SampledFrom(topology.Workers), 0, 6)
		roster := &hushpb.Roster{UnavailableWorkers: drawWorkers.Draw(t, "unavailable"), SlowWorkers: drawWorkers.Draw(t, "slow")}
		plan := buildPlan(topology, rapid.Uint64Range(0, 100).Draw(t, "round"), rapid.Uint32Range(1, 12).Draw(t, "P"), roster)
		_, nodeNames := listFirstChoices(topology, plan, Shuffle, plan.PartitionCount, nil)
		if len(removeNodes(nodeNames, roster.UnavailableWorkers)) != int(plan.PartitionCount) {
			t.Fatalf("%d tasks run on %v", plan.PartitionCount, nodeNames)
		}
	})
}

func TestRosterChoosesTheIdleWorkers(t *testing.T) {
	topology := buildEntryTopology(t, "")
	workers := topology.Workers
	for name, test := range map[string]struct {
		partitionCount uint32
		roster         *hushpb.Roster
		expectedIdle   []string
	}{
		"no roster":                  {10, nil, workers[10:]},
		"spares replace two workers": {10, &hushpb.Roster{UnavailableWorkers: workers[3:4], SlowWorkers: workers[4:7]}, workers[3:5]},
		"a failure without a spare":  {12, &hushpb.Roster{UnavailableWorkers: workers[3:4]}, workers[3:4]},
		"slowness without a spare":   {12, &hushpb.Roster{SlowWorkers: workers[4:7]}, nil},
		"a straggler":                {12, &hushpb.Roster{SlowWorkers: workers[4:7], StragglerCount: 1}, workers[4:5]},
		"another hop's workers":      {12, &hushpb.Roster{UnavailableWorkers: []string{"hop2-1"}, SlowWorkers: []string{"hop2-2"}, StragglerCount: 9}, nil},
	} {
		for round := range uint64(3) {
			plan := buildPlan(topology, round, test.partitionCount, test.roster)
			_, nodeNames := listFirstChoices(topology, plan, Shuffle, plan.PartitionCount, nil)
			if idle := removeNodes(workers, nodeNames); !slices.Equal(idle, test.expectedIdle) || len(nodeNames) != int(plan.PartitionCount) {
				t.Errorf("%s: round %d has %d partitions and leaves %v idle, expected %v", name, round, plan.PartitionCount, idle, test.expectedIdle)
			}
			if slices.Contains(plan.UnavailableWorkers, "hop2-1") || slices.Contains(plan.SlowWorkers, "hop2-2") {
				t.Errorf("%s: the plan is %v, expected only this hop's workers", name, plan)
			}
		}
	}
}

func TestStragglersCostNoSite(t *testing.T) {
	topology := buildEntryTopology(t, "a", "b", "c")
	for stragglerCount, expected := range map[uint32]uint32{2: 10, 3: 9, 5: 9} {
		roster := &hushpb.Roster{SlowWorkers: topology.Workers[:5], StragglerCount: stragglerCount}
		if actual := buildPlan(topology, 1, 10, roster).PartitionCount; actual != expected {
			t.Errorf("%d stragglers leave %d partitions, expected %d", stragglerCount, actual, expected)
		}
	}
}

func TestTasksOfOpenRoundsFailOverToSpares(t *testing.T) {
	topology := buildEntryTopology(t, "")
	plan := buildPlan(topology, 1, 9, nil)
	_, nodeNames := listFirstChoices(topology, plan, Shuffle, 9, func(node *hushpb.Node) bool { return slices.Contains(topology.Workers[2:5], node.Name) })
	if len(nodeNames) != 9 {
		t.Errorf("after three failures, 9 tasks run on %v", nodeNames)
	}
}

func TestRoundLeavesADegradedSite(t *testing.T) {
	topology := buildEntryTopology(t, "a", "b", "c")
	for _, test := range []struct {
		unavailable   []string
		expectedSite  string
		expectedCount uint32
	}{{[]string{"hop1-1"}, "a", 3}, {[]string{"hop1-1", "hop1-4"}, "b", 4}} {
		plan := buildPlan(topology, 1, 4, &hushpb.Roster{UnavailableWorkers: test.unavailable})
		if sites, _ := listFirstChoices(topology, plan, Shuffle, plan.PartitionCount, nil); sites != test.expectedSite || plan.PartitionCount != test.expectedCount {
			t.Errorf("%+v: the round has %d partitions in %q", test, plan.PartitionCount, sites)
		}
	}
}

func TestSpareTakesOnlyTheReplacedTask(t *testing.T) {
	topology := buildEntryTopology(t, "")
	workers := topology.Workers
	plan := buildPlan(topology, 1, 10, &hushpb.Roster{UnavailableWorkers: workers[2:3], SlowWorkers: workers[5:6]})
	expected := slices.Concat(workers[:2], workers[10:11], workers[3:5], workers[11:], workers[6:10])
	if actual := newPlacement(topology, plan).assigned; !slices.Equal(actual, expected) {
		t.Errorf("the tasks run on %v, expected %v", actual, expected)
	}
}
