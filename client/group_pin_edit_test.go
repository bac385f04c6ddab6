package client

import (
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestPinCopyOmitsAHeldEdit(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Author")
	id := s.createGroup(admin, author)
	post := s.pinNewPost(id, admin, author, "first")
	testutil.RequireValue(author.EditMessage(post.ID, "second"))
	s.runUntilIdle()
	s.expectPins(id, "second", admin)

	author.isOffline = true
	edit := testutil.RequireValue(author.EditMessage(post.ID, "cancelled"))
	backup := author.takeBackup()
	testutil.RequireValue(author.CancelMessage(edit.ID))
	author = s.restoreItems(backup)
	s.runUntilIdle()
	expectEqual(t, "state of the edit", author.getState(edit), MessageHeld)
	s.expectPins(id, "second", admin)
	newcomer := s.addMember("Newcomer")
	s.joinGroup(id, admin, newcomer)
	s.expectPins(id, "second", admin, newcomer)

	testutil.RequireValue(author.RetryMessage(edit.ID))
	s.runUntilIdle()
	s.expectPins(id, "cancelled", admin, newcomer)
}

func TestEditOfACaptionHasTheLimitOfACaption(t *testing.T) {
	s, alice, _, id := newFilePair(t)
	sent := alice.sendFile(id, PreparedFile{Data: []byte("lease")}, "caption")
	s.runUntilIdle()
	expectError(t, getError(alice.EditMessage(sent.ID, strings.Repeat("x", MaxCaptionSize+1))), ErrLimitExceeded)
	testutil.RequireValue(alice.EditMessage(sent.ID, strings.Repeat("x", MaxCaptionSize)))
}

func TestAutomaticUnpinningNamesNoAdmin(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Author")
	id := s.createGroup(admin, author)
	manual, automatic := s.pinNewPost(id, admin, author, "manual"), s.pinNewPost(id, admin, author, "automatic")
	testutil.PanicOnError(admin.UnpinMessage(id, manual.ID))
	s.runUntilIdle()
	testutil.RequireValue(author.DeleteForEveryone(manual.ID))
	testutil.RequireValue(author.DeleteForEveryone(automatic.ID))
	s.runUntil(func() bool { return admin.describePins(id) == "" })
	s.runUntilIdle()
	for _, m := range s.members {
		actors := map[string]string{}
		for _, event := range testutil.RequireValue(m.ListHistoryEvents(id, Page{})) {
			if event.Kind == HistoryUnpinned {
				actors[event.MessageID] = event.Actor.Member
			}
		}
		expectEqual(t, "number of unpinnings", len(actors), 2)
		expectEqual(t, "actor of the manual unpinning", actors[manual.ID], admin.GetProfile().Member)
		expectEqual(t, "actor of the automatic unpinning", actors[automatic.ID], "")
	}
}
