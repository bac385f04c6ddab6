package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestCrashDoesNotRevealTheRoundOfTheLastMessage(t *testing.T) {
	s, alice, bob, contactID, _ := newSingleSlotPair(t)
	idle := s.addMember("Idle")
	interval := s.network.CountRoundsCeil(receive.ProgressSaveInterval)
	for s.runRound(); s.round%interval != 10; {
		s.runRound()
	}
	alice.sendText(contactID, "text")
	s.runUntil(func() bool { return len(bob.listTexts(contactID)) > 0 })
	for _, m := range []*member{alice, bob, idle} {
		s.restartMember(m)
		expectEqual(t, "the first requested round", m.session.GetNextIndexRound(), s.round/interval*interval+1)
	}

	// The indexes that are downloaded again cause no read, and no second message.
	resumeRound := bob.env.Clock.ResumeRound
	for _, hints := range s.hints[0] {
		if hints.Round > resumeRound {
			index := session.Index{FirstRound: hints.Round, LastRound: hints.Round, Rounds: []session.RoundHints{hints}}
			testutil.RequireNoError(t, sessionHandler{bob.Client}.HandleIndex(index))
		}
	}
	expectEqual(t, "the number of readers with pending reads", len(bob.readers.Table.Pending), 0)
	s.runRound()
	s.expectTexts(bob, contactID, "text")

	testutil.RequireNoError(t, bob.Close())
	s.restartMember(bob)
	expectEqual(t, "the first requested round after Close", bob.session.GetNextIndexRound(), s.round+1)
}

func TestCatchUpCreditIsStoredWithoutMessages(t *testing.T) {
	s := newSimulation(t)
	m := s.addMember("Member")
	testutil.RequireNoError(t, m.env.DB.Run(func() error { m.env.Clock.SaveCatchUpCredit(100); return nil }))
	s.restartMember(m)
	expectEqual(t, "the credit", m.session.GetCatchUpCredit(), 100)
}
