package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// A step of the clock before the first connection makes the correction date the text before the deletion.
func TestLoggedDeletionSparesATextThatFollowsTheRestore(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		backup := bob.takeBackup()
		s.skipTime(time.Hour)
		s.runUntilIdle()
		testutil.PanicOnError(bob.DeleteConversation(id))
		s.runUntilIdle()
		bob.isOffline = true
		bob = s.restoreItems(backup)
		bob.sendText(id, "restored")
		s.setClockError(bob, 10*time.Minute)
		if isRestarted {
			s.restartMember(bob)
		}
		s.runUntilIdle()
		s.expectTexts(alice, id, "restored")
		s.expectTexts(bob, id, "restored")
	}
}
