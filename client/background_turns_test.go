package client

import (
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestLongTextOfABackgroundMemberTakesTurns(t *testing.T) {
	for _, work := range []string{"incoming text", "report", "post"} {
		for _, isLongPost := range []bool{false, true} {
			s, saver, peer, chatID := newContactPair(t)
			third := s.addMember("Third")
			longID, groupID := s.connectContacts(third, saver), ""
			if isLongPost {
				longID = s.createGroup(third, saver)
			}
			if work == "post" {
				groupID = s.createGroup(peer, saver)
			}
			threat := peer.sendText(chatID, "threat")
			s.runUntilIdle()
			saver.SetBackground(true)
			saver.slotCount = 1
			countTurns := func(isComplete func() bool) (turnCount int) {
				for ; !isComplete() && turnCount < 100; turnCount++ {
					s.runRounds(int(s.network.Schedule.BackgroundRounds))
				}
				return turnCount
			}
			long := saver.sendText(longID, strings.Repeat("x", MaxTextSize))
			s.runRounds(2 * int(s.network.Schedule.BackgroundRounds))
			var turnCount int
			switch work {
			case "incoming text":
				peer.sendText(chatID, "short")
				turnCount = countTurns(func() bool { return slices.Contains(saver.listTexts(chatID), "short") })
			case "report":
				testutil.RequireValue(saver.SubmitReport(threat.ID, CategoryThreat))
				turnCount = countTurns(func() bool { return len(s.intake) > 0 })
			case "post":
				saver.sendText(groupID, "short")
				turnCount = countTurns(func() bool { return slices.Contains(peer.listTexts(groupID), "short") })
			}
			longTurnCount := countTurns(func() bool { return slices.Contains(third.listTexts(longID), long.Text) })
			if turnCount > 10 || longTurnCount > 80 {
				t.Errorf("isLongPost=%v: the %s took %d turns and the long text %d more, expected at most 10 and 80",
					isLongPost, work, turnCount, longTurnCount)
			}
		}
	}
}
