package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestDepartureKeepsTheUnreadPosts(t *testing.T) {
	for _, variant := range []string{"alone", "with the admin", "after a change", "as an admin"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, map[bool]int{false: 1, true: 2}[variant == "as an admin"], "Admin", "Leaver")
			admin, leaver := s.members[0], s.members[1]
			leaver.isOffline = true
			texts := s.exchangeTexts(id, "post ", 100, admin)
			if variant == "after a change" {
				testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
				s.runUntilIdle()
			}
			testutil.PanicOnError(leaver.LeaveGroup(id))
			admin.isOffline, leaver.isOffline = variant == "alone", false
			s.runUntil(func() bool { return leaver.describeOutcome(id, ChangeLeave) == "applied" })
			s.restartMember(leaver)
			s.runOnly(admin, leaver)
			expectEqual(t, "unread count", leaver.findConversation(id).UnreadCount, len(texts))
			s.expectReportable(leaver, id)
			expectEqual(t, "the keys are erased", leaver.getGroup(id).State == nil, true)
			s.expectRoster(id, "Admin*", admin)
		})
	}
}

func TestDepartureWaitsForNoFlood(t *testing.T) {
	f := newFloodedGroup(t)
	groupFloods["garbage"](f)
	f.runFor(20 * time.Second)
	testutil.PanicOnError(f.reader.LeaveGroup(f.groupID))
	f.expectWithin("the departure", 4*time.Second, f.reader.status.isFlushed)
	testutil.PanicOnError(f.reader.DeleteConversation(f.groupID))
	expectEqual(t, "count of the group's readers", len(f.reader.readers.Table.Broadcast.List), 0)
}

func TestRemovalOfADepartedMemberMarksItsNextRequest(t *testing.T) {
	for _, isRemovedByOther := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "Admin", "Other", "Leaver")
		admin, other, leaver := s.members[0], s.members[1], s.members[2]
		testutil.PanicOnError(leaver.LeaveGroup(id))
		if s.runOnly(leaver); isRemovedByOther {
			s.runOnly(other)
		}
		testutil.PanicOnError(admin.RemoveGroupMember(id, leaver.GetProfile().Member))
		s.runOnly(admin, leaver)
		s.requestToJoin(id, admin, leaver)
		expectEqual(t, "WasRemoved", s.getOnlyRequest(admin).WasRemoved, true)
	}
}
