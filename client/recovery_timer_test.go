package client

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreShowsNoTextThatMayHaveDisappeared(t *testing.T) {
	for _, timer := range []time.Duration{time.Minute, MaxTimer} {
		for _, isTurnedOff := range []bool{false, true} {
			t.Run(fmt.Sprint(timer, "/turned off=", isTurnedOff), func(t *testing.T) {
				s, alice, bob, id := newContactPair(t)
				backup := bob.takeBackup()
				for _, m := range []*member{alice, bob} {
					testutil.PanicOnError(m.SetTimer(id, timer))
					s.runUntilIdle()
				}
				s.skipTime(time.Hour)
				expected := s.exchangeTexts(id, "read ", 1, alice)
				testutil.PanicOnError(bob.MarkRead(id, ""))
				s.skipTime(time.Hour)
				if s.runRounds(4); timer == time.Minute {
					expected = nil
				}
				s.expectTexts(bob, id, expected...)
				if isTurnedOff {
					testutil.PanicOnError(bob.SetTimer(id, 0))
				}
				bob = s.replaceProfile(bob, backup)
				s.expectTexts(bob, id, expected...)
				for _, message := range testutil.RequireValue(bob.ListMessages(id, Page{})) {
					expectEqual(t, "TimerSeconds", message.TimerSeconds, uint32(timer.Seconds()))
				}
			})
		}
	}
}

func TestRestoreShowsExactlyTheUnreadDisappearingTexts(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Minute))
		s.runUntilIdle()
	}
	bob.takeBackup()
	s.runUntilIdle()
	backup := bob.takeBackup() // It holds every log entry of the run so far.
	s.exchangeTexts(id, "read ", 1, alice)
	testutil.PanicOnError(bob.MarkRead(id, ""))
	texts := s.exchangeTexts(id, "received ", 1, alice)
	bob.isOffline = true
	texts = append(texts, s.exchangeTexts(id, "never received ", 1, alice)...)
	s.skipTime(time.Hour)
	s.expectTexts(s.replaceProfile(bob, backup), id, texts...)
}

func TestRestoreDoesNotReturnATextDeletedBeforeTheBackup(t *testing.T) {
	s, _, bob, id := newContactPair(t)
	sent := bob.sendText(id, "deleted")
	s.runUntil(func() bool { return bob.getState(sent) == MessageDelivered })
	testutil.PanicOnError(bob.DeleteMessage(sent.ID))
	s.expectTexts(s.replaceProfile(bob, bob.takeBackup()), id)
}

func TestRestoreSettlesADisappearingTextThatItsBackupHadUnsent(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	for _, m := range s.members {
		testutil.PanicOnError(m.SetTimer(id, time.Hour))
	}
	s.runUntilIdle()
	cancelled, sent := alice.sendText(id, "cancelled"), alice.sendText(id, "sent")
	var backup bytes.Buffer
	testutil.PanicOnError(alice.WriteBackup(&backup, "passphrase"))
	items := testutil.RequireValue(readBackup(&backup, "passphrase"))
	testutil.RequireValue(alice.CancelMessage(cancelled.ID))
	s.runUntilIdle()
	delivered := testutil.RequireValue(alice.GetMessage(sent.ID))

	alice = s.replaceProfile(alice, items)
	restored := testutil.RequireValue(alice.GetMessage(sent.ID))
	expectEqual(t, "State", restored.State, MessageDelivered)
	expectEqual(t, "Tag", string(restored.Tag), string(delivered.Tag))
	s.skipTime(2 * time.Hour)
	s.runUntilIdle()
	s.expectTexts(alice, id, "cancelled")

	alice = s.replaceProfile(alice, items)
	s.expectTexts(alice, id, "cancelled")
	expectEqual(t, "state of the text that was never sent", alice.getState(cancelled), MessageHeld)
}
