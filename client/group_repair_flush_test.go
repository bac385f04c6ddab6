package client

import (
	"context"
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestRemovalHoldsOnceGroupRepairsAreFlushed(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed")
		admin, poster, removed, backupRound := s.members[0], s.members[1], s.members[2], s.round
		poster.isOffline, removed.isOffline = true, true
		for _, isEnabled := range []bool{true, false, true, false} {
			testutil.PanicOnError(admin.SetAnnouncementOnly(id, isEnabled))
			s.runUntilIdle()
		}
		testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
		s.runUntilIdle()
		loseRecords(s, backupRound)

		endedContext, cancel := context.WithCancel(t.Context())
		cancel()
		admin.slotCount = 1
		s.runUntil(func() bool { return admin.FlushGroupRepairs(endedContext) != nil })
		s.runUntil(func() bool { return admin.FlushGroupRepairs(endedContext) == nil })
		admin.isOffline = true
		poster.sendText(id, "after the removal")
		s.runOnly(poster, removed)
		s.expectTexts(removed, id)
	})
}

func TestRenewalIsWrittenOnceRepairsAreFlushed(t *testing.T) {
	s, post := postBeforeLateWelcome(t, 1)
	author, joiner := s.members[1], s.members[2]
	s.runOnly(s.members[0])
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	for _, m := range []*member{joiner, author} {
		m.isOffline = false
		s.runUntil(func() bool {
			return m.outbox.HasEntry(m.conversations.Table.ByID[schema.ParseID(post.ConversationID)], schema.RoutePost)
		})
		s.runUntil(func() bool { return m.FlushContactRepairs(endedContext) == nil })
		m.isOffline = true
	}
	s.runOnly(joiner)
	expectEqual(t, "the reporting time is whole", s.hasWholeReportingTime(joiner, post), true)
}
