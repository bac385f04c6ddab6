package client

import (
	"slices"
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
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"sendFile", b, c, 6}, {kind: "run", parameter: 3}, {"copyProfile", b, c, 0}, {kind: "settleAll"}, {kind: "skip", parameter: 2},
		{"restoreFiles", b, c, 0},
	}, false))
}

// A's statement that it has left is on the fork channel of its first version, and follows the change that forbids C's post.
func TestRestoredProfileReadsTheChangesBeforeItsOwnDeparture(t *testing.T) {
	t.Parallel()
	const a, b, c, d = 0, 1, 2, 3
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"toggleAdmin", b, d, 0}, {kind: "skip", parameter: 2}, {kind: "settle"}, {"restoreBackup", c, d, 0}, {"toggleAnnouncement", b, d, 0},
		{"post", a, b, 4}, {"leave", a, c, 0}, {"post", c, a, 0}, {kind: "settleAll"}, {"restoreBackup", a, b, 0},
	}, false))
}

func TestHeldPostThatAnotherCopySentGetsItsTimer(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"setGroupTimer", b, a, 2}, {"post", b, a, 4}, {"copyProfile", b, a, 0}, {kind: "settleAll"}, {"restoreBackup", b, a, 0},
	}, false))
}

// The author has read its second removal, which follows its post. The witness then retransmits the first, which precedes it.
func TestRemovedMemberHoldsAPostThatAnEarlierLostRemovalForbids(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Author")
	first, second, author := s.members[0], s.members[1], s.members[2]
	backupRound := s.round
	testutil.PanicOnError(first.RemoveGroupMember(id, author.GetProfile().Member))
	s.runOnly(first)
	s.restoreServers(backupRound)
	sent := author.sendText(id, "after the first removal")
	s.runOnly(author)
	testutil.PanicOnError(second.RemoveGroupMember(id, author.GetProfile().Member))
	s.runOnly(second, author)
	s.runOnly(s.members...)
	s.expectTexts(first, id)
	expectEqual(t, "the post's state", author.getState(sent), MessageHeld)
}

func TestRestoredFilesThatDeleteAnUnsentRequestReadTheAnswerToTheLostOne(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	run := []modelAction{{kind: "run"}}
	for counts := range 9 { // The files read their log before the request, before the deletion, or after both.
		testutil.RequireNoError(t, checkModelWorld(newModelWorld(false), slices.Concat(
			[]modelAction{{"addContact", a, b, 5}, {kind: "run", parameter: 3}, {"restoreFiles", a, b, 0}}, slices.Repeat(run, counts/3),
			[]modelAction{{"addContact", a, b, 2}}, slices.Repeat(run, counts%3), []modelAction{{"deleteChat", a, b, 0}},
		)))
	}
}

func TestLostTextBeforeADeclinedRequestIsNotBothFailedAndShown(t *testing.T) {
	t.Parallel()
	const b, d = 1, 3
	testutil.RequireNoError(t, checkModelWorld(newModelWorld(false), []modelAction{
		{"addContact", b, d, 5}, {"send", b, d, 4}, {kind: "settleAll"}, {kind: "rollBackServers"}, {"answerRequests", d, b, 0},
		{"addContact", b, d, 3}, {kind: "skip", parameter: 2},
	}))
}

func TestPostThatRestoredFilesCompleteAgainKeepsItsTimer(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	settle := modelAction{kind: "settle"}
	var checkErr error
	for parameter := 0; parameter < 4 && checkErr == nil; parameter++ { // The copy must write its last fragment after reading the change.
		checkErr = checkModelSchedule([]modelAction{
			{"post", b, a, 4}, {kind: "run", parameter: parameter}, {"copyProfile", b, a, 0}, settle, {"setGroupTimer", a, b, 1}, settle,
			{"restoreFiles", b, a, 0},
		}, false)
	}
	testutil.RequireNoError(t, checkErr)
}

// The link admits the requester, and the admin removes it before writing that addition.
func TestCancelledAdmissionEndsItsRequest(t *testing.T) {
	t.Parallel()
	for roundCount := range 8 {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, requester := s.members[0], s.addMember("Requester")
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsShared: true, AdmissionLimit: 2}))
		s.runUntilIdle()
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.runRounds(roundCount)
		_ = admin.RemoveGroupMember(id, requester.GetProfile().Member) // It is refused until the admin has read the request.
		s.acceptRequests(admin)
		expectEqual(t, "the requester is a member", requester.findConversation(id).State == ConversationActive,
			len(testutil.RequireValue(admin.ListGroupMembers(id))) == 2)
	}
}
