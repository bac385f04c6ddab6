package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) countUnreadEditEvents() int {
	return len(slices.DeleteFunc(slices.Clone(m.events), func(event Event) bool { return event.Kind != EventUnreadEdit }))
}

func TestEditsMakeAReadTextUnreadOnce(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		notice, later := s.sendDelivered(bob, id, "at six"), s.sendDelivered(bob, id, "later")
		testutil.PanicOnError(alice.MarkRead(id, ""))
		for _, text := range []string{"at seven", "at eight"} {
			bob.editText(notice, text)
			s.runUntilIdle()
		}
		expectEqual(t, "the number of events", alice.countUnreadEditEvents(), 1)
		expectEqual(t, "the author's unread count", bob.findConversation(id).UnreadCount, 0)
		s.restartMember(alice)
		testutil.PanicOnError(alice.MarkVisibleRead(id, later.ID, later.ID))
		first := testutil.RequireValue(alice.FindFirstUnread(id))
		expectEqual(t, "the first unread text", first.Text, "at eight")
		expectEqual(t, "HasUnreadEdit", first.HasUnreadEdit, true)
		expectEqual(t, "the unread count", alice.findConversation(id).UnreadCount, 1)

		testutil.PanicOnError(alice.MarkVisibleRead(id, notice.ID, notice.ID))
		bob.editText(notice, "at eight")
		bob.sendReaction(notice, "👍")
		s.runUntilIdle()
		expectEqual(t, "HasUnreadEdit after an edit with the same text", alice.getMessage(notice).HasUnreadEdit, false)
		expectEqual(t, "the unread count after an edit with the same text", alice.findConversation(id).UnreadCount, 0)

		bob.editText(notice, "at nine")
		s.runUntilIdle()
		expectEqual(t, "the unread count after a further edit", alice.findConversation(id).UnreadCount, 1)
		bob.deleteForEveryone(notice)
		s.runUntilIdle()
		expectEqual(t, "the unread count after a deletion", alice.findConversation(id).UnreadCount, 0)
	})
}

func TestEditOfAReadPostIsNoUnreadMention(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	post := s.sendDelivered(bob, id, "@Alice 1")
	expectEqual(t, "the number of mentions", alice.findConversation(id).UnreadMentionCount, 1)
	for _, text := range []string{"@Alice 2", "nobody", "@Alice 3"} {
		testutil.PanicOnError(alice.MarkRead(id, ""))
		bob.editText(post, text)
		s.runUntilIdle()
		conversation := alice.findConversation(id)
		expectEqual(t, "the unread and mention counts", [2]int{conversation.UnreadCount, conversation.UnreadMentionCount}, [2]int{1, 0})
	}
}

func TestUnreadEditKeepsTheTimerAndItsReadingRestartsIt(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	seen, unseen := s.sendDelivered(bob, id, "seen"), s.sendDelivered(bob, id, "unseen")
	testutil.PanicOnError(alice.MarkRead(id, ""))
	bob.editText(seen, "seen edit")
	bob.editText(unseen, "unseen edit")
	s.runUntilIdle()
	s.skipTime(40 * time.Second)
	testutil.PanicOnError(alice.MarkRead(id, seen.ID))
	s.skipTime(40 * time.Second)
	s.expectTexts(alice, id, "seen edit", "unseen edit")
	expectEqual(t, "the unread count", alice.findConversation(id).UnreadCount, 1)
	s.skipTime(40 * time.Second)
	s.expectTexts(alice, id, "unseen edit")
	s.skipTime(messages.MaxTimerWait)
	s.expectTexts(alice, id)
	expectEqual(t, "the unread count after the erasure", alice.findConversation(id).UnreadCount, 0)
}
