package presence

import (
	"math"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/testutil"
)

func TestEachAttackSucceedsAndNoControlDoes(t *testing.T) {
	options := Options{MemberCount: 2400, TargetCount: 24, DayCount: 200, Seed: 1}
	testutil.RequireNoError(t, options.Validate())
	results := testutil.RequireValue(Run(t.Context(), options))
	testutil.RequireNoError(t, WriteText(t.Output(), options, results))
	for _, violation := range ListViolations(results) {
		t.Error(violation)
	}
	for _, result := range results {
		if result.HasSucceeded() == result.IsControl {
			t.Errorf("unexpected result %+v", result)
		}
	}
}

func TestDayHasTheMeanMembersOpens(t *testing.T) {
	const memberCount = 5000
	members := newPopulation(Options{MemberCount: memberCount, Seed: 1})
	members.drawDay()
	today := members.drawDay()
	if actual := float64(len(today.sorted)) / memberCount; math.Abs(actual-workload.OpensPerDay) > 1.5 {
		t.Errorf("a member opens %.1f times a day, expected about %d", actual, workload.OpensPerDay)
	}
	const start, end = 1000.25, 1120.5
	var visitedCount int
	today.visitOpens(start, end, func(open) { visitedCount++ })
	expected := slices.DeleteFunc(slices.Concat(today.byMember...), func(drawn open) bool { return drawn.start < start || drawn.start >= end })
	if visitedCount != len(expected) || visitedCount == 0 {
		t.Errorf("visited %d opens, expected %d", visitedCount, len(expected))
	}
}
