package client

import (
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// visitBriefly skips dayCount days in which m is offline, and then runs it for about 20 s.
func (s *simulation) visitBriefly(m *member, dayCount int) {
	m.isOffline = true
	s.skipDaysWithExpiry(dayCount)
	m.isOffline = false
	s.restartMember(m)
	s.runRounds(80)
}

func TestShortRunsAfterAbsencesLogACheckpoint(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := bob.takeBackup()
	id := s.createGroup(alice, bob)
	for range 3 {
		s.visitBriefly(bob, 12)
	}
	bob.isOffline = true
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "the group is missing", strings.Contains(bob.formatNotices(), "group_not_restored"), false)
	s.expectTexts(bob, id, s.exchangeTexts(id, "post ", 1, alice)...)
}

func TestCheckpointRestoresAnotherAdminsNameForTheGroup(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := bob.takeBackup()
	id := s.createGroup(alice, bob)
	s.runDays(22)
	testutil.PanicOnError(alice.RenameGroup(id, "Building 4"))
	s.runUntilIdle()
	s.runDays(44)
	bob = s.replaceProfile(bob, backup)
	restored := bob.findConversation(id)
	expectEqual(t, "the group's name", restored.DisplayName, "Building 4")
	s.expectVerifiedReport(bob, restored.DisplayNameID, alice.GetProfile().Member, "Building 4")
	testutil.PanicOnError(alice.RenameGroup(id, "Building 5"))
	s.runUntilIdle()
	expectEqual(t, "the group's next name", bob.findConversation(id).DisplayName, "Building 5")
}

func TestDeletedGroupLeavesNoNotice(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
	s.runUntilIdle()
	expectEqual(t, "notices after the removal", bob.formatNotices(), "removed")
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.runUntilIdle()
	expectEqual(t, "notices after the deletion", bob.formatNotices(), "")
	expectEqual(t, "notices after a restore", s.replaceProfile(bob, backup).formatNotices(), "restored")
}

func TestExpiredBackupShowsADepartureAsLeft(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.runUntilIdle()
	for range 3 {
		s.visitBriefly(bob, 12)
	}
	bob.isOffline = true
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "state", bob.findConversation(id).State, ConversationLeft)
	expectEqual(t, "a removal is announced", bob.hasNoticeKind(NoticeRemoved), false)
	expectEqual(t, "the history has a removal", strings.Contains(strings.Join(bob.describeHistory(id), ","), "removed"), false)
}
