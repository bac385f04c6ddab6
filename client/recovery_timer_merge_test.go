package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// The backup has an ended timer, so each later text needs the interval that contains its round.
func TestChoiceBeforeTheReplayKeepsEachTimerInterval(t *testing.T) {
	const on, off = agreedTimer, time.Duration(0)
	for _, test := range []struct{ inBackup, logged []time.Duration }{
		{[]time.Duration{off}, []time.Duration{on}},
		{[]time.Duration{off}, []time.Duration{on, off}},
		{[]time.Duration{off, on}, []time.Duration{off}},
		{[]time.Duration{off, on}, []time.Duration{off, on}},
	} {
		for _, chosen := range []time.Duration{on, off, 2 * on} {
			t.Run(fmt.Sprint(test.inBackup, test.logged, chosen), func(t *testing.T) {
				s, _, bob, id := newTimedPair(t)
				expected := map[uint64]bool{}
				setTimers := func(timers ...time.Duration) {
					for _, timer := range timers {
						testutil.PanicOnError(bob.SetTimer(id, timer))
						s.runRounds(20)
						expected[s.round-10] = timer == on
					}
				}
				setTimers(test.inBackup...)
				backup := bob.takeBackup()
				setTimers(test.logged...)
				bob.isOffline = true
				bob = s.restoreItems(backup)
				setTimers(chosen)
				s.runUntilIdle()
				for round, isAgreed := range expected {
					expectEqual(t, fmt.Sprint("agreement in round ", round), bob.wasTimerAgreed(id, round), isAgreed)
				}
			})
		}
	}
}

func TestRestoreKeepsATimerThatWasEndedAndChosenAgainOffline(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	s.runRounds(20)
	for _, isInBackup := range []bool{false, true} {
		backup := bob.takeBackup()
		testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
		s.runRounds(20)
		text := alice.sendText(id, fmt.Sprint("the backup has the timer: ", isInBackup))
		s.runRounds(20)
		testutil.PanicOnError(bob.SetTimer(id, 0))
		testutil.PanicOnError(bob.SetTimer(id, agreedTimer))
		bob = s.replaceProfile(bob, backup)
		s.members = []*member{alice, bob}
		s.expectTimer(text, agreedTimer)
	}
}

func (m *member) wasTimerAgreed(conversationID string, round uint64) bool {
	return m.conversations.Table.ByID[schema.ParseID(conversationID)].Contact.SelectTimer(&schema.Message{
		Round: round, SenderTimerSeconds: new(uint32(agreedTimer / time.Second)),
	}) != 0
}
