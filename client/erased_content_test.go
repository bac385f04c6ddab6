package client

import (
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestCopyOfADeletedPinIsOnlyEvidence(t *testing.T) {
	s, admin, author, _ := newFilePair(t)
	id, newcomer := s.createGroup(admin, author), s.addMember("Newcomer")
	post := author.sendFile(id, PreparedFile{Name: "tenants.txt", Data: []byte("names")}, "The list")
	s.runUntilIdle()
	testutil.PanicOnError(admin.PinMessage(post.ID))
	s.joinGroup(id, admin, newcomer)
	copied := *testutil.RequireValue(newcomer.GetGroupPins(id)).Posts[0].Message
	admin.deleteForEveryone(post)
	s.runUntil(func() bool { return newcomer.describePins(id) == "" })
	s.runUntilIdle()
	expectError(t, newcomer.RequestFile(copied.ID), ErrNotAllowed)
	expectError(t, getError(newcomer.ForwardFile(copied.ID, id, "")), ErrNotAllowed)
	if shown := newcomer.getMessage(copied); !shown.IsDeleted || shown.Text != "" || shown.Attachment != nil {
		t.Errorf("the copy is %+v, expected a deleted message", shown)
	}
	expectEqual(t, "the reported text", testutil.RequireValue(newcomer.PreviewReport(copied.ID)).Text, "The list")
}

func TestRequestHidesADeletedText(t *testing.T) {
	s, reader, author, id := newContactPair(t)
	testutil.PanicOnError(reader.DeleteConversation(id))
	sent := s.sendDelivered(author, id, "original")
	author.editText(sent, "edited")
	s.runUntilIdle()
	expectEqual(t, "the matches of each version", [2]int{reader.countMatches("original"), reader.countMatches("edited")}, [2]int{1, 0})
	author.deleteForEveryone(sent)
	s.runUntilIdle()
	request := s.getOnlyRequest(reader)
	expectEqual(t, "the request", fmt.Sprint(request.IsDeleted, request.Note), "true")
	testutil.PanicOnError(reader.DeclineRequest(request.ID))
	expectEqual(t, "the declined text is listed as deleted", slices.ContainsFunc(testutil.RequireValue(reader.ListDismissedRequests()),
		func(declined Message) bool {
			return declined.ID == sent.ID && declined.IsDeleted && declined.Text == ""
		}), true)
	s.expectVerifiedReport(reader, sent.ID, author.GetProfile().Member, "original")
}

func TestPostIsUnpinnedByNobodyWhateverAMemberHasOfIt(t *testing.T) {
	for _, isErasedFirst := range []bool{false, true} {
		s := newSimulation(t)
		admin, author, newcomer, absent := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer"), s.addMember("Absent")
		id := s.createGroup(admin, author, absent)
		post := s.pinNewPost(id, admin, author, "pinned")
		s.joinGroup(id, admin, newcomer)
		if absent.isOffline = true; isErasedFirst {
			testutil.PanicOnError(admin.DeleteMessage(post.ID))
		}
		author.deleteForEveryone(post)
		s.runUntil(func() bool { return newcomer.describePins(id) == "" })
		s.runOnly(s.members...)
		testutil.PanicOnError(absent.DeleteMessage(post.ID))
		for _, m := range s.members {
			events := slices.DeleteFunc(testutil.RequireValue(m.ListHistoryEvents(id, Page{})),
				func(event HistoryEvent) bool { return event.Kind != HistoryUnpinned })
			if len(events) != 1 || events[0].Actor.Member != "" {
				t.Errorf("%s has the unpinnings %+v, expected one without an actor", m.env.Profile.Name, events)
			}
		}
	}
}
