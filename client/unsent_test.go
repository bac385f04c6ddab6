package client

import (
	"context"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// runUntilReportedSent stops m in the first round in which its status shows no unsent work, as a member who closes the app would.
func (s *simulation) runUntilReportedSent(m *member) {
	s.t.Helper()
	s.runUntil(func() bool { return m.GetStatus().UnsentTextCount+m.GetStatus().UnsentControlCount == 0 })
	m.isOffline = true
	s.runRounds(4)
	s.runUntilIdle()
}

func TestStatusShowsUnsentWorkUntilANewMemberHasEverything(t *testing.T) {
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	for _, admissionLimit := range []int{0, 10} {
		s := newSimulation(t)
		admin, newcomer := s.addMember("Admin"), s.addMember("Newcomer")
		id := s.createGroup(admin, s.addMember("Member"))
		testutil.PanicOnError(admin.SetGroupDescription(id, "Rules"))
		link := s.createSharedLink(id, admin, admissionLimit)
		testutil.RequireValue(newcomer.JoinGroup(link.Code, "", ""))
		s.runUntil(func() bool { return admin.requests.Count == 1 })
		if admissionLimit == 0 {
			testutil.RequireValue(admin.AcceptRequest(testutil.RequireValue(admin.ListRequests())[0].ID, ""))
		}
		expectEqual(t, "FlushContactRepairs waits", admin.FlushContactRepairs(endedContext) != nil, true)
		s.runUntilReportedSent(admin)
		expectEqual(t, "the group's name", newcomer.findConversation(id).DisplayName, "Tenants")
		expectEqual(t, "description", testutil.RequireValue(newcomer.GetGroupPins(id)).Description.Message.Text, "Rules")
	}
}

func TestStatusShowsAnUnsentWithdrawal(t *testing.T) {
	s := newSimulation(t)
	admin := s.addMember("Admin")
	id := s.createGroup(admin)
	requester := s.addRequesters(s.createSharedLink(id, admin, 0), "Requester")[0]
	testutil.PanicOnError(requester.WithdrawGroupRequest(id))
	s.runUntilReportedSent(requester)
	expectEqual(t, "request count", len(testutil.RequireValue(admin.ListRequests())), 0)
}

func TestDepartureFollowsAQueuedVote(t *testing.T) {
	for _, isAdmin := range []bool{false, true} {
		s, alice, bob, _ := newContactPair(t)
		id := s.createGroup(alice, bob)
		testutil.PanicOnError(alice.SetGroupAdmin(id, bob.GetProfile().Member, isAdmin))
		poll := testutil.RequireValue(alice.CreatePoll(id, "Strike?", []string{"Yes", "No"}))
		s.runUntilIdle()
		testutil.RequireValue(bob.Vote(poll.ID, 1))
		testutil.PanicOnError(bob.LeaveGroup(id))
		s.runUntilIdle()
		expectEqual(t, "vote count", alice.getMessage(poll).Poll.Options[0].VoteCount, 1)
		expectEqual(t, "member count", alice.countGroupMembers(id), 1)
	}
}

func TestDepartureFollowsAVoteThatTheServersLost(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	carol := s.addMember("Carol")
	id := s.createGroup(alice, bob, carol)
	poll := testutil.RequireValue(alice.CreatePoll(id, "Strike?", []string{"Yes", "No"}))
	s.runUntilIdle()
	backupRound := s.round
	carol.isOffline = true
	testutil.RequireValue(bob.Vote(poll.ID, 1))
	s.runRounds(1)
	bob.isOffline = true
	s.runRounds(4)
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.rollBackServers(backupRound)
	s.skipTime(time.Minute)
	bob.isOffline, carol.isOffline = false, false
	s.runRounds(40)
	s.runUntilIdle()
	expectEqual(t, "Carol's vote count", carol.getMessage(poll).Poll.Options[0].VoteCount, alice.getMessage(poll).Poll.Options[0].VoteCount)
}
