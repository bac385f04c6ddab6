package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/internal/testutil"
)

// newDeletionScenario returns Bob, who has deleted textCount texts and then blocked Carol offline, and his backup from before.
func newDeletionScenario(t *testing.T, textCount int) (s *simulation, bob *member, backup []backupItem, isRecovered func(*member) bool) {
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	s.connectContacts(bob, carol)
	alice.slotCount, bob.slotCount = 16, 16
	var texts []Message
	for index := range textCount {
		texts = append(texts, alice.sendText(id, fmt.Sprint(index)))
	}
	s.runUntilIdle()
	backup, bob.slotCount = bob.takeBackup(), 2
	s.runUntilIdle()
	for _, text := range texts {
		testutil.PanicOnError(bob.DeleteMessage(text.ID))
	}
	testutil.PanicOnError(bob.SetBlocked(carol.GetProfile().Member, true))
	return s, bob, backup, func(restored *member) bool {
		return len(testutil.RequireValue(restored.ListBlocked())) == 1 && len(restored.listTexts(id)) == 0
	}
}

func TestRestoreAfterAShortRunRecoversEverythingOrSaysSo(t *testing.T) {
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	const untilFlushed = -1
	for _, roundCount := range []int{1, 5, 9, 13, untilFlushed} {
		s, bob, backup, isRecovered := newDeletionScenario(t, 250)
		s.runUntilIdle()
		bob.isOffline = true
		s.skipDaysWithExpiry(20)
		s.restartMember(bob)
		bob.isOffline = false
		if s.runRounds(max(roundCount, 1)); roundCount == untilFlushed {
			s.runUntil(func() bool { return bob.FlushContactRepairs(endedContext) == nil })
		}
		bob.isOffline = true
		s.skipDaysWithExpiry(15)
		bob = s.replaceProfile(bob, backup)
		if isTold := bob.hasNoticeKind(NoticeSettingsExpired); roundCount == untilFlushed && isTold || !isTold && !isRecovered(bob) {
			t.Errorf("after a run of %d rounds, the notice is %t and the recovery %t", roundCount, isTold, isRecovered(bob))
		}
	}
}

func TestRestoreSaysWhenDeletionsHaveExceededTheLog(t *testing.T) {
	s, bob, backup, isRecovered := newDeletionScenario(t, account.MaxPermanentDeletionCount+1)
	for range 3 {
		s.runUntilIdle()
		s.visitBriefly(bob, 11)
	}
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "recovery and notice", [2]bool{isRecovered(bob), bob.hasNoticeKind(NoticeSettingsExpired)}, [2]bool{false, true})
}

func TestLogEntryThatSpansALossIsWrittenAgain(t *testing.T) {
	for _, roundCount := range []int{1, 3, 5, 7} {
		s, bob, backup, isRecovered := newDeletionScenario(t, 120)
		backupRound := s.round
		s.runRounds(roundCount)
		s.rollBackServers(backupRound)
		s.runRounds(40)
		expectEqual(t, fmt.Sprint("the recovery after a loss in round ", roundCount), isRecovered(s.replaceProfile(bob, backup)), true)
	}
}

func TestRestoreRecoversAGroupWhoseLoggedKeysTheServersLost(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := alice.takeBackup()
	s.runUntilIdle()
	backupRound := s.round
	id := s.createGroup(alice, bob)
	s.rollBackServers(backupRound)
	s.runRounds(40)
	s.restartMember(alice)
	s.runRounds(40)
	alice = s.replaceProfile(alice, backup)
	expectEqual(t, "the group is missing", alice.hasNoticeKind(NoticeGroupNotRestored), false)
	s.expectTexts(alice, id, s.exchangeTexts(id, "post ", 2, alice, bob)...)
}

func TestRetriedTextIsNotDeliveredAgainByARestore(t *testing.T) {
	for _, variant := range []string{"queued in the backup", "cancelled in the backup", "lost at the delivery"} {
		t.Run(variant, func(t *testing.T) {
			runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
				bob.takeBackup()
				s.runUntilIdle()
				text := bob.sendText(id, "once")
				backup := bob.takeBackup()
				if testutil.RequireValue(bob.CancelMessage(text.ID)); variant == "cancelled in the backup" {
					backup = bob.takeBackup()
				}
				testutil.RequireValue(bob.RetryMessage(text.ID))
				if s.runUntil(func() bool { return len(alice.listTexts(id)) == 1 }); variant != "lost at the delivery" {
					s.runUntilIdle()
				}
				bob.isOffline = true
				bob = s.restoreItems(backup)
				for range 2 { // Before and after the log is read.
					_, _ = bob.RetryMessage(text.ID)
					s.runUntilIdle()
				}
				s.expectTexts(alice, id, "once")
				s.expectTexts(bob, id, "once")
			})
		})
	}
}

func TestOldBackupLosesTheTextsThatWereDeletedForEveryone(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		own, other := s.sendDelivered(bob, id, "own secret"), s.sendDelivered(alice, id, "other secret")
		s.sendDelivered(alice, id, "kept")
		backup := bob.takeBackup()
		bob.deleteForEveryone(own)
		alice.deleteForEveryone(other)
		s.runUntilIdle()
		s.visitBriefly(bob, 20)
		bob.isOffline = true
		s.skipDaysWithExpiry(15)
		bob = s.replaceProfile(bob, backup)
		expectEqual(t, "history", fmt.Sprint(bob.listTexts(id)), "[kept]")
		bob.expectNoPlaintext(t, "secret")
	})
}

func TestRestoreKeepsAnAgreedTimerWhileTheContactIsOffline(t *testing.T) {
	backupTimes := []string{"before the timer", "33 days before", "33 days before, with the timer"}
	forEachBackupTime(t, backupTimes, func(t *testing.T, backupTime string) {
		s, alice, bob, id := newContactPair(t)
		backup := bob.takeBackup()
		s.exchangeTexts(id, "text ", 4, alice, bob)
		s.agreeOnTimer(id, time.Hour, bob, alice)
		if backupTime == "33 days before, with the timer" {
			backup = bob.takeBackup()
		}
		if backupTime != "before the timer" {
			s.runDays(33)
		}
		alice.isOffline, bob.isOffline = true, true
		bob = s.restoreItems(backup)
		bob.sendText(id, "before the log is read")
		s.runUntilIdle()
		bob.sendText(id, "afterwards")
		s.runUntilIdle()
		alice.isOffline = false
		s.runRounds(20)
		s.runUntilIdle()
		for _, m := range []*member{alice, bob} {
			testutil.PanicOnError(m.MarkRead(id, ""))
			for _, text := range []string{"before the log is read", "afterwards"} {
				found := testutil.RequireValue(m.SearchMessages(id, text, 0))
				expectEqual(t, "the text has a timer: "+text, len(found) == 1 && !found[0].ExpiresAt.IsZero(), true)
			}
		}
	})
}

func TestRestoreKeepsTheLockAndThePinnedChats(t *testing.T) {
	s, alice, bob, directID := newContactPair(t)
	backup := bob.takeBackup()
	groupID := s.createGroup(alice, bob)
	testutil.PanicOnError(bob.SetLockTimeout(time.Minute))
	testutil.PanicOnError(bob.SetPinned(groupID, true))
	s.runDays(33)
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "lock seconds", bob.GetStatus().LockSeconds, 60)
	expectEqual(t, "the direct chat is pinned", bob.findConversation(directID).IsPinned, false)
	expectEqual(t, "the group is pinned", bob.findConversation(groupID).IsPinned, true)
}

func TestRestoredAdminSendsItsPinsToANewMember(t *testing.T) {
	forEachBackupTime(t, []string{"pinned before the checkpoint", "pinned after it"}, func(t *testing.T, pinTime string) {
		s, alice, bob, _ := newContactPair(t)
		backup := alice.takeBackup()
		id := s.createGroup(alice, bob)
		own, other := s.sendDelivered(alice, id, "own"), s.sendDelivered(bob, id, "other")
		alice.editText(own, "own, edited")
		if pinTime == "pinned after it" {
			s.runDays(33)
		}
		testutil.PanicOnError(alice.SetGroupDescription(id, "Rules"))
		for _, post := range []Message{own, other} {
			testutil.PanicOnError(alice.PinMessage(post.ID))
			s.runUntilIdle()
		}
		if pinTime != "pinned after it" {
			s.runDays(44)
		}
		s.runRounds(40)
		alice = s.replaceProfile(alice, backup)
		testutil.PanicOnError(alice.ConfirmRestore())
		expectPins := func(m *member) {
			t.Helper()
			pins, texts := testutil.RequireValue(m.GetGroupPins(id)), ""
			for _, pin := range append(pins.Posts, *pins.Description) {
				if pin.Message != nil {
					texts += pin.Message.Text + ";"
				}
			}
			expectEqual(t, "the pins of "+m.GetProfile().Name, texts, "own, edited;other;Rules;")
		}
		expectPins(alice)
		carol := s.addMember("Carol")
		s.joinGroup(id, alice, carol)
		s.runRounds(10)
		expectPins(carol)
		expectPins(bob)
		s.expectReportable(carol, id)
	})
}

func TestRestoreKeepsTheOrderOfChatsAndWhatWasRead(t *testing.T) {
	s, alice, bob, firstID := newContactPair(t)
	s.sendDelivered(alice, firstID, "unread in the backup")
	backup, carol := bob.takeBackup(), s.addMember("Carol")
	groupID, secondID := s.createGroup(alice, bob), s.connectContacts(bob, carol)
	for _, id := range []string{secondID, groupID, firstID} {
		author := map[bool]*member{false: alice, true: carol}[id == secondID]
		s.sendDelivered(author, id, "read")
		testutil.PanicOnError(bob.MarkRead(id, ""))
		s.sendDelivered(author, id, "unread")
	}
	s.restartMember(bob)
	s.runRounds(8)
	describeChats := func(m *member) (description string) {
		for _, chat := range testutil.RequireValue(m.ListConversations()) {
			description += fmt.Sprintln(chat.ID, chat.UnreadCount)
		}
		return description
	}
	expectEqual(t, "chats", describeChats(s.replaceProfile(bob, backup)), describeChats(bob))
}

func TestSnapshotOfAnUploadDoesNotSendItsFileAgain(t *testing.T) {
	for roundCount := range 4 {
		s, alice, bob, id := newFilePair(t)
		bob.takeBackup()
		s.runUntilIdle()
		bob.sendFile(id, generatePhoto(1), "once")
		s.runRounds(roundCount)
		files := bob.copyItems()
		s.runUntilIdle()
		bob.isOffline = true
		s.skipTime(25 * time.Hour)
		s.openFileCopy(files)
		s.runRounds(60)
		s.expectTexts(alice, id, "once")
	}
}

func TestPinsDoNotDelayTheKeysOfACheckpoint(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := bob.takeBackup()
	id := s.createGroup(alice, bob)
	for index := range 3 {
		testutil.PanicOnError(alice.PinMessage(s.sendDelivered(alice, id, fmt.Sprintf("%x", generateBytes(byte(index), 2000))).ID))
	}
	s.runUntilIdle()
	for range 2 {
		bob.isOffline = true
		s.skipDaysWithExpiry(11)
		s.restartMember(bob)
		bob.isOffline = false
		s.runRounds(12)
	}
	bob.isOffline = true
	s.skipDaysWithExpiry(13)
	expectEqual(t, "the group's state", s.replaceProfile(bob, backup).findConversation(id).State, ConversationActive)
}
