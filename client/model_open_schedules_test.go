package client

import (
	"errors"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestLostPostOfALeavingAuthorIsShownOrMarked(t *testing.T) {
	skipIfShort(t, "runs a schedule 100 times")
	const a, b, c, d = 0, 1, 2, 3
	runSix := modelAction{kind: "run", parameter: 4}
	schedule := []modelAction{
		{kind: "skip", parameter: 1}, {kind: "settleAll"}, {"join", b, a, 1}, {"join", d, a, 1}, runSix, {"toggleAnnouncement", a, b, 0},
		{"post", a, b, 0}, {"post", d, a, 0}, {"post", c, a, 0}, {"leave", c, a, 0}, {"join", d, a, 1},
		{"leave", d, a, 0}, runSix, {"post", b, a, 0}, runSix,
		{"toggleOffline", a, b, 0}, {kind: "run"}, {kind: "rollBackServers"}, {kind: "settle"}, {kind: "run", parameter: 3}, {"leave", b, a, 0},
	}
	var checkErr error
	for attempt := 0; attempt < 100 && checkErr == nil; attempt++ { // The clients' random choices cause a fork in a third of the runs.
		checkErr = checkModelSchedule(schedule, false)
	}
	testutil.RequireNoError(t, checkErr)
}

func TestTextForARevokedLinkRaisesNoWarningOfARestore(t *testing.T) {
	const a, b = 0, 1
	w := newModelWorld(false)
	w.enableLiveReads()
	testutil.RequireNoError(t, checkModelWorld(w, []modelAction{
		{"addContact", a, b, 1}, {kind: "run", parameter: 3}, {"addContact", b, a, 1}, {"toggleOffline", b, a, 0}, {"addContact", a, b, 1},
		{"send", a, b, 0}, {"revokeLinks", b, a, 0}, {kind: "run", parameter: 4}, {"deleteChat", a, b, 0},
	}))
}

func TestTimersAgreeRightAfterAnUnblocking(t *testing.T) {
	t.Parallel()
	var checkErr error
	for _, hasLiveReads := range []bool{false, true} {
		_, err := modelCase{Mix: "members", Seed: 7001070, HasLiveReads: hasLiveReads}.computeDigest(t, false)
		checkErr = errors.Join(checkErr, err)
	}
	testutil.RequireNoError(t, checkErr)
}

func TestSleepOfOneRoundDoesNotDelayAnEarlierBlock(t *testing.T) {
	const a, d = 0, 3
	checkScheduleInBothReadModes(t, []modelAction{
		{"suspend", a, d, 0}, {kind: "run"}, {"toggleBlock", a, d, 0}, {"suspend", a, d, 6}, {"post", d, a, 0}, {kind: "run"},
	})
}

func TestRequestThatIsWrittenAfterAnAdditionStaysOpen(t *testing.T) {
	const a, b = 0, 1
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"leave", b, a, 0}, {kind: "run", parameter: 4}, {"join", b, a, 1}, {"oneShot", b, a, 0}, {"join", b, a, 0}, {kind: "run", parameter: 2},
		{"answerRequests", a, b, 1}, {"post", a, b, 3}, {kind: "absence"}, {"oneShot", a, b, 0}, {"remove", a, b, 0},
	}, false))
}

func TestPageOfALostRoundThatFollowsTheLaterIndexSkipsNoRecord(t *testing.T) {
	const a, b, c = 0, 1, 2
	for parameter := range 2 { // The order of a round's index and replies depends on its parity.
		testutil.RequireNoError(t, checkModelSchedule([]modelAction{
			{kind: "settle"}, {kind: "run", parameter: 1 + parameter}, {"post", b, a, 4}, {kind: "run"}, {"suspend", c, a, 10},
			{kind: "rollBackServers"}, {kind: "settleAll"},
		}, false))
	}
}
