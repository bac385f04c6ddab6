package client

import (
	"errors"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// Without a boot clock, a forward step cannot be told from a sleep under a clock that was already fast.
func TestBlockBeforeAClockStepOutranksTheLostProfilesUnblocking(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup, member := bob.takeBackup(), alice.GetProfile().Member
	s.skipTime(24 * time.Hour)
	testutil.PanicOnError(bob.SetBlocked(member, false))
	s.runUntilIdle()
	bob.isOffline = true
	bob = s.restoreItems(backup)
	testutil.PanicOnError(bob.SetBlocked(member, true))
	s.setClockError(bob, 5*time.Hour)
	s.runUntilIdle()
	var checkErr error
	if len(testutil.RequireValue(bob.ListBlocked())) == 0 {
		checkErr = errors.New("the block has ended")
	}
	testutil.ExpectFailure(t, "a clock step before the first connection can undo a restored profile's choice", checkErr)
}
