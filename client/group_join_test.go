package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestDataSaverReadsTheSnapshotAfterItsWelcome(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, saver := s.members[0], s.addMember("Saver")
	s.requestToJoin(id, admin, saver)
	testutil.PanicOnError(saver.SetDataUsage(DataSaver))
	saver.slotCount = 1
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runUntil(admin.status.isFlushed)
	admin.sendText(id, "first")
	s.expectWithin("the join", 3*time.Minute, func() bool { return saver.findConversation(id).State == ConversationActive })
	s.expectWithin("the first post", 3*time.Minute, func() bool { return len(saver.listTexts(id)) == 1 })
}

// The members' announcements precede the post, and the new member's own takes two slots.
func TestDataSaverReadsAPostWithinThreeMinutesOfItsJoin(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Second", "Third")
	admin, saver := s.members[0], s.addMember("Saver")
	s.requestToJoin(id, admin, saver)
	testutil.PanicOnError(saver.SetDataUsage(DataSaver))
	saver.slotCount = 1
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runUntil(func() bool { return saver.findConversation(id).State == ConversationActive })
	admin.sendText(id, "first")
	roundCount := s.runUntil(func() bool { return len(saver.listTexts(id)) == 1 })
	expectGroupIssue(t, "with Data saver, a post right after a join takes over 3 minutes",
		uint64(roundCount) <= s.network.CountRounds(3*time.Minute), true)
}
