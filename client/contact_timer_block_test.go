package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestTimerFromBeforeABlockIsNotTakenAsCurrent(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetTimer(id, time.Hour))
	s.runUntilIdle()
	testutil.PanicOnError(bob.SetTimer(id, time.Hour))
	s.runOnly(bob)
	testutil.PanicOnError(alice.SetBlocked(bob.GetProfile().Member, true))
	s.runRounds(4)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	s.runOnly(bob)
	testutil.PanicOnError(alice.SetBlocked(bob.GetProfile().Member, false))
	s.runOnly(alice)
	expectEqual(t, "timer of a text before the contact's answer", alice.sendText(id, "text").TimerSeconds, 0)
}

func TestAcceptanceAsksForATimerThatABlockDiscarded(t *testing.T) {
	const a, b = 0, 1
	testutil.RequireNoError(t, checkModelWorld(newModelWorld(false), []modelAction{
		{"addContact", a, b, 2}, {kind: "run", parameter: 2}, {"toggleOffline", a, b, 0}, {"addContact", b, a, 2}, {kind: "run", parameter: 4},
		{"setTimer", a, b, 1}, {"toggleBlock", a, b, 0}, {"deleteChat", a, b, 0}, {"setTimer", b, a, 1},
	}))
}
