package client

import (
	"fmt"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestGroupKeepsAnAdminWhenBothLeaveAroundALoss(t *testing.T) {
	const a, b = 0, 1
	testutil.ExpectFailure(t, "after a loss, a group can list a departed member as its only admin", checkModelSchedule([]modelAction{
		{"leave", a, b, 0}, {"toggleOffline", b, a, 0}, {kind: "run", parameter: 3}, {"leave", b, a, 0}, {kind: "rollBackServers"},
	}, false))
}

func TestTwiceInterruptedTextHasOneTag(t *testing.T) {
	const a, b = 0, 1
	skipDay := modelAction{kind: "skip", parameter: 2}
	testutil.ExpectFailure(t, "a long text that takes days to send can have a later time and another tag for its author", checkModelSchedule([]modelAction{
		{"send", a, b, 4}, {kind: "run", parameter: 3}, skipDay, {kind: "run", parameter: 2}, skipDay,
	}, false))
}

func TestRestoreSendsALoggedDepartureDespiteAQueuedPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, restored := s.members[0], s.restoreAfterLoggedDeparture(id)
	for range 200 {
		_, _ = restored.Send(id, strings.Repeat("post ", 1000)) // It fails until the group is restored, and once it has closed.
		s.runRounds(1)
	}
	s.runUntilIdle()
	var checkErr error
	if roster := admin.describeRoster(id); restored.findConversation(id).State == ConversationLeft && roster != "Admin*" {
		checkErr = fmt.Errorf("the member has left, but the roster is %q", roster)
	}
	testutil.ExpectFailure(t, "a restored profile that posts before it finds its unsent departure stays listed", checkErr)
}
