package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestGroupKeepsAnAdminWhenBothLeaveAroundALoss(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	for _, run := range []modelAction{{kind: "run", parameter: 3}, {kind: "run", parameter: 4}, {kind: "settle"}} {
		schedule := []modelAction{{"leave", a, b, 0}, {"toggleOffline", b, a, 0}, run, {"leave", b, a, 0}, {kind: "rollBackServers"}}
		testutil.RequireNoError(t, checkModelSchedule(schedule, false))
		// B completes its departure before a witness returns.
		testutil.RequireNoError(t, checkModelSchedule(append(schedule,
			modelAction{"toggleOffline", a, b, 0}, modelAction{"toggleOffline", c, a, 0}, modelAction{"toggleOffline", d, a, 0},
			modelAction{"toggleOffline", b, a, 0}, modelAction{kind: "settle"},
		), false))
	}
}

func TestTwiceInterruptedTextHasOneTag(t *testing.T) {
	const a, b = 0, 1
	skipDay := modelAction{kind: "skip", parameter: 2}
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"send", a, b, 4}, {kind: "run", parameter: 3}, skipDay, {kind: "run", parameter: 2}, skipDay,
	}, false))
}
