package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRequestBeforeTheLogIsReadKeepsTheMembership(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, lost := s.members[0], s.addMember("Member")
	backup := lost.takeBackup()
	s.joinGroup(id, admin, lost)
	lost.isOffline = true
	admin.sendText(id, "before the restore")
	restored := s.restoreItems(backup)
	s.joinGroup(id, admin, restored)
	admin.sendText(id, "after the restore")
	s.runUntilIdle()
	s.expectTexts(restored, id, "before the restore", "after the restore")
}

func TestRequestBeforeTheLogIsReadFollowsARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, lost := s.members[0], s.addMember("Member")
	backup := lost.takeBackup()
	s.joinGroup(id, admin, lost)
	lost.isOffline = true
	testutil.PanicOnError(admin.RemoveGroupMember(id, lost.GetProfile().Member))
	s.runUntilIdle()
	restored := s.restoreItems(backup)
	s.joinGroup(id, admin, restored)
	expectEqual(t, "the member is active", restored.findConversation(id).State == ConversationActive,
		admin.getGroup(id).HasMember(restored.env.Profile.MemberKey))
}

func TestRestoredOnlyAdminLeavesOnlyAnEmptyGroup(t *testing.T) {
	for hasMember, expectedState := range map[bool]ConversationState{false: ConversationLeft, true: ConversationActive} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin := s.members[0]
		backup := admin.takeBackup()
		if hasMember {
			s.joinGroup(id, admin, s.addMember("Member"))
		}
		admin.isOffline = true
		restored := s.restoreItems(backup)
		testutil.PanicOnError(restored.LeaveGroup(id))
		s.runUntilIdle()
		expectEqual(t, "state", restored.findConversation(id).State, expectedState)
		expectEqual(t, "notice", restored.hasNoticeKind(NoticeChangeFailed), hasMember)
	}
}
