package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestNameFromABlockIsShownAfterTheUnblocking(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Reader", "Author")
		reader, author := s.members[0], s.members[1]
		getLastName := func() string {
			names := testutil.RequireValue(reader.ListNames(id))
			return names[len(names)-1].Text
		}
		reader.setMemberBlocked(author, true)
		reader.isOffline = isOffline
		s.runRounds(4)
		testutil.PanicOnError(author.SetDisplayName("Renamed"))
		s.exchangeTexts(id, "blocked ", 1, author)
		s.runRounds(4)
		expectEqual(t, "name during the block", getLastName(), "Author")
		reader.setMemberBlocked(author, false)
		reader.isOffline = false
		s.expectTexts(reader, id, s.exchangeTexts(id, "after ", 1, author)...)
		expectEqual(t, "SenderName", testutil.RequireValue(reader.ListMessages(id, Page{}))[0].SenderName, "Renamed")
	}
}
