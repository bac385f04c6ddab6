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
	expectError(t, getError(admin.DeleteForEveryone(pins.Posts[0].Message.ID)), nil)
	s.runOnly(s.members...)
	for _, m := range []*member{founder, author} {
		expectEqual(t, "IsDeleted", m.getMessage(post).IsDeleted, true)
	}
	s.expectPins(id, "", s.members...)
}
