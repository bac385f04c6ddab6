package client

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// A flood precedes the post, so the addition overtakes it, and the admin first reads the new member's copy.
func TestEarlierMemberOfAFloodedGroupShowsTheOriginalPost(t *testing.T) {
	for offset := range 8 {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
		admin, author := s.members[0], s.members[1]
		s.requestToJoin(id, admin, s.addMember("Joiner"))
		s.startGarbageFlood(200, s.buildPostGarbage(author.findPostReader(id)))
		s.runRound()
		s.listForeignWrites = nil
		var post Message
		s.runWithOffset(offset, func() {
			testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		}, func() { post = author.sendText(id, "post") })
		s.expectTexts(admin, id, post.Text)
		shown, sent := testutil.RequireValue(admin.GetMessage(post.ID)), testutil.RequireValue(author.GetMessage(post.ID))
		expectEqual(t, "round", shown.Round, sent.Round)
		expectEqual(t, "the tags are equal", bytes.Equal(shown.Tag, sent.Tag), true)
	}
}

func TestModelOfAFloodShowsOneTag(t *testing.T) {
	t.Parallel()
	runModelSeed(t, "groupFloods", 407)
}
