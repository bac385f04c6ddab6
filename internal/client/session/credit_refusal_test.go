package session

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestCatchUpEndsOnASlowUplink(t *testing.T) {
	const uplinkSlots, roundCount = 20, 80
	returned, acceptedCount := newReturnedSchedule(120, func(*schedule) {}), 0
	for round := uint64(returnRound); round < returnRound+roundCount; round++ {
		if slotCount := returned.takeSlots(round, 0); slotCount > uplinkSlots {
			returned.refundCredit(round, slotCount, false)
		} else {
			acceptedCount++
		}
	}
	if returned.credit.slotCount != 0 || acceptedCount < roundCount*9/10 {
		t.Errorf("%d of %d submissions were in time and the credit is %d, expected 90%% and 0", acceptedCount, roundCount, returned.credit.slotCount)
	}
}

func TestBudgetRecoversWhenTheClockIsSetBack(t *testing.T) {
	current := newSchedule(defaultRates, false)
	current.takeSlots(returnRound+31*defaultRates.DayRounds, 0)
	current.takeSlots(returnRound, 0)
	if actual := current.CountBudgetSlots(current.budget, returnRound+1); actual < directory.DailyExtraSlots {
		t.Errorf("the budget has %d slots, expected at least %d", actual, directory.DailyExtraSlots)
	}
}
