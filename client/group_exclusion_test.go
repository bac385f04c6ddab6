package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/internal/testutil"
)

// formatExits returns the kinds of the events in m's history that end a membership of subject.
func (m *member) formatExits(groupID string, subject *member) string {
	var kinds []string
	for _, event := range testutil.RequireValue(m.ListHistoryEvents(groupID, Page{})) {
		if fingerprint := subject.GetProfile().Member; event.Kind == HistoryLeft && event.Actor.Member == fingerprint ||
			event.Kind == HistoryRemoved && event.Subject.Member == fingerprint {
			kinds = append(kinds, string(event.Kind))
		}
	}
	return strings.Join(kinds, " ")
}

// joinThroughLink returns the state of requester after only it and admin have been online.
func (s *simulation) joinThroughLink(link Link, requester, admin *member) ConversationState {
	testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	s.runOnly(requester, admin)
	return requester.findConversation(link.GroupID).State
}

func (s *simulation) expectManualApproval(link Link, requester, admin *member) {
	s.t.Helper()
	expectEqual(s.t, "the removed member's state", s.joinThroughLink(link, requester, admin), ConversationPending)
	expectEqual(s.t, "WasRemoved", s.getOnlyRequest(admin).WasRemoved, true)
}

func TestRemovalThatFollowsADepartureBindsEveryAdmin(t *testing.T) {
	t.Parallel()
	for name, isConfirmed := range map[string]bool{"after the confirming change": true, "before the confirming change": false} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "Remover", "Other", "Leaver")
			remover, other, leaver := s.members[0], s.members[1], s.members[2]
			link := s.createSharedLink(id, remover, 10)
			testutil.PanicOnError(leaver.LeaveGroup(id))
			if s.runOnly(leaver); isConfirmed {
				s.runOnly(other)
			}
			testutil.PanicOnError(remover.RemoveGroupMember(id, leaver.GetProfile().Member))
			s.runOnly(remover)
			s.expectManualApproval(link, leaver, other)

			testutil.RequireValue(other.AcceptRequest(s.getOnlyRequest(other).ID, ""))
			s.runOnly(s.members...)
			s.expectRoster(id, remover.describeRoster(id), other, leaver)
		})
	}
}

func TestLostRemovalOfAFormerMemberIsProposedAgain(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "Remover", "Other", "Leaver")
	remover, other, leaver := s.members[0], s.members[1], s.members[2]
	link := s.createSharedLink(id, remover, 10)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(leaver)
	backupRound := s.round
	s.runOnly(other)
	s.restoreServers(backupRound)
	testutil.PanicOnError(remover.RemoveGroupMember(id, leaver.GetProfile().Member))
	s.runOnly(remover)
	s.runOnly(remover, other)
	s.expectManualApproval(link, leaver, other)
}

func TestApprovalWithoutKnowledgeOfAStoredRemovalFails(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 3, "Remover", "Approver", "Confirmer", "Leaver")
	remover, approver, confirmer, leaver := s.members[0], s.members[1], s.members[2], s.members[3]
	link := s.createSharedLink(id, remover, 0)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(leaver, confirmer)
	s.joinThroughLink(link, leaver, approver)
	testutil.PanicOnError(remover.RemoveGroupMember(id, leaver.GetProfile().Member))
	s.runOnly(remover)
	testutil.RequireValue(approver.AcceptRequest(s.getOnlyRequest(approver).ID, ""))
	s.runOnly(approver, leaver)
	expectEqual(t, "the outcome", approver.describeOutcome(id, ChangeAdd), "failed removed")
	expectEqual(t, "the member count", approver.findConversation(id).MemberCount, 3)
}

func TestRestoredAdminKnowsTheRemovalsBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	admin, removed := s.addMember("Admin"), s.addMember("Removed")
	backup := admin.takeBackup()
	id := s.createGroup(admin, removed)
	link := s.createSharedLink(id, admin, 10)
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	for range 3 {
		s.skipDaysWithExpiry(11)
		s.runOnly(admin, removed)
		s.runRounds(10)
	}
	admin = s.replaceProfile(admin, backup)
	testutil.PanicOnError(admin.ConfirmRestore())
	s.runOnly(admin, removed)
	s.expectManualApproval(link, removed, admin)
}

func TestDepartureBehindABacklogIsNoRemoval(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "Confirmer", "Absent", "Leaver")
	confirmer, absent, leaver := s.members[0], s.members[1], s.members[2]
	link := s.createSharedLink(id, confirmer, 10)
	for index := range 2 * readpolicy.MaxBacklogCount {
		confirmer.sendText(id, fmt.Sprint(index))
	}
	s.runOnly(confirmer, leaver)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(confirmer, leaver)
	s.reconnectMember(absent)
	s.runUntil(func() bool {
		expectEqual(t, "a removal is shown", strings.Contains(absent.formatExits(id, leaver), "removed"), false)
		return s.isIdle()
	})
	s.runRounds(2)
	expectEqual(t, "the events", absent.formatExits(id, leaver), "left")
	expectEqual(t, "the state", s.joinThroughLink(link, leaver, absent), ConversationActive)
}

func TestExpiredDepartureIsNoRemoval(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "Confirmer", "Absent", "Leaver")
	confirmer, absent, leaver := s.members[0], s.members[1], s.members[2]
	link := s.createSharedLink(id, confirmer, 10)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(confirmer, leaver)
	for range 2 {
		s.skipDaysWithExpiry(17)
		s.runOnly(confirmer)
	}
	s.runOnly(confirmer, absent)
	expectEqual(t, "the events", absent.formatExits(id, leaver), "left")
	expectEqual(t, "the state", s.joinThroughLink(link, leaver, absent), ConversationActive)
}

func TestStoredDeclineEndsALaterApproval(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		requesterCount int
		isBackground   bool
	}{"one": {1, false}, "in the background": {1, true}, "more than one outbox batch": {70, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, id := newGroupWithAdmins(t, 2, "Decliner", "Approver")
			decliner, approver := s.members[0], s.members[1]
			s.addRequesters(s.createSharedLink(id, decliner, 0), slices.Repeat([]string{"Requester"}, testCase.requesterCount)...)
			for _, request := range testutil.RequireValue(decliner.ListRequests()) {
				testutil.PanicOnError(decliner.DeclineRequest(request.ID))
			}
			s.runOnly(decliner)
			for _, request := range testutil.RequireValue(approver.ListRequests()) {
				testutil.RequireValue(approver.AcceptRequest(request.ID, ""))
			}
			s.reconnectMember(approver)
			approver.env.Connection.IsBackground = testCase.isBackground
			s.runUntil(func() bool {
				return approver.describeOutcome(id, ChangeAdd) != "pending" && approver.GetStatus().OutboxSize == 0
			})
			expectEqual(t, "the member count", approver.findConversation(id).MemberCount, 2)
			expectEqual(t, "the outcome", approver.describeOutcome(id, ChangeAdd), "failed declined")
			s.reconnectMember(s.members[2])
			s.runRounds(20)
			expectEqual(t, "the requester's state", s.members[2].findConversation(id).State, ConversationPending)
		})
	}
}

func TestDeclineEndsTheEarlierRequestsThroughSharedLinks(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "Decliner", "Other")
	decliner, other := s.members[0], s.members[1]
	s.requestToJoin(id, decliner, s.addRequesters(s.createSharedLink(id, decliner, 0), "Requester")[0])
	testutil.PanicOnError(decliner.DeclineRequest(s.getOnlyRequest(decliner).ID))
	s.runUntilIdle()
	expectEqual(t, "the other admin's request count", other.countRequests(), 0)
}

func TestDeclineEndsARequestThatItsMemberHadMadeThroughAnOwnLink(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"online", "approves offline", "reads later"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "Decliner", "Owner")
			decliner, owner := s.members[0], s.members[1]
			code := testutil.RequireValue(owner.CreateLink(LinkOptions{GroupID: id})).Code
			requester := s.addRequesters(s.createSharedLink(id, decliner, 0), "Requester")[0]
			owner.isOffline = variant == "reads later"
			testutil.RequireValue(requester.JoinGroup(code, "", ""))
			s.runRounds(6)
			owner.isOffline = variant != "online"
			testutil.PanicOnError(decliner.DeclineRequest(s.getOnlyRequest(decliner).ID))
			if s.runUntilIdle(); variant == "approves offline" {
				testutil.RequireValue(owner.AcceptRequest(s.getOnlyRequest(owner).ID, ""))
			}
			s.runOnly(s.members...)
			expectEqual(t, "the request count", owner.countRequests(), 0)
			expectEqual(t, "the member count", owner.findConversation(id).MemberCount, 2)

			testutil.RequireValue(requester.JoinGroup(code, "", "")) // A request after the decline is a new one.
			s.runOnly(s.members...)
			expectEqual(t, "the request count after another request", owner.countRequests(), 1)
		})
	}
}
