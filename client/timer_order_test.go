package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestTextThatOvertakesAWithdrawalHasNoTimer(t *testing.T) {
	s, alice, _, id := newTimedPair(t)
	testutil.PanicOnError(alice.SetTimer(id, 0))
	alice.outbox.Entries[0].Fragments[0].RetryRound = s.round + 20
	s.expectTimer(alice.sendText(id, "kept"), 0)
}

func TestAgreementThatOvertakesATextGivesItNoTimer(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	text := alice.sendText(id, "kept")
	alice.outbox.Entries[0].Fragments[0].RetryRound = s.round + 20
	testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
	testutil.PanicOnError(alice.SetTimer(id, agreedTimer))
	s.expectTimer(text, 0)
}

func TestExpiredWithdrawalEndsTheAgreement(t *testing.T) {
	for _, timer := range []time.Duration{0, agreedTimer} {
		s, alice, bob, id := newTimedPair(t)
		bob.isOffline = true
		testutil.PanicOnError(alice.SetTimer(id, timer))
		s.runUntilIdle()
		s.skipTime(31 * 24 * time.Hour)
		clear(s.mailboxes)
		bob.isOffline = false
		s.runUntilIdle()
		s.expectTimer(bob.sendText(id, "from the returning member"), timer)
		s.expectTimer(alice.sendText(id, "to the returning member"), timer)
	}
}

func TestTimerFollowsTheRecipientsChoiceInTheRoundThatStoredTheText(t *testing.T) {
	timers := []time.Duration{agreedTimer, 0, agreedTimer, 2 * agreedTimer, agreedTimer, 0}
	for changeCount := 1; changeCount <= len(timers); changeCount++ {
		for textIndex := range changeCount {
			s, alice, bob, id := newTimedPair(t)
			// Each member stores its envelopes without reading the other's.
			s.alterSlot = func(_ *member, slot *session.Slot) {
				if slot.Operation.Kind == onion.OperationRead {
					*slot = session.Slot{}
				}
			}
			var text Message
			for index, timer := range timers[:changeCount] {
				testutil.PanicOnError(bob.SetTimer(id, timer))
				if s.runRounds(6); index == textIndex {
					text = alice.sendText(id, "text")
					s.runRounds(6)
				}
			}
			s.alterSlot = nil
			expected := time.Duration(0)
			if timers[textIndex] == agreedTimer {
				expected = agreedTimer
			}
			s.expectTimer(text, expected)
		}
	}
}

func TestOvertakenWithdrawalCancelsTheTimersOfItsInterval(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range s.members {
		testutil.PanicOnError(m.SetTimer(id, time.Hour))
	}
	s.runUntilIdle()
	expectedSeconds := map[string]uint32{}
	for index, timer := range []time.Duration{time.Hour, 0, time.Hour, 0, time.Hour} {
		if index > 0 {
			testutil.PanicOnError(bob.SetTimer(id, timer))
		}
		s.runOnly(alice)
		expectedSeconds[alice.sendText(id, "text").ID] = uint32(timer.Seconds())
		s.runOnly(alice)
	}
	for index, delayRounds := range []uint64{5, 15, 10, 0} {
		bob.outbox.Entries[index].Fragments[0].RetryRound = s.round + delayRounds
	}
	bob.isOffline = false
	s.runRounds(30)
	for messageID, expected := range expectedSeconds {
		for _, m := range s.members {
			expectEqual(t, "TimerSeconds for "+m.env.Profile.Name, testutil.RequireValue(m.GetMessage(messageID)).TimerSeconds, expected)
		}
	}
}
