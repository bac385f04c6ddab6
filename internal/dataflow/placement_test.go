package dataflow

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// buildEntryTopology returns an entry with 12 workers, which take the sites in turn.
func buildEntryTopology(t *testing.T, sites ...string) *directory.Topology {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	network := testutil.RequireValue(directory.NewNetwork(time.Now(), slices.Repeat([]ed25519.PublicKey{publicKey}, len(directory.Operators)), directory.NewDefaultParameters()))
	topology := provision.Shape{ExtraWorkerCount: 9}.BuildTopology(directory.Entry)
	for index, node := range topology.Nodes {
		node.Site = sites[index%len(sites)]
	}
	return testutil.RequireValue(network.ParseTopology(network.Sign(privateKey, topology)))
}

// listFirstChoices returns the sites of the nodes that run a stage's tasks, and those nodes, if isDown nodes are skipped.
func listFirstChoices(topology *directory.Topology, plan *hushpb.RoundPlan, stage hushpb.Stage, taskCount uint32, isDown func(*hushpb.Node) bool) (sites string, nodeNames []string) {
	var listed []string
	for _, task := range ListTasks(directory.Entry, stage, taskCount) {
		candidates := slices.DeleteFunc(task.listNodes(newPlacement(topology, plan), ""), func(name string) bool { return isDown != nil && isDown(topology.FindNode(name)) })
		listed, nodeNames = append(listed, topology.FindNode(candidates[0]).Site), append(nodeNames, candidates[0])
	}
	slices.Sort(listed)
	slices.Sort(nodeNames)
	return strings.Join(slices.Compact(listed), ""), slices.Compact(nodeNames)
}

func TestRoundUsesTheFewestSites(t *testing.T) {
	topology := buildEntryTopology(t, "c", "a", "b")
	for _, test := range []struct {
		partitionCount            uint32
		isDown                    func(*hushpb.Node) bool
		shuffleSites, laneSites   string
		expectedDistinctNodeCount int
	}{
		{4, nil, "a", "a", 4},
		{8, nil, "ab", "abc", 8},
		{12, nil, "abc", "abc", 12},
		{4, func(node *hushpb.Node) bool { return node.Name == "hop1-5" }, "a", "a", 3},
		{4, func(node *hushpb.Node) bool { return node.Site == "a" }, "b", "b", 4},
	} {
		for round := range uint64(6) {
			plan := &hushpb.RoundPlan{Round: round, PartitionCount: test.partitionCount, EntryShards: []uint32{1}}
			shuffleSites, nodeNames := listFirstChoices(topology, plan, Shuffle, test.partitionCount, test.isDown)
			laneSites, _ := listFirstChoices(topology, plan, Peel, LaneCount, test.isDown)
			if shuffleSites != test.shuffleSites || laneSites != test.laneSites || len(nodeNames) != test.expectedDistinctNodeCount {
				t.Errorf("%+v: round %d shuffles on %v in %q, and peels in %q", test, round, nodeNames, shuffleSites, laneSites)
			}
		}
	}
}

func TestRotationLeavesNoWorkerIdle(t *testing.T) {
	topology, taskCounts := buildEntryTopology(t, "a", "b", "c"), map[string]int{}
	for round := range uint64(12) {
		plan := &hushpb.RoundPlan{Round: round, PartitionCount: 2, EntryShards: []uint32{1}, RotatesSites: true}
		sites, nodeNames := listFirstChoices(topology, plan, Shuffle, plan.PartitionCount, nil)
		if laneSites, _ := listFirstChoices(topology, plan, Peel, LaneCount, nil); len(sites) != 1 || laneSites != sites {
			t.Errorf("round %d shuffles in %q and peels in %q, expected one site", round, sites, laneSites)
		}
		for _, name := range nodeNames {
			taskCounts[name]++
		}
	}
	for _, name := range topology.Workers {
		if taskCounts[name] != 2 {
			t.Errorf("%s ran %d tasks, expected 2", name, taskCounts[name])
		}
	}
}

func TestLaterCandidatesAreIdleInTheRound(t *testing.T) {
	topology, plan := buildEntryTopology(t, ""), &hushpb.RoundPlan{Round: 1, PartitionCount: 4, EntryShards: []uint32{1}}
	// Workers 4 to 7 have the round's tasks.
	expected := slices.Concat(topology.Workers[5:6], topology.Workers[9:12], topology.Workers[:1])
	if actual := (Task{directory.Entry, Shuffle, 1}).listNodes(newPlacement(topology, plan), ""); !slices.Equal(actual, expected) {
		t.Errorf("the candidates are %v, expected %v", actual, expected)
	}
}

func TestLostSiteSpreadsItsTasksOverAllOtherWorkers(t *testing.T) {
	const openRoundCount = 2 * directory.MaxUndecidedRounds
	topology := buildEntryTopology(t, "a", "b", "c")
	for partitionCount := uint32(5); partitionCount <= 12; partitionCount++ {
		for _, site := range topology.ListSites() {
			isLost := func(name string) bool { return topology.FindNode(name).Site == site }
			taskCounts, lostCount := map[string]int{}, 0
			for round := range uint64(openRoundCount) {
				placed := newPlacement(topology, &hushpb.RoundPlan{Round: round, PartitionCount: partitionCount})
				for partition := range partitionCount {
					if candidates := placed.listWorkers(partition); isLost(candidates[0]) {
						taskCounts[slices.DeleteFunc(candidates, isLost)[0]]++
						lostCount++
					}
				}
			}
			liveCount := len(slices.DeleteFunc(slices.Clone(topology.Workers), isLost))
			for name, count := range taskCounts {
				if maxCount := (lostCount + liveCount - 1) / liveCount; count > maxCount {
					t.Errorf("P = %d: %s takes %d of the %d tasks of site %s, expected at most %d", partitionCount, name, count, lostCount, site, maxCount)
				}
			}
		}
	}
}

func TestCandidatesAreDistinctAndStartWithASpareOfTheSite(t *testing.T) {
	topology := buildEntryTopology(t, "a", "b", "c")
	for partitionCount := uint32(1); partitionCount <= 14; partitionCount++ {
		placed := newPlacement(topology, &hushpb.RoundPlan{Round: 7, PartitionCount: partitionCount})
		for partition := range partitionCount {
			candidates := placed.listWorkers(partition)
			isSiteSpare := func(name string) bool {
				return slices.Contains(placed.spares, name) && placed.getRank(name) == placed.getRank(candidates[0])
			}
			distinct := slices.Compact(slices.Sorted(slices.Values(candidates)))
			if len(distinct) != maxCandidateCount || slices.ContainsFunc(placed.spares, isSiteSpare) != isSiteSpare(candidates[1]) {
				t.Errorf("P = %d: partition %d has the candidates %v, with the spares %v", partitionCount, partition, candidates, placed.spares)
			}
		}
	}
}

func TestTaskSurvivesItsWorkerWhileASiteIsLost(t *testing.T) {
	topology := buildEntryTopology(t, "a", "b", "c")
	for round := range uint64(12) {
		for _, site := range topology.ListSites() {
			placed := newPlacement(topology, &hushpb.RoundPlan{Round: round, PartitionCount: 8})
			for partition := range placed.plan.PartitionCount {
				candidates := placed.listWorkers(partition)
				if !slices.ContainsFunc(candidates[1:], func(name string) bool { return topology.FindNode(name).Site != site }) {
					t.Errorf("round %d: partition %d has the candidates %v, expected a later one outside site %s", round, partition, candidates, site)
				}
			}
		}
	}
}
