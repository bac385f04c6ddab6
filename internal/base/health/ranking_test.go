package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// runRanking simulates 500 ms rounds in which all nodes but the slowest work, and returns each round's idle node.
// Node "spare" is idle while no node is slow.
func runRanking(roundCount int, getDelay func(round int, name string) time.Duration) (idleNames []string) {
	var ranking Ranking
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for round := range roundCount {
		slowNodes := ranking.ListSlowNodes(now)
		SortSlowestFirst(slowNodes)
		idleName, delays := append(slowNodes, SlowNode{Name: "spare"})[0].Name, map[string]time.Duration{}
		for _, name := range []string{"a", "b", "c", "d", "e", "spare"} {
			if name != idleName {
				delays[name] = getDelay(round, name) + time.Duration(random.Int64N(int64(6*time.Millisecond)))
			}
		}
		ranking.AddRound(now, delays)
		now, idleNames = now.Add(500*time.Millisecond), append(idleNames, idleName)
	}
	return idleNames
}

func TestRanking(t *testing.T) {
	const excess = 40 * time.Millisecond
	for name, test := range map[string]struct {
		isSlow       func(round int, name string) bool
		expectedIdle []string
	}{
		"a slow node stays idle while no other is slow": {func(_ int, name string) bool { return name == "b" }, []string{"spare", "b"}},
		"a common slowdown":                             {func(round int, _ string) bool { return round%40 < 20 }, []string{"spare"}},
		"rare stalls":                                   {func(round int, name string) bool { return name == "b" && round%20 == 0 }, []string{"spare"}},
		"frequent stalls":                               {func(round int, name string) bool { return name == "b" && round%2 == 0 }, []string{"spare", "b"}},
		"a recovered node replaces one that is slow now": {
			func(round int, name string) bool { return name == "b" && round < 50 || name == "c" && round > 50 }, []string{"spare", "b", "c"},
		},
		"two slow nodes alternate at most once a minute": {func(_ int, name string) bool { return name == "b" || name == "c" }, nil},
	} {
		idleNames := runRanking(600, func(round int, name string) time.Duration {
			return map[bool]time.Duration{true: excess}[test.isSlow(round, name)]
		})
		if changeCount := len(slices.Compact(slices.Clone(idleNames[120:]))) - 1; changeCount > 4 {
			t.Errorf("%s: the idle node changed %d times in the last 4 minutes", name, changeCount)
		}
		if idleNames = slices.Compact(idleNames); test.expectedIdle != nil && !slices.Equal(idleNames, test.expectedIdle) {
			t.Errorf("%s: the idle nodes were %v, expected %v", name, idleNames, test.expectedIdle)
		}
	}
}

func TestStragglersAreIdleOnlyIfTheNextNodeIsMuchFaster(t *testing.T) {
	for _, test := range []struct {
		excesses             []time.Duration
		spareCount, expected int
	}{
		{nil, 2, 0},
		{[]time.Duration{60, 55, 50, 45, 40, 35, 30}, 0, 0},
		{[]time.Duration{60, 55, 50, 45, 40, 35, 30}, 2, 2},
		{[]time.Duration{150, 140, 50, 45}, 0, 2},
		{[]time.Duration{150, 140, 50, 45}, 1, 2},
		{[]time.Duration{30}, 0, 1},
	} {
		var slowNodes []SlowNode
		for _, excess := range test.excesses {
			slowNodes = append(slowNodes, SlowNode{Excess: excess})
		}
		if actual := CountStragglers(slowNodes, test.spareCount, 25); actual != test.expected {
			t.Errorf("%+v: the count is %d", test, actual)
		}
	}
}
