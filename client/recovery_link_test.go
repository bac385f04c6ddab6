package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestPausedLinkWelcomesAnAddedMemberAndHoldsOtherRequests(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, joiner, requester := s.members[0], s.addMember("Joiner"), s.addMember("Requester")
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
		backup := admin.takeBackup()
		testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
		s.runUntilIdle()
		s.acceptWithoutSnapshot(id, admin)
		restored := s.restoreItems(backup)
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.runUntilIdle()
		expectEqual(t, "state of the added member", joiner.findConversation(id).State, ConversationActive)
		expectEqual(t, "request count while the link is paused", restored.countRequests(), 0)

		if s.restartMember(restored); isRevoked {
			testutil.PanicOnError(restored.RevokeLink(link.ID))
		} else {
			testutil.PanicOnError(restored.ConfirmRestore())
		}
		s.runUntilIdle()
		expectEqual(t, "request count", restored.countRequests(), 1)
	}
}
