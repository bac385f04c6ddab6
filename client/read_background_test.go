package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestDataSaverReadsAnyNumberOfQuietGroupsWithinThreeMinutes(t *testing.T) {
	for _, groupCount := range []int{1, 4, 10} {
		t.Run(fmt.Sprint(groupCount), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t)
			admin, saver := s.addMember("Admin"), s.addMember("Saver")
			var groupIDs []string
			for range groupCount {
				groupIDs = append(groupIDs, s.createGroup(admin, saver))
			}
			testutil.PanicOnError(saver.SetDataUsage(DataSaver))
			saver.slotCount = 1
			s.runFor(time.Hour)
			clear(saver.operationCount)
			s.runFor(time.Hour)
			expectEqual(t, "the number of reads in a quiet hour", saver.operationCount[onion.OperationRead], 0)
			// The steps have no common period with the slots or the digests.
			for step := range 24 {
				s.runRounds(1201 + 37*step)
				id, text := groupIDs[step%groupCount], fmt.Sprint("post ", step)
				admin.sendText(id, text)
				s.expectWithin(text, 3*time.Minute, func() bool { return slices.Contains(saver.listTexts(id), text) })
				if step%4 == 0 {
					own := saver.sendText(groupIDs[(step+1)%groupCount], "own")
					s.expectWithin("the member's own post", 3*time.Minute, func() bool { return saver.getState(own) == MessageDelivered })
				}
			}
		})
	}
}
