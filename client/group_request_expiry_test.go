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
