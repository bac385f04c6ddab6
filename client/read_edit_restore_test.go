package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreReturnsNoExpiredTextWhoseEditWasRead(t *testing.T) {
	testutil.RequireNoError(t, checkRestoreAfterReadEdit(t, false))
	testutil.RequireNoError(t, checkRestoreAfterReadEdit(t, true))
}

// checkRestoreAfterReadEdit restores a backup after the reader has read an edit, and the text has expired.
func checkRestoreAfterReadEdit(t *testing.T, isEditUnreadInBackup bool) error {
	s, alice, bob, id := newContactPair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	text := s.sendDelivered(alice, id, "at 7")
	s.runUntilIdle()
	testutil.PanicOnError(bob.MarkRead(id, ""))
	alice.editText(text, "at 8")
	s.runUntilIdle()
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.MarkRead(id, ""))
	if !isEditUnreadInBackup {
		backup = bob.takeBackup()
	}
	s.runUntilIdle()
	s.skipTime(time.Hour)
	s.runUntilIdle()
	s.expectTexts(bob, id)
	if texts := s.replaceProfile(bob, backup).listTexts(id); len(texts) > 0 {
		return fmt.Errorf("the restored history is %q, expected no text", texts)
	}
	return nil
}

func TestRestoreKeepsAnUnreadEditAfterOneThatWasRead(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	text := s.sendDelivered(alice, id, "at 7")
	for _, edited := range []string{"at 8", "at 9"} {
		s.runUntilIdle()
		testutil.PanicOnError(bob.MarkRead(id, ""))
		alice.editText(text, edited)
	}
	s.runUntilIdle()
	backup := bob.takeBackup()
	s.skipTime(time.Hour)
	s.runUntilIdle()
	s.expectTexts(s.replaceProfile(bob, backup), id, "at 9")
}
