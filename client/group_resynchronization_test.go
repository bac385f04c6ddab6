package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// acceptBriefLoss is acceptLossWithIndexGap with an outage that is shorter than schema.MinInterruption.
func (s *simulation) acceptBriefLoss(backupRound uint64) {
	lastRound := s.round
	s.acceptLossWithIndexGap(backupRound)
	s.round, s.losses[len(s.losses)-1].AnnouncedRound = lastRound, lastRound+1
}

// After four further losses, the member no longer reads the lost change, and so gets a snapshot while its backlog is unread.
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
	for range 5 {
		s.runOnly(admin)
		s.acceptBriefLoss(backupRound)
		s.runOnly(admin)
		backupRound = s.round
		s.runRounds(8)
	}
	s.runOnly(admin, absent)
	expectEqual(t, "has resynchronized", absent.hasNoticeKind(NoticeResynchronized), true)
	s.expectTexts(absent, id, admin.listTexts(id)...)
	expectEqual(t, "the number of votes", absent.getMessage(poll).Poll.Options[0].VoteCount, 1)
}
