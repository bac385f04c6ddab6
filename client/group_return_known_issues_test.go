package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestReturningMemberReadsManyExpiredChangesWithoutDelay(t *testing.T) {
	const catchUpCredit, maxChangeDuration = 4096, 5 * time.Second // catchUpCredit is maxCreditLimit of package session.
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader, schedule := s.members[0], s.members[1], s.network.Schedule
	s.runOnly(admin)
	for range 71 {
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
		s.runUntilIdle()
	}
	s.skipDaysWithExpiry(17)
	s.skipDaysWithExpiry(17)
	reader.env.Clock.IndexRound = s.round // The indexes would show the skipped days as interruptions.
	reader.isOffline, reader.env.Connection.Status.SyncRound, reader.slotCount = false, s.round, catchUpSlotCount
	s.runRounds(catchUpCredit / catchUpSlotCount) // The simulation has no slot schedule.
	reader.slotCount = schedule.ForegroundSlots
	var err error
	for reader.getGroup(id).State.Key != admin.getGroup(id).State.Key {
		previousKey := reader.getGroup(id).State.Key
		roundCount := s.runUntil(func() bool { return reader.getGroup(id).State.Key != previousKey })
		if duration := time.Duration(roundCount) * s.network.RoundInterval; duration > maxChangeDuration {
			err = fmt.Errorf("a change takes %v to read, expected at most %v", duration, maxChangeDuration)
		}
	}
	testutil.ExpectFailure(t, "missed changes beyond the catch-up credit are read slowly", err)
}
