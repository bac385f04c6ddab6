package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// expectGroupIssue takes the result of a check whose correct result is expected.
func expectGroupIssue[T comparable](t *testing.T, knownIssue string, actual, expected T) {
	t.Helper()
	var err error
	if actual != expected {
		err = fmt.Errorf("the result is %v, expected %v", actual, expected)
	}
	testutil.ExpectFailure(t, knownIssue, err)
}

func TestDepartureSurvivesALossAfterItsChatIsDeleted(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
	admin, leaver, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(leaver)
	testutil.PanicOnError(leaver.DeleteConversation(id))
	s.restoreServers(backupRound)
	s.runOnly(admin, leaver)
	expectGroupIssue(t, "a loss erases an unread departure whose author has deleted the chat", admin.describeRoster(id), "Admin*")
}

func TestRestoredAdminWelcomesForARequestAfterItsBackup(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, joiner := s.members[0], s.addMember("Joiner")
	backup := admin.takeBackup()
	s.requestToJoin(id, admin, joiner)
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runUntil(func() bool { return admin.getGroup(id).hasMember(joiner.profile.MemberKey) })
	admin.isOffline = true
	testutil.PanicOnError(s.restoreItems(backup).ConfirmRestore())
	s.runUntilIdle()
	expectGroupIssue(t, "a restored admin can omit the welcome for a request that followed its backup", joiner.findConversation(id).State, ConversationActive)
}

func TestSecondAdminsWelcomeLosesNoPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	second.sendText(id, "after the addition")
	s.joinGroup(id, second, s.addMember("Other"))
	s.requestToJoin(id, second, requester)
	expectGroupIssue(t, "asking a second admin can leave a marked gap", len(requester.listTexts(id)), 1)
}

func TestReadersAgreeOnAPostBeforeARepeatedRemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Reader")
	admin, removed, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	removed.sendText(id, "before the repetition")
	s.runOnly(removed)
	s.runOnly(admin)
	s.runOnly(reader)
	expectGroupIssue(t, "readers can disagree on a post that precedes the repetition of its author's removal", len(reader.listTexts(id)), len(admin.listTexts(id)))
}

func TestMemberWhoMissedAnExpiredChangeReadsTheRetainedPosts(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader", "Removed")
	admin, reader, removed := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	expected := []string{"day 11", "day 22", "day 33"}
	for _, text := range expected {
		s.skipDaysWithExpiry(11)
		admin.sendText(id, text)
		s.runOnly(admin)
	}
	removed.sendText(id, "after the removal")
	s.runOnly(removed)
	s.runOnly(admin, reader)
	testutil.ExpectFailure(t, "after a change that is over 30 days old, a member can lack recent posts and show a removed member's", reader.compareTexts(id, expected...))
}

func TestPostSurvivesARestrictionThatEndedWhileItsAuthorWasOffline(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster")
	admin, poster := s.members[0], s.members[1]
	for _, isEnabled := range []bool{true, false} {
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, isEnabled))
		s.runOnly(admin)
	}
	s.runRounds(400)
	post := poster.sendText(id, "after the restriction")
	s.runOnly(admin, poster)
	expectGroupIssue(t, "a post can fail for a restriction that ended while its author was offline", poster.getState(post), MessageDelivered)
}
