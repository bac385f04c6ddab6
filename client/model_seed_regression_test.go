package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// A welcomes B to its own change, and then reads the retransmission that discards that.
func TestWelcomeToADiscardedVersionDoesNotForkTheGroup(t *testing.T) {
	t.Parallel()
	const a, b, c, d = 0, 1, 2, 3
	rollBack, settleAll := modelAction{kind: "rollBackServers"}, modelAction{kind: "settleAll"}
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		rollBack, settleAll, {"leave", d, a, 0}, {"post", b, a, 4}, {"toggleOffline", a, b, 0}, {"join", c, a, 3}, {kind: "settle"},
		{"join", b, a, 0}, rollBack, {"post", c, a, 3}, {"remove", a, c, 0},
	}, false))
}

// The status that closes the link is stored between the lookups of the two requests.
func TestClosedLinkReturnsNoRequestThatWasWritten(t *testing.T) {
	t.Parallel()
	for roundCount := range 6 {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, requester := s.members[0], s.addMember("Requester")
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsShared: true}))
		s.runUntilIdle()
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.runRounds(roundCount)
		testutil.PanicOnError(admin.RevokeLink(link.ID))
		s.runUntilIdle()
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.acceptRequests(admin)
		expectEqual(t, "the requester is a member", requester.findConversation(id).State == ConversationActive,
			len(testutil.RequireValue(admin.ListGroupMembers(id))) == 2)
	}
}

func TestRestoredFilesDoNotRepeatAFileWhoseUploadTheyHold(t *testing.T) {
	t.Parallel()
	const b, c = 1, 2
	testutil.ExpectFailure(t, "files that were copied during an upload send its message again after a day", checkModelSchedule([]modelAction{
		{"sendFile", b, c, 6}, {kind: "run", parameter: 3}, {"copyProfile", b, c, 0}, {kind: "settleAll"}, {kind: "skip", parameter: 2},
		{"restoreFiles", b, c, 0},
	}, false))
}
