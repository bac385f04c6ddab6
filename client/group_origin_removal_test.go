package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// The attempt's round never commits, and a reader is removed between the post and its origin.
func TestMemberWhoIsRemovedBeforeAnOriginHasTheSameOrder(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
	admin, author, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	post := author.sendText(id, "post")
	s.chooseFault = func(*member) fault { return faultAborted }
	s.runRound()
	s.chooseFault, author.isOffline = nil, true
	s.restoreServers(backupRound)
	s.sendDelivered(admin, id, "earlier")
	author.isOffline = false
	s.runUntil(func() bool { return author.getState(post) == MessageDelivered })
	author.isOffline = true
	testutil.PanicOnError(admin.RemoveGroupMember(id, reader.GetProfile().Member))
	s.runOnly(admin, reader)
	s.runOnly(s.members...)
	expectEqual(t, "the reader's post count", len(reader.listTexts(id)), 2)
	for _, m := range s.members {
		s.expectTexts(m, id, "post", "earlier")
	}
}
