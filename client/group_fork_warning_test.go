package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestNewMemberOfAForkedGroupIsWarned(t *testing.T) {
	for _, isDetectedFirst := range []bool{true, false} {
		s, id := newGroupWithAdmins(t, 2, "First", "Second")
		first, second, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
		s.runOnly(first)
		s.restoreServers(backupRound)
		testutil.PanicOnError(second.RemoveGroupMember(id, first.GetProfile().Member))
		s.runOnly(second)
		if isDetectedFirst {
			s.runOnly(first, second)
		}
		joiner := s.addMember("Joiner")
		s.joinGroup(id, second, joiner)
		s.runOnly(s.members...)
		expectEqual(t, "the admin's notice", second.hasNoticeKind(NoticeGroupDiverged), true)
		second.sendText(id, "on one branch")
		s.runUntilIdle()
		s.restartMember(joiner)
		expectEqual(t, "the joiner's warning", joiner.hasNoticeKind(NoticeGroupDiverged) && joiner.findConversation(id).MayBeStale, true)
		for range 2 {
			s.skipTime(16 * 24 * time.Hour)
			s.runOnly(joiner)
		}
		s.expectRoster(id, "Joiner Second*", joiner)
	}
}

func TestMergeEndsTheWarningOfANewMember(t *testing.T) {
	for inviterIndex := range 2 {
		s, id := newGroupWithAdmins(t, 2, "First", "Second")
		first, second, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
		s.runOnly(first)
		s.restoreServers(backupRound)
		testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
		s.runOnly(second)
		s.runOnly(first)
		s.runOnly(second)
		inviter, joiner := s.members[inviterIndex], s.addMember("Joiner")
		s.runOnly(inviter, joiner)
		s.joinGroup(id, inviter, joiner)
		s.runOnly(inviter, joiner)
		expectEqual(t, "notice before the merge", joiner.hasNoticeKind(NoticeGroupDiverged), true)
		s.runOnly(s.members...)
		s.runOnly(s.members...)
		s.expectRoster(id, "First* Joiner Second*", s.members...)
	}
}
