package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// copyOpener opens items, the result of takeBackup, as another copy of the profile.
type copyOpener func(s *simulation, items []backupItem) *member

// detectableCopies holds the ways in which a profile can know, before it reads its log, that it is a copy.
var detectableCopies = map[string]copyOpener{
	"backup": (*simulation).restoreItems,
	"confirmed backup": func(s *simulation, items []backupItem) *member {
		m := s.restoreItems(items)
		testutil.PanicOnError(m.ConfirmRestore())
		return m
	},
	"copied files": func(s *simulation, items []backupItem) *member {
		m := s.openFileCopy(items)
		for _, fileID := range []string{"original", "copy"} {
			testutil.PanicOnError(m.env.DB.Run(func() error { return m.recovery.OpenFiles(fileID, false) }))
		}
		return m
	},
}

// forEachMisdatedCopy calls test with a function that opens a copy, calls act, and steps the wall clock forward by 5 hours.
// Without a boot clock, the correction then dates the action 5 hours early.
func forEachMisdatedCopy(t *testing.T, test func(t *testing.T, openCopy func(*simulation, []backupItem, func(*member)) *member)) {
	runCases := func(name string, open copyOpener, isRestarted bool) {
		for clockName, wallError := range map[string]time.Duration{"correct clock": 0, "slow clock": -5 * time.Hour} {
			t.Run(name+", "+clockName, func(t *testing.T) {
				test(t, func(s *simulation, items []backupItem, act func(*member)) *member {
					m := open(s, items)
					s.setClockError(m, wallError)
					act(m)
					s.setClockError(m, wallError+5*time.Hour)
					if isRestarted {
						s.restartMember(m)
					}
					s.runUntilIdle()
					return m
				})
			})
		}
	}
	for name, open := range detectableCopies {
		runCases(name, open, false)
		runCases(name+", restart", open, true)
	}
	runCases("snapshot", (*simulation).openFileCopy, false)
}

func expectBlockedCount(t *testing.T, m *member, expectedCount int) {
	t.Helper()
	if blocked := testutil.RequireValue(m.ListBlocked()); len(blocked) != expectedCount {
		t.Errorf("ListBlocked returns %d members, expected %d", len(blocked), expectedCount)
	}
}

func TestBlockBeforeAClockStepOutranksTheLostProfilesUnblocking(t *testing.T) {
	forEachMisdatedCopy(t, func(t *testing.T, openCopy func(*simulation, []backupItem, func(*member)) *member) {
		s, alice, bob, _ := newContactPair(t)
		backup, fingerprint := bob.takeBackup(), alice.GetProfile().Member
		s.skipTime(24 * time.Hour)
		testutil.PanicOnError(bob.SetBlocked(fingerprint, false))
		testutil.PanicOnError(bob.SetDisplayName("Lost"))
		s.runUntilIdle()
		bob.isOffline = true
		bob = openCopy(s, backup, func(m *member) {
			testutil.PanicOnError(m.SetBlocked(fingerprint, true))
			testutil.PanicOnError(m.SetDisplayName("Restored"))
		})
		bob.isOffline = true
		later := s.restoreItems(backup)
		s.runUntilIdle()
		for _, m := range []*member{bob, later} {
			expectBlockedCount(t, m, 1)
			if name := m.GetProfile().Name; name != "Restored" {
				t.Errorf("the display name is %q, expected Restored", name)
			}
		}
	})
}

func TestLoggedDeletionSparesATextThatFollowsTheCopy(t *testing.T) {
	forEachMisdatedCopy(t, func(t *testing.T, openCopy func(*simulation, []backupItem, func(*member)) *member) {
		s, alice, bob, id := newContactPair(t)
		backup := bob.takeBackup()
		s.skipTime(24 * time.Hour)
		s.runUntilIdle()
		testutil.PanicOnError(bob.DeleteConversation(id))
		s.runUntilIdle()
		bob.isOffline = true
		bob = openCopy(s, backup, func(m *member) { m.sendText(id, "restored") })
		s.expectTexts(alice, id, "restored")
		s.expectTexts(bob, id, "restored")
	})
}

// The block follows the first restore. It precedes the unblocking, which a copy that contains the block must accept.
func TestCopyOfAnUnreplayedProfileAcceptsItsLaterChoice(t *testing.T) {
	for _, open := range []copyOpener{(*simulation).restoreItems, detectableCopies["copied files"], (*simulation).openFileCopy} {
		s, alice, bob, _ := newContactPair(t)
		backup, fingerprint := bob.takeBackup(), alice.GetProfile().Member
		bob.isOffline = true
		bob = s.restoreItems(backup)
		testutil.PanicOnError(bob.SetBlocked(fingerprint, true))
		unreplayed := bob.takeBackup()
		s.runUntilIdle()
		testutil.PanicOnError(bob.SetBlocked(fingerprint, false))
		s.runUntilIdle()
		bob.isOffline = true
		s.skipTime(time.Hour)
		bob = open(s, unreplayed)
		s.runUntilIdle()
		expectBlockedCount(t, bob, 0)
	}
}

// The monotonic clock has measured the time of the block, so the restore need not order it.
func TestMeasuredChoiceLosesToALaterOneOfTheOriginalProfile(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	restored, fingerprint := s.restoreItems(bob.takeBackup()), alice.GetProfile().Member
	restored.isOffline = true
	testutil.PanicOnError(restored.SetBlocked(fingerprint, true))
	s.runRounds(20)
	testutil.PanicOnError(bob.SetBlocked(fingerprint, false))
	s.runUntilIdle()
	bob.isOffline, restored.isOffline = true, false
	s.runUntilIdle()
	expectBlockedCount(t, restored, 0)
}
