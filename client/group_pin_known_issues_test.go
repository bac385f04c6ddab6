package client

import "testing"

func TestAdminWhoHasOnlyAPinnedCopyCanDeleteItsPost(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Founder", "Author")
	founder, author := s.members[0], s.members[1]
	post := s.pinNewPost(id, founder, author, "pinned")
	admin := s.addAdmin(id, founder, "Later")
	s.runOnly(s.members...)
	pins, err := admin.GetGroupPins(id)
	expectError(t, err, nil)
	copyID := pins.Posts[0].Message.ID
	isDeleted := getError(admin.DeleteForEveryone(copyID)) == nil || getError(admin.DeleteForEveryone(post.ID)) == nil
	expectGroupIssue(t, "an admin who joined after a pinned post cannot delete it", isDeleted, true)
}
