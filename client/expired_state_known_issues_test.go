package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestReturningMemberGetsTheNameThatAFormerAdminChose(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Renamer", "Reader")
	admin, renamer, reader := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(renamer.RenameGroup(id, "Renamed"))
	s.runOnly(admin, renamer)
	testutil.PanicOnError(renamer.LeaveGroup(id))
	s.skipPastRetention(admin, renamer)
	expectGroupIssue(t, "only the admin who renamed a group renews that name", reader.findConversation(id).DisplayName, "Renamed")
}
