package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

var defaultRates = directory.Schedule{ForegroundSlots: 1, SlotLimit: 8, PeakSlots: 64, DayRounds: 172_800, CatchUpRounds: 24, BackgroundRounds: 64}

const returnRound = 10_000_000

// newReturnedSchedule returns the schedule of a member who has come online, and has received its indexes.
func newReturnedSchedule(offlineRounds uint64, configure func(*schedule)) *schedule {
	returned := newSchedule(defaultRates, false)
	configure(&returned)
	returned.startCatchUp(returnRound-offlineRounds, returnRound-1)
	returned.credit.indexRound = returnRound - 1
	return &returned
}

func TestCreditFollowsTheTimeOffline(t *testing.T) {
	normal, lowData, background := func(*schedule) {}, func(s *schedule) { s.isLowData = true }, func(s *schedule) { s.isBackground = true }
	for index, test := range []struct {
		offlineRounds uint64
		configure     func(*schedule)
		expected      int
	}{
		{0, normal, 0}, {10, normal, 80}, {120, normal, 640}, {7 * 172_800, normal, 1984}, {30 * 172_800, normal, 4096},
		{120, lowData, 120}, {7 * 172_800, lowData, 1984}, {7200, background, 112},
	} {
		if actual := newReturnedSchedule(test.offlineRounds, test.configure).credit.slotCount; actual != test.expected {
			t.Errorf("case %d: %d rounds offline earn %d slots, expected %d", index, test.offlineRounds, actual, test.expected)
		}
	}
}

func TestCreditWaitsForTheIndexAndForSpareCapacity(t *testing.T) {
	returned, round := newReturnedSchedule(172_800, func(*schedule) {}), uint64(returnRound)
	expectSlots := func(description string, expectedCount, expectedCredit int) {
		t.Helper()
		round++
		if actual := returned.takeSlots(round, 0); actual != expectedCount || returned.credit.slotCount != expectedCredit {
			t.Fatalf("%s: %d slots with credit %d, expected %d with %d", description, actual, returned.credit.slotCount, expectedCount, expectedCredit)
		}
	}
	returned.credit.indexRound--
	expectSlots("before the last index", 8, 832)
	returned.credit.indexRound++
	returned.allowance = 4 * directory.AllowanceRounds
	expectSlots("under an allowance", 4, 832)
	returned.allowance = directory.MaxSlotAllowance
	expectSlots("with spare capacity", 64, 768)
	returned.refundCredit(round, 64, true)
	expectSlots("after a refusal", 8, 824)
	round += 2 * minPeakPauseRounds
	expectSlots("after the pause", 64, 760)
}

func TestBoostEndsWithTheBudget(t *testing.T) {
	boosted, budget := newReturnedSchedule(30*172_800, func(s *schedule) { s.boostEnd = time.Hour }), directory.SlotBudget(0)
	var boostedCount int
	for round := uint64(returnRound); round < returnRound+7200; round++ {
		slotCount := boosted.takeSlots(round, 0)
		if slotCount < 1 || slotCount > defaultRates.CountBudgetSlots(budget, round) {
			t.Fatalf("round %d has %d slots, expected 1 to the entry's %d", round, slotCount, defaultRates.CountBudgetSlots(budget, round))
		}
		if budget = defaultRates.ChargeBudget(budget, round, slotCount); slotCount > 1 {
			boostedCount++
		}
	}
	// Even after the longest catch-up, the budget covers a flood of 5 minutes three times.
	if boostedCount < 1800 || boostedCount > 2400 {
		t.Errorf("the boost lasted %d rounds, expected 1800 to 2400", boostedCount)
	}
}

func TestFillOvertakesLongIndexes(t *testing.T) {
	d, order := dispatcher{workers: NewShared().handlerWorkers}, ""
	record := func(name string) func() error { return func() error { order += name; return nil } }
	isStarted, isQueued := make(chan struct{}), make(chan struct{})
	d.enqueueBulkCall(func() error { close(isStarted); <-isQueued; return nil }, true)
	<-isStarted
	d.enqueueBulkCall(record("1"), true)
	d.enqueueBulkCall(record("2"), false)
	d.enqueueCall(record("f"))
	close(isQueued)
	if err := d.drainCalls(); err != nil || order != "f12" {
		t.Fatalf("the order is %q with error %v, expected f12", order, err)
	}
}
