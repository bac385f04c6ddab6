package client

import (
	"testing"
	"time"
)

// The profile is lost in the round that stores its first text of a fast clock. Only the log can tell a copy of that text's number.
func TestTextOfAFastClockIsNotWrittenBeforeItsLeadIsLogged(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		if isGroup {
			id = s.createGroup(alice, bob)
		}
		backup := bob.takeBackup()
		s.runUntilIdle()
		bob.isOffline, bob.slotCount = true, 1
		s.setClockError(bob, time.Hour)
		bob.sendText(id, "first")
		bob.isOffline = false
		s.runUntil(func() bool { return bob.GetStatus().UnsentTextCount == 0 })
		bob.isOffline = true
		bob = s.restoreItems(backup)
		bob.sendText(id, "second")
		s.runUntilIdle()
		s.expectTexts(alice, id, "first", "second")
	}
}

func TestTextThatWaitsUntilALeadHasEndedFollowsThoseOfTheFastClock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	s.setClockError(bob, time.Minute)
	s.exchangeTexts(id, "fast ", 1, bob)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	bob.sendText(id, "restored")
	s.skipTime(time.Hour)
	s.runUntilIdle()
	s.expectTexts(alice, id, "fast 0", "restored")
}
