package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestAutomaticUnpinningNamesNoAdminToANewMember(t *testing.T) {
	s := newSimulation(t)
	admin, author, newcomer := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	post := s.pinNewPost(id, admin, author, "notice")
	s.joinGroup(id, admin, newcomer)
	s.expectPins(id, "notice", newcomer)
	testutil.RequireValue(author.DeleteForEveryone(post.ID))
	s.runUntil(func() bool { return admin.describePins(id) == "" })
	s.runUntilIdle()
	events := testutil.RequireValue(newcomer.ListHistoryEvents(id, Page{}))
	unpinning := events[slices.IndexFunc(events, func(event HistoryEvent) bool { return event.Kind == HistoryUnpinned })]
	expectGroupIssue(t, "an automatic unpinning names an admin to a member who lacks the post", unpinning.Actor.Member, "")
}
