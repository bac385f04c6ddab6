package session

import (
	"math/rand/v2"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// schedule decides how many slots a round has. Its fields are all that the number depends on (I10).
type schedule struct {
	directory.Schedule
	isBackground, isLowData bool
	// catchUpRoundsLeft is set on coming online, and not on a failover.
	catchUpRoundsLeft int
	boostEnd          instant
	credit            catchUpCredit
	// minOfflineRounds is the argument of Session.SetAbsence, until the next catch-up.
	minOfflineRounds uint64
	// budget mirrors the entry's. It counts refused slots too, so it is never the more generous one.
	budget directory.SlotBudget
	// chargedRound is the round of the last call of takeSlots.
	chargedRound uint64
	// allowance is the entry's slot allowance, from 1 to directory.MaxSlotAllowance.
	allowance uint32
	// phase spreads the members whose rate is not a whole number of slots per round over the rounds.
	phase uint32
}

func newSchedule(rates directory.Schedule, isBackground bool) schedule {
	return schedule{Schedule: rates, isBackground: isBackground, allowance: directory.MaxSlotAllowance, phase: rand.Uint32()}
}

// countScheduledSlots returns the number of slots in a submission without an allowance, and how many rounds apart those are.
func (s *schedule) countScheduledSlots(now instant) (slotCount int, periodRounds uint64) {
	switch {
	case s.catchUpRoundsLeft > 0 || now < s.boostEnd:
		return s.SlotLimit, 1
	case s.isBackground:
		return 1, s.BackgroundRounds
	default:
		return s.ForegroundSlots, 1
	}
}

// takeSlots returns the number of slots in round, and counts the round against the catch-up and the budget.
func (s *schedule) takeSlots(round uint64, now instant) int {
	if round < s.chargedRound {
		s.budget = 0 // It was charged by a clock that was ahead. A refusal would bring the entry's value.
	}
	s.chargedRound = round
	budgetCount := s.CountBudgetSlots(s.budget, round)
	if budgetCount < s.SlotLimit {
		s.catchUpRoundsLeft, s.boostEnd = 0, 0
	}
	scheduledCount, periodRounds := s.countScheduledSlots(now)
	slotCount := min(uint64(scheduledCount)*directory.AllowanceRounds, uint64(s.allowance))
	periodRounds *= directory.AllowanceRounds
	s.catchUpRoundsLeft = max(s.catchUpRoundsLeft-1, 0)
	// Distribute slotCount evenly over the period.
	position := (round + uint64(s.phase)) % periodRounds
	takenCount := int((position+1)*slotCount/periodRounds - position*slotCount/periodRounds)
	takenCount = max(takenCount, s.takeCredit(round, budgetCount))
	s.budget = s.ChargeBudget(s.budget, round, takenCount)
	return takenCount
}

// countEmptyRounds returns the number of consecutive rounds without a slot from firstRound on, up to memberlink.MaxIndexDelayRounds.
func (s *schedule) countEmptyRounds(firstRound uint64, now instant) (count uint64) {
	for future := *s; count < memberlink.MaxIndexDelayRounds && future.takeSlots(firstRound+count, now) == 0; {
		count++
	}
	return count
}
