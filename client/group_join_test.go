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
