package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestDepartureThatNoMemberReadsInTimeTakesEffect(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
	admin, leaver := s.members[0], s.members[1]
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.skipPastRetention(leaver)
	expectGroupIssue(t, "a departure expires if no remaining member is online for 30 days", admin.findConversation(id).MemberCount, 1)
}

func TestReturningMemberGetsTheNameThatAFormerAdminChose(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Renamer", "Reader")
	admin, renamer, reader := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(renamer.RenameGroup(id, "Renamed"))
	s.runOnly(admin, renamer)
	testutil.PanicOnError(renamer.LeaveGroup(id))
	s.skipPastRetention(admin, renamer)
	expectGroupIssue(t, "only the admin who renamed a group renews that name", reader.findConversation(id).DisplayName, "Renamed")
}

func TestRequesterGetsAnExpiredWelcomeOfAnAdminWhoHasLeft(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Other")
	admin, other, requester := s.members[0], s.members[1], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(admin)
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.skipPastRetention(admin, other)
	expectGroupIssue(t, "only the admin who accepted a request repeats an expired welcome",
		requester.findConversation(id).State, ConversationActive)
}

func TestRequesterWhoseRefusalExpiredIsReturned(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Other")
	admin, other, requester := s.members[0], s.members[1], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.skipPastRetention(admin, other)
	expectGroupIssue(t, "a refusal is written once", requester.findConversation(id).State, ConversationReturned)
}

func TestRequestThatExpiredUnreadIsListedOrReturned(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, requester := s.members[0], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.skipPastRetention(requester)
	expectGroupIssue(t, "a request is written once",
		len(testutil.RequireValue(admin.ListRequests())) == 1 || requester.findConversation(id).State == ConversationReturned, true)
}
