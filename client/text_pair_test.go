package client

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// newLargeGroup returns a group whose author has joined through a link, and announces itself only when it posts.
func newLargeGroup(t tester) (s *simulation, admin, author *member, groupID string) {
	s = newSimulation(t)
	admin, author = s.addMember("Admin"), s.addMember("Author")
	groupID = testutil.RequireValue(introduceGroup("Large", admin.Client, s.addOfflineClients(groupannounce.MaxNamedGroupSize)))
	s.joinGroup(groupID, admin, author)
	s.useDefaultSchedule()
	s.runRounds(4)
	clear(author.operationCount)
	return s, admin, author, groupID
}

func (m *member) findLastMessage(conversationID string) Message {
	return testutil.RequireValue(m.ListMessages(conversationID, Page{Limit: 1}))[0]
}

func TestFirstPostCarriesItsAuthorsNameInTheSameRecord(t *testing.T) {
	s, admin, author, id := newLargeGroup(t)
	author.sendText(id, "the first post")
	s.runRound()
	s.expectTexts(admin, id, "the first post")
	post := admin.findLastMessage(id)
	expectEqual(t, "SenderName", post.SenderName, "Author")
	s.runRounds(20)
	expectEqual(t, "write count", author.operationCount[onion.OperationWrite], 1)

	names := testutil.RequireValue(admin.ListNames(id))
	name := names[len(names)-1]
	expectEqual(t, "name", name.Text, "Author")
	expectEqual(t, "the post's report holds the name",
		bytes.Contains(testutil.RequireValue(admin.ExportReport(post.ID)), []byte(name.Text)), false)
	testutil.PanicOnError(admin.DeleteMessage(post.ID))
	expectEqual(t, "the name's report holds the post",
		bytes.Contains(testutil.RequireValue(admin.ExportReport(name.ID)), []byte(post.Text)), false)
	s.expectReportable(admin, id)

	author.sendText(id, "the second post")
	s.runUntilIdle()
	expectEqual(t, "the newest name after a second post", testutil.RequireValue(admin.ListNames(id))[len(names)-1].ID, name.ID)
}

func TestPostIsShownAfterTheFirstOneIsCancelled(t *testing.T) {
	s, admin, author, id := newLargeGroup(t)
	first := author.sendText(id, "cancelled")
	author.sendText(id, "second")
	testutil.RequireValue(author.CancelMessage(first.ID))
	s.runUntilIdle()
	s.expectTexts(admin, id, "second")
	expectEqual(t, "SenderName", admin.findLastMessage(id).SenderName, "Author")
}

func TestQueuedFirstPostIsShownInALaterVersion(t *testing.T) {
	s, admin, author, id := newLargeGroup(t)
	author.isOffline = true
	author.sendText(id, "queued")
	joiner := s.addMember("Joiner")
	s.joinGroup(id, admin, joiner)
	s.runFor(2 * schema.MaxGroupLag)
	author.isOffline = false
	s.runUntilIdle()
	for _, m := range []*member{admin, joiner} {
		s.expectTexts(m, id, "queued")
		expectEqual(t, "SenderName", m.findLastMessage(id).SenderName, "Author")
	}
}

func TestReportHasTheSameFormForAFirstPostAndADirectText(t *testing.T) {
	s, admin, author, groupID := newLargeGroup(t)
	var sizes []int
	for _, id := range []string{groupID, groupID, s.connectContacts(admin, author)} {
		author.sendText(id, "text")
		s.runUntilIdle()
		sizes = append(sizes, len(testutil.RequireValue(admin.ExportReport(admin.findLastMessage(id).ID))))
	}
	expectEqual(t, "distinct size count", len(slices.Compact(sizes)), 1)
}

// The sizes are those of workloads/burst.toml.
func TestAnnouncementAddsNoRecordToTypicalPosts(t *testing.T) {
	for size, expectedCount := range map[int]int{20: 1, 160: 1, 600: 2, 1500: 4} {
		s, _, author, id := newLargeGroup(t)
		author.sendText(id, strings.Repeat("x", size))
		s.runRounds(20)
		expectEqual(t, "write count", author.operationCount[onion.OperationWrite], expectedCount)
	}
}
