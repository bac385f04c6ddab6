package client

import (
	"context"
	"testing"
)

func TestShortRunsCompleteAResend(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	texts := s.exchangeTexts(id, "text ", 4, bob, alice)
	alice.isOffline, bob.isOffline = true, true
	bob = s.restoreItems(backup)
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	for _, m := range []*member{bob, alice, bob} {
		m.isOffline, m.env.Connection.Status.SyncRound = false, s.round
		s.runUntil(func() bool { return m.readpolicy.Policy.HasReadThrough(m.env.Connection.Status.SyncRound) })
		s.runUntil(func() bool { return m.FlushContactRepairs(endedContext) == nil })
		m.isOffline = true
	}
	s.expectTexts(bob, id, texts...)
}
