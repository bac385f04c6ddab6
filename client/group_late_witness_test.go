package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// Only C reads A's lost removal of D, and returns after the retransmission window. D posts in the round of A's second removal.
func TestLateWitnessShowsAPostThatOnlyItsDiscardedRemovalForbade(t *testing.T) {
	t.Parallel()
	const a, c, d = 0, 2, 3
	runOne, rollBack, abort := modelAction{kind: "run"}, modelAction{kind: "rollBackBriefly"}, modelAction{kind: "abortBriefly"}
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		runOne, rollBack, {"remove", a, d, 0}, abort, abort, {"toggleOffline", c, a, 0}, rollBack, runOne, runOne,
		{kind: "skip", parameter: 2}, abort, {"toggleOffline", a, c, 0}, runOne, {kind: "run", parameter: 3}, {"post", d, a, 0},
	}, true))
}
