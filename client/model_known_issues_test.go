package client

import (
	"fmt"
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

func TestRestoreSendsALoggedDeparture(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, leaver := s.members[0], s.addMember("Leaver")
	items := leaver.takeBackup()
	s.joinGroup(id, admin, leaver)
	s.runUntilIdle()
	testutil.PanicOnError(leaver.LeaveGroup(id))
	for _, entry := range leaver.outbox.entries { // Only the log's entry is stored before the profile is lost.
		entry.Fragments[0].retryRound = s.round + 100
	}
	s.runRounds(10)
	leaver.isOffline = true
	restored := s.openFileCopy(items)
	s.runUntilIdle()
	var checkErr error
	if roster := admin.describeRoster(id); restored.findConversation(id).State == ConversationLeft && roster != "Admin*" {
		checkErr = fmt.Errorf("the member has left, but the roster is %q", roster)
	}
	testutil.ExpectFailure(t, "a member whose profile is lost while it leaves a group can stay listed", checkErr)
}
