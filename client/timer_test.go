package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

const agreedTimer = 5 * time.Minute

func newTimedPair(t *testing.T) (s *simulation, alice, bob *member, conversationID string) {
	s, alice, bob, conversationID = newContactPair(t)
	for _, m := range s.members {
		testutil.PanicOnError(m.SetTimer(conversationID, agreedTimer))
		s.runUntilIdle()
	}
	return s, alice, bob, conversationID
}

// expectTimer checks that every member shows message with the expected timer.
func (s *simulation) expectTimer(message Message, expected time.Duration) {
	s.t.Helper()
	s.runUntilIdle()
	for _, m := range s.members {
		seconds := testutil.RequireValue(m.GetMessage(message.ID)).TimerSeconds
		expectEqual(s.t, "the timer of "+message.Text+" at "+m.env.Profile.Name, time.Duration(seconds)*time.Second, expected)
	}
}

func TestTimerSurvivesDeletingAndAddingAgain(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.connectContacts(alice, bob)
	s.expectTimer(alice.sendText(id, "secret"), agreedTimer)
}

func TestRequestFromErasedContactEndsTimer(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	testutil.PanicOnError(bob.env.DB.Run(func() error {
		bob.eraser.DeleteConversation(bob.conversations.Table.ByID[schema.ParseID(id)])
		return nil
	}))
	s.connectContacts(alice, bob)
	s.expectTimer(alice.sendText(id, "kept"), 0)
}

func TestWithdrawalSurvivesDeletion(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.runUntilIdle()
	s.expectTimer(alice.sendText(id, "kept"), 0)
}

func TestTimerIsConfirmedAfterBlock(t *testing.T) {
	for _, timer := range []time.Duration{0, agreedTimer} {
		s, alice, bob, id := newTimedPair(t)
		alice.setMemberBlocked(bob, true)
		testutil.PanicOnError(bob.SetTimer(id, timer))
		s.runUntilIdle()
		s.skipTime(time.Hour)
		alice.setMemberBlocked(bob, false)
		unconfirmed := alice.sendText(id, "unconfirmed")
		expectEqual(t, "timer before the contact's answer", unconfirmed.TimerSeconds, 0)
		s.expectTimer(bob.sendText(id, "from the blocked member"), timer)
		s.expectTimer(unconfirmed, 0)
		s.expectTimer(alice.sendText(id, "confirmed"), timer)
	}
}

func TestTimerChangeCrossesText(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	bob.isOffline = true
	before := alice.sendText(id, "before the change")
	s.runUntilIdle()
	testutil.PanicOnError(bob.SetTimer(id, 0))
	after := alice.sendText(id, "after the change")
	s.runUntilIdle()
	queued := alice.sendText(id, "queued")
	alice.isOffline, bob.isOffline = true, false
	s.runUntilIdle()
	alice.isOffline = false
	s.expectTimer(before, agreedTimer)
	s.expectTimer(after, 0)
	s.expectTimer(queued, 0)
	s.skipTime(time.Hour)
	s.expectTexts(alice, id, "after the change", "queued")
}

func TestTimerChangeNamesItsAuthor(t *testing.T) {
	for _, timer := range []time.Duration{0, time.Hour} {
		s, alice, bob, id := newTimedPair(t)
		expectEqual(t, "change of an agreed timer", alice.findConversation(id).TimerChange, "")
		testutil.PanicOnError(alice.SetTimer(id, timer))
		s.runUntilIdle()
		expectEqual(t, "changes", [2]Direction{alice.findConversation(id).TimerChange, bob.findConversation(id).TimerChange},
			[2]Direction{Outgoing, Incoming})
		for _, m := range s.members {
			s.expectHistory(m, id, "Bob timer_agreed", "Alice timer_ended")
		}
	}
}
