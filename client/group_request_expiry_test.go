package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestAdminWhoMayHaveMissedAnExpiredDeclineAdmitsNobody(t *testing.T) {
	t.Parallel()
	for _, approvesOffline := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "Decliner", "Absent")
		decliner, absent := s.members[0], s.members[1]
		s.addRequesters(s.createSharedLink(id, decliner, 0), "Requester")
		testutil.PanicOnError(decliner.DeclineRequest(s.getOnlyRequest(decliner).ID))
		s.runOnly(decliner)
		for range 2 {
			s.skipDaysWithExpiry(17)
			s.runOnly(decliner)
		}
		if approvesOffline {
			testutil.RequireValue(absent.AcceptRequest(s.getOnlyRequest(absent).ID, ""))
		}
		s.runOnly(decliner, absent)
		expectEqual(t, "the request count", absent.countRequests(), 0)
		expectEqual(t, "the member count", absent.findConversation(id).MemberCount, 2)
	}
}

func TestRequesterLearnsOfARefusalThatHasExpired(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Successor")
	admin, successor := s.members[0], s.members[1]
	requester := s.addRequesters(s.createSharedLink(id, admin, 0), "Requester")[0]
	testutil.PanicOnError(admin.SetGroupAdmin(id, successor.GetProfile().Member, true))
	s.runOnly(admin, successor)
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.runOnly(admin, successor)
	s.skipDaysWithExpiry(35)
	s.runOnly(s.members...)
	expectGroupIssue(t, "a request stays pending if it or its refusal expires unread",
		requester.findConversation(id).State != ConversationPending || successor.countRequests() == 1, true)
}

func TestRequestThatExpiresUnreadIsRenewedOrReturned(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin := s.members[0]
	link := s.createSharedLink(id, admin, 5)
	admin.isOffline = true
	requester := s.addRequesters(link, "Requester")[0]
	for range 2 {
		s.skipDaysWithExpiry(17)
		s.runOnly(requester)
	}
	s.runOnly(s.members...)
	expectGroupIssue(t, "a request stays pending if it or its refusal expires unread",
		requester.findConversation(id).State != ConversationPending, true)
}
