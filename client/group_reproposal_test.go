package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// The addition is discarded before its admin has applied it, and so has sent no welcome.
func TestReproposedAdditionIsWelcomed(t *testing.T) {
	t.Parallel()
	const a, b, c = 0, 1, 2
	run := modelAction{kind: "run", parameter: 4}
	for range 4 { // Either admin can propose it first.
		testutil.RequireNoError(t, checkModelSchedule([]modelAction{
			{"leave", c, a, 0}, run, {"join", c, a, 1}, {kind: "copyServers"}, {"post", a, b, 3}, {kind: "settle"}, {"toggleOffline", a, b, 0},
			{"togglePin", b, a, 1}, run, {"answerRequests", a, b, 1}, {kind: "rollBackServers"},
		}, false))
	}
}

// In this schedule a reader gets a lost change last, although a change of the timer and a post that races with that both follow it.
func TestPostThatRacesWithATimerAfterALostChangeHasOneTimer(t *testing.T) {
	t.Parallel()
	modelCase{Mix: "modificationsLosses", Seed: 8085}.runInProcess(t)
}

// The author and one reader have the post before the retransmission of the lost change, and the admin after it.
func TestLostTimerAppliesToThePostsThatFollowedIt(t *testing.T) {
	t.Parallel()
	for _, hasLeft := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
		admin, author, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
		testutil.PanicOnError(admin.SetGroupTimer(id, time.Hour))
		s.runOnly(admin)
		s.restoreServers(backupRound)
		post := author.sendText(id, "post")
		if hasLeft {
			testutil.PanicOnError(author.LeaveGroup(id))
		}
		s.runOnly(author, reader)
		s.runOnly(s.members...)
		for _, m := range s.members {
			expectEqual(t, "the timer of "+m.env.Profile.Name, m.getMessage(post).TimerSeconds, 3600)
		}
	}
}
