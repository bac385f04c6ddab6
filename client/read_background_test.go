package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/slots"
	"hushmarket.example/hush/internal/testutil"
)

// With a slot in 40 s, four groups are the most that 3 minutes can cover.
func TestDataSaverReadsQuietGroupsInTurn(t *testing.T) {
	for groupCount, limit := range map[int]time.Duration{1: 3 * time.Minute, 4: 3 * time.Minute, 10: 7 * time.Minute} {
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
			var longest, longestOwn time.Duration
			measureStep := func(description string, limit time.Duration, condition func() bool) time.Duration {
				start := s.round
				s.expectWithin(description, limit, condition)
				return s.network.CloseTime(s.round).Sub(s.network.CloseTime(start))
			}
			repairRound := s.round + s.network.CountRounds(slots.MaxRepairDelay-limit)
			// The steps have no common period with the slots or the probes of all channels.
			for step := range 24 {
				s.runRounds(1201 + 37*step)
				id, text := groupIDs[step%groupCount], fmt.Sprint("post ", step)
				admin.sendText(id, text)
				postLimit := limit
				if s.round >= repairRound { // The postponed probes then take one slot for each group.
					postLimit += time.Duration(groupCount) * 40 * time.Second
				}
				longest = max(longest, measureStep(text, postLimit, func() bool { return slices.Contains(saver.listTexts(id), text) }))
				saver.getGroup(id).HeardRound = 0 // The group is quiet again.
				if step%4 == 0 {
					own := saver.sendText(groupIDs[(step+1)%groupCount], "own")
					longestOwn = max(longestOwn, measureStep("the member's own post", 3*time.Minute, func() bool {
						return saver.getState(own) == MessageDelivered
					}))
				}
			}
			t.Logf("the slowest post took %v, and the slowest own post %v", longest, longestOwn)
		})
	}
}
