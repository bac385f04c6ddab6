package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/internal/testutil"
)

func TestUnreadMentionsFollowEditsDeletionsAndReading(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	id := s.createGroup(alice, bob)
	expectMentionCount := func(expected int) {
		t.Helper()
		s.runUntilIdle()
		s.restartMember(alice)
		expectEqual(t, "UnreadMentionCount", alice.findConversation(id).UnreadMentionCount, expected)
	}
	first, second, third := bob.sendText(id, "@alice, the keys"), bob.sendText(id, "the keys"), bob.sendText(id, "@Alice @Bob")
	direct := bob.sendText(contactID, "@Alice")
	expectMentionCount(2)
	expectEqual(t, "MentionsMe",
		[3]bool{alice.getMessage(third).MentionsMe, bob.getMessage(third).MentionsMe, alice.getMessage(direct).MentionsMe},
		[3]bool{true, false, false})
	bob.editText(second, "the keys, @Alice")
	expectMentionCount(3)
	bob.editText(first, "the keys")
	bob.deleteForEveryone(third)
	expectMentionCount(1)
	bob.sendText(id, "later")
	s.runUntilIdle()
	testutil.PanicOnError(alice.MarkRead(id, second.ID))
	expectMentionCount(0)
	expectEqual(t, "MentionsMe after reading", alice.getMessage(second).MentionsMe, true)
}

func TestMuteSurvivesARestoreAndEndsWithItsChat(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	id := s.createGroup(alice, bob)
	testutil.PanicOnError(bob.SetMuted(contactID, true))
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.SetMuted(contactID, false))
	testutil.PanicOnError(bob.SetMuted(id, true))
	s.runUntilIdle()
	s.runDays(44)
	bob = s.replaceProfile(bob, backup)
	s.runUntilIdle()
	expectEqual(t, "IsMuted", [2]bool{bob.findConversation(contactID).IsMuted, bob.findConversation(id).IsMuted}, [2]bool{false, true})
	testutil.PanicOnError(bob.LeaveGroup(id))
	testutil.PanicOnError(bob.DeleteConversation(id))
	expectEqual(t, "count of registers", len(bob.env.Account.ListKind(account.KindMute)), 1)
}
