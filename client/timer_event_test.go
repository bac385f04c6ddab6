package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestWithdrawalBeforeReadingAnAgreementShowsBothEvents(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetTimer(id, agreedTimer))
	s.runUntilIdle()
	alice.isOffline = true
	testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
	s.runUntilIdle()
	testutil.PanicOnError(alice.SetTimer(id, 0))
	alice.isOffline = false
	s.runUntilIdle()
	for _, m := range s.members {
		s.expectHistory(m, id, "Bob timer_agreed", "Alice timer_ended")
	}
}

func TestWithdrawalThatOvertakesAnAgreementShowsBothEvents(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetTimer(id, agreedTimer))
	s.runUntilIdle()
	testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
	bob.outbox.Entries[0].Fragments[0].RetryRound = s.round + 40
	s.runRounds(8)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	s.runRounds(60)
	for _, m := range s.members {
		s.expectHistory(m, id, "Bob timer_agreed", "Bob timer_ended")
	}
}

func TestAgreementThatFollowsAnUnreadWithdrawalShowsNoEvent(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetTimer(id, agreedTimer))
	s.exchangeTexts(id, "text ", 1, alice)
	bob.isOffline = true
	testutil.PanicOnError(alice.SetTimer(id, 0))
	s.runUntilIdle()
	testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
	bob.isOffline = false
	s.runUntilIdle()
	for _, m := range s.members {
		s.expectHistory(m, id, "Alice: text 0")
	}
}
