package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestNewMemberGetsExactlyThePostsAfterItsAcceptance(t *testing.T) {
	for delay := range 12 {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, first, second := s.members[0], s.addMember("First"), s.addMember("Second")
		s.requestToJoin(id, admin, first)
		s.requestToJoin(id, admin, second)
		requests := testutil.RequireValue(admin.ListRequests())
		testutil.RequireValue(admin.AcceptRequest(requests[0].ID, ""))
		admin.sendText(id, "between")
		s.runRounds(delay)
		testutil.RequireValue(admin.AcceptRequest(requests[1].ID, ""))
		admin.sendText(id, "after both")
		s.restartMember(admin)
		s.runUntilIdle()
		s.expectTexts(first, id, "between", "after both")
		s.expectTexts(second, id, "after both")
	}
}
