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

func TestUnblockingBetweenTwoStepsOfTheClockHidesNoLaterPost(t *testing.T) {
	const a, b = 0, 1
	testutil.ExpectFailure(t, "an offline action under a wrong clock is dated just before the next run", checkModelSchedule([]modelAction{
		{"toggleOffline", a, b, 0}, {"stepClock", a, b, 3}, {"toggleBlock", a, b, 0}, {kind: "settle"}, {"toggleBlock", a, b, 0},
		{"stepClock", a, b, 4}, {"post", b, a, 4}, {kind: "run", parameter: 3}, {"crash", a, b, 0},
	}, false))
}

func TestMemberWhoReadsARenewalFirstTakesTheOriginalsTag(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	schedule := []modelAction{
		{"remove", b, d, 0}, {kind: "run", parameter: 4}, {"join", d, a, 1}, {"join", d, b, 1}, {"oneShot", a, b, 0}, {kind: "run", parameter: 2},
		{"leave", c, a, 0}, {"answerRequests", b, a, 1}, {"post", b, a, 0}, {"toggleOffline", d, a, 0}, {kind: "skip", parameter: 2},
		{"oneShot", b, a, 0}, {"join", d, b, 5}, {kind: "absence"},
	}
	for range 4 { // The clients' random choices fetch the renewal first in two of three runs.
		testutil.RequireNoError(t, checkModelSchedule(schedule, false))
	}
}
