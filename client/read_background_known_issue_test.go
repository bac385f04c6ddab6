package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/slots"
	"hushmarket.example/hush/internal/testutil"
)

// Each post follows the reading of the previous one, and so waits for a whole turn of the groups.
func TestDataSaverReadsFourQuietGroupsWithinThreeMinutesAtAnyTime(t *testing.T) {
	s := newSimulation(t)
	admin, saver := s.addMember("Admin"), s.addMember("Saver")
	var groupID string
	for range 4 {
		groupID = s.createGroup(admin, saver)
		s.runUntilIdle()
		saver.getGroup(groupID).HeardRound = 0 // The group is quiet.
	}
	testutil.PanicOnError(saver.SetDataUsage(DataSaver))
	saver.slotCount = 1
	s.runRounds(int(s.network.CountRounds(slots.MaxRepairDelay - time.Hour)))
	var checkErr error
	for endRound := s.round + s.network.CountRounds(2*time.Hour); s.round < endRound; {
		text, startRound := fmt.Sprint("post ", s.round), s.round
		admin.sendText(groupID, text)
		for !slices.Contains(saver.listTexts(groupID), text) && s.round < endRound {
			s.runRound()
		}
		if delay := s.network.CloseTime(s.round).Sub(s.network.CloseTime(startRound)); delay > 3*time.Minute {
			checkErr = fmt.Errorf("a post took %v, expected at most 3 minutes", delay)
		}
		saver.getGroup(groupID).HeardRound = 0 // The group is quiet again.
	}
	testutil.ExpectFailure(t, "with Data saver, posts are slower once in six hours", checkErr)
}
