package session

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
)

var defaultRates = directory.Schedule{ForegroundSlots: 1, SlotLimit: 8, DayRounds: 172_800, CatchUpRounds: 24, BackgroundRounds: 80}

const returnRound = 10_000_000

// listSlots returns the offsets of the rounds of each write and read slot of a member who comes online, without its waves.
func listSlots(tested schedule, duration time.Duration) (writeOffsets, readOffsets []int) {
	tested.startCatchUp(0, returnRound, returnRound-1)
	for offset := range int(duration / testRoundInterval) {
		round, now := returnRound+uint64(offset), time.Duration(offset)*testRoundInterval
		writeOffsets = append(writeOffsets, slices.Repeat([]int{offset}, tested.takeSlots(round, now))...)
		readOffsets = append(readOffsets, slices.Repeat([]int{offset}, tested.countReadSlots(round, now))...)
	}
	return writeOffsets, readOffsets
}

// A cover slot shares its submission's refusal, so coming online must add none to the write class.
func TestComingOnlineAddsOnlyReadSlots(t *testing.T) {
	writeOffsets, readOffsets := listSlots(newSchedule(defaultRates, testRoundInterval, false), time.Minute)
	if len(writeOffsets) != 120 || len(readOffsets) != 120+15*12 {
		t.Errorf("the first minute has %d write and %d read slots, expected 120 and %d", len(writeOffsets), len(readOffsets), 120+15*12)
	}
}

func TestLowDataKeepsItsPhaseUnderAnyAllowance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tested := newSchedule(defaultRates, testRoundInterval, false)
		tested.isLowData, tested.phase, tested.allowance = true, rapid.Uint32().Draw(t, "phase"), rapid.Uint32Range(1, 128).Draw(t, "allowance")
		writeOffsets, readOffsets := listSlots(tested, directory.AllowanceRounds*lowDataInterval)
		if expected := min(int(tested.allowance), directory.AllowanceRounds); len(writeOffsets) != expected || len(readOffsets) != 32 {
			t.Fatalf("there are %d write and %d read slots, expected %d and 32", len(writeOffsets), len(readOffsets), expected)
		}
		if slices.ContainsFunc(writeOffsets, func(offset int) bool { return offset%2 != readOffsets[0]%2 }) ||
			slices.ContainsFunc(readOffsets, func(offset int) bool { return offset%4 != readOffsets[0] }) {
			t.Fatalf("the write slots are at %v and the read slots at %v, expected one phase", writeOffsets, readOffsets)
		}
	})
}

func TestEachLowDataFrameHasAPageOrAWholeReply(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tested := newSchedule(defaultRates, testRoundInterval, false)
		tested.isLowData, tested.phase = true, rapid.Uint32().Draw(t, "phase")
		for round := uint64(returnRound); round < returnRound+8; round++ {
			if tested.takeSlots(round, 0) > 0 && tested.acceptsReads(round, 0) == (tested.countReadSlots(round, 0) > 0) {
				t.Fatalf("round %d has %d read slots, and acceptsReads is %t", round, tested.countReadSlots(round, 0), tested.acceptsReads(round, 0))
			}
		}
	})
}

func TestBackgroundMemberWaitsForATenthOfItsTimeOnline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tested := newSchedule(defaultRates, testRoundInterval, true)
		tested.phase = rapid.Uint32().Draw(t, "phase")
		writeOffsets, readOffsets := listSlots(tested, time.Hour)
		for index, offset := range writeOffsets[1:] {
			// The change to the background's period of 80 rounds is the only one that does not keep the phase.
			if gap := offset - writeOffsets[index]; gap > max(3, offset/10) && offset < 960 || gap > 128 {
				t.Fatalf("the slot at round %d follows a gap of %d rounds", offset, gap)
			}
		}
		if len(writeOffsets) > 90+50 || len(readOffsets) > 60 {
			t.Fatalf("the first hour has %d write and %d read slots, expected at most 140 and 60", len(writeOffsets), len(readOffsets))
		}
	})
}

func TestBoostEndsWithTheBudget(t *testing.T) {
	boosted, budget := newSchedule(defaultRates, testRoundInterval, false), directory.SlotBudget(0)
	boosted.boostEnd = time.Hour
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
	// The budget covers a flood of 5 minutes three times.
	if boostedCount < 1800 || boostedCount > 2400 {
		t.Errorf("the boost lasted %d rounds, expected 1800 to 2400", boostedCount)
	}
}

func TestBudgetRecoversWhenTheClockIsSetBack(t *testing.T) {
	current := newSchedule(defaultRates, testRoundInterval, false)
	current.takeSlots(returnRound+31*defaultRates.DayRounds, 0)
	current.takeSlots(returnRound, 0)
	if actual := current.CountBudgetSlots(current.budget, returnRound+1); actual < directory.DailyExtraSlots {
		t.Errorf("the budget has %d slots, expected at least %d", actual, directory.DailyExtraSlots)
	}
}

func TestAllowanceOmitsAComputersReadSlotsWithItsFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tested := newSchedule(defaultRates, testRoundInterval, false)
		tested.phase, tested.allowance = rapid.Uint32().Draw(t, "phase"), rapid.Uint32Range(1, 128).Draw(t, "allowance")
		writeOffsets, readOffsets := listSlots(tested, time.Minute)
		if len(writeOffsets) == 0 || !slices.Equal(writeOffsets, slices.Compact(readOffsets)) {
			t.Fatalf("the write slots are at %v and the read slots at %v, expected the same times", writeOffsets, readOffsets)
		}
	})
}

func TestEmptyRoundsFollowTheAllowance(t *testing.T) {
	for allowance, expected := range map[uint32]uint64{directory.MaxSlotAllowance: 0, 64: 0, 32: 1, 16: 3, 1: 16} {
		// With rounds this short, no read slot is among the first.
		throttled := newSchedule(directory.Schedule{ForegroundSlots: 1, DayRounds: 1024}, 10*time.Millisecond, false)
		if throttled.allowance = allowance; throttled.countEmptyRounds(0, 0) != expected {
			t.Errorf("allowance %d gives %d empty rounds, expected %d", allowance, throttled.countEmptyRounds(0, 0), expected)
		}
	}
}
