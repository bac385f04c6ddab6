package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestGroupKeepsAnAdminWhenBothLeaveAroundALoss(t *testing.T) {
	const a, b = 0, 1
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"leave", a, b, 0}, {"toggleOffline", b, a, 0}, {kind: "run", parameter: 3}, {"leave", b, a, 0}, {kind: "rollBackServers"},
	}, false))
}

func TestTwiceInterruptedTextHasOneTag(t *testing.T) {
	const a, b = 0, 1
	skipDay := modelAction{kind: "skip", parameter: 2}
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"send", a, b, 4}, {kind: "run", parameter: 3}, skipDay, {kind: "run", parameter: 2}, skipDay,
	}, false))
}
