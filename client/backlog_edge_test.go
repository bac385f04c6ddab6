package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestBacklogEndRoundSeparatesTheTextsAroundTheMissingOnes(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	ids := []string{contactID, groupID}
	for _, id := range ids {
		alice.sendText(id, "Before the absence")
	}
	s.runUntilIdle()
	bob.isOffline = true
	for _, id := range ids {
		s.sendBacklog(alice, id, 60)
		s.runUntilIdle()
	}
	s.returnOnLowData(bob, time.Hour, 1)
	for range 3 {
		s.runRounds(2)
		for _, id := range ids {
			messages, endRound := testutil.RequireValue(bob.ListMessages(id, Page{})), bob.findConversation(id).BacklogEndRound
			if endRound <= messages[0].Round || endRound > messages[1].Round {
				t.Errorf("BacklogEndRound is %d, expected a round in (%d, %d]", endRound, messages[0].Round, messages[1].Round)
			}
		}
	}
	s.runUntilIdle()
	for _, id := range ids {
		expectEqual(t, "BacklogEndRound at the end", bob.findConversation(id).BacklogEndRound, 0)
	}
}
