package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestDeclineOfAnAbsentAdminEndsTheRequestOfAReturningOne(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Decliner", "Returning")
	decliner, returning := s.members[0], s.members[1]
	requester := s.addRequesters(s.createSharedLink(id, decliner, 0), "Requester")[0]
	testutil.PanicOnError(decliner.DeclineRequest(s.getOnlyRequest(decliner).ID))
	s.runOnly(decliner)
	s.runPastRetention(requester)
	s.runOnly(returning)
	expectEqual(t, "the request count", returning.countRequests(), 0)
}
