package group

import (
	"slices"
	"testing"
)

func TestAppendRoundKeepsTheLongestPauses(t *testing.T) {
	var ranges []RoundRange
	for _, round := range []uint64{1, 3, 4, 100, 102, 110, 500, 501, 507} {
		ranges = AppendRound(ranges, round, 3)
	}
	if expected := []RoundRange{{1, 4}, {100, 110}, {500, 507}}; !slices.Equal(ranges, expected) {
		t.Errorf("the ranges are %v, expected %v", ranges, expected)
	}
}
