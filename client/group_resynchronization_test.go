package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestAbsentMemberReadsAChangeThatWasLostBeforeManyAborts(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Absent")
	admin, removed, absent := s.members[0], s.members[1], s.members[2]
	s.runOnly(admin)
	for _, change := range []func() error{
		func() error { return admin.RemoveGroupMember(id, removed.GetProfile().Member) },
		func() error { return admin.SetGroupDescription(id, "second") },
	} {
		backupRound := s.round
		testutil.PanicOnError(change())
		s.runOnly(admin)
		s.rollBackServers(backupRound)
		s.runRounds(4)
		s.runOnly(admin)
		for range 6 {
			s.skipTime(5 * time.Second)
			s.runRounds(4)
		}
	}
	s.sendDelivered(admin, id, "after the removal")
	s.runOnly(admin, absent)
	s.expectTexts(absent, id, "after the removal")
	expectEqual(t, "the roster", absent.describeRoster(id), admin.describeRoster(id))
}

// No member repeats the lost change, so the absent one gets a snapshot while its backlog is unread.
func TestResynchronizationKeepsUnreadPostsAndVotes(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Absent")
	admin, poster, absent := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(absent.SetDataUsage(DataLow))
	s.runUntilIdle()
	absent.hasLowDataFrames, absent.slotCount = true, 1
	testutil.PanicOnError(admin.SetGroupDescription(id, "first"))
	s.runOnly(admin, poster)
	poll := poster.createPoll(id)
	for index := range 120 {
		poster.sendText(id, fmt.Sprint("post ", index))
	}
	s.runOnly(admin, poster)
	admin.castVote(poll, 1)
	s.runOnly(admin, poster)
	backupRound := s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, poster.GetProfile().Member))
	s.runOnly(admin)
	s.deleteRetainedChanges(id)
	s.restoreServers(backupRound)
	s.runOnly(admin)
	s.runOnly(admin, absent)
	expectEqual(t, "has resynchronized", absent.hasNoticeKind(NoticeResynchronized), true)
	s.expectTexts(absent, id, admin.listTexts(id)...)
	expectEqual(t, "the number of votes", absent.getMessage(poll).Poll.Options[0].VoteCount, 1)
}
