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
		"short stalls":                                  {func(round int, name string) bool { return name == "b" && round%10 < 3 }, []string{"spare"}},
		"a recovered node replaces one that is slow now": {
			func(round int, name string) bool { return name == "b" && round < 50 || name == "c" && round > 50 }, []string{"spare", "b", "c"},
		},
		"two slow nodes alternate at most once a minute": {func(_ int, name string) bool { return name == "b" || name == "c" }, nil},
	} {
		idleNames := slices.Compact(runRanking(600, func(round int, name string) time.Duration {
			return map[bool]time.Duration{true: excess}[test.isSlow(round, name)]
		}))
		if test.expectedIdle != nil && !slices.Equal(idleNames, test.expectedIdle) || len(idleNames) > 7 {
			t.Errorf("%s: the idle nodes were %v, expected %v", name, idleNames, test.expectedIdle)
		}
	}
}
