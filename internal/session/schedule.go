package session

import (
	"math/rand/v2"

	"hushmarket.example/hush/internal/directory"
)

// schedule decides how many slots a round has. Its fields are all that the number depends on (I10).
type schedule struct {
	directory.Schedule
	isBackground bool
	// catchUpRoundsLeft is set on coming online, and not on a failover.
	catchUpRoundsLeft int
	boostEnd          instant
	// divisor is the entry's slot divisor, at least 1.
	divisor uint32
	// phase spreads the members whose rate is not a whole number of slots per round over the rounds.
	phase uint32
}

func newSchedule(rates directory.Schedule, isBackground bool) schedule {
	return schedule{Schedule: rates, isBackground: isBackground, divisor: 1, phase: rand.Uint32()}
}

// takeSlots returns the number of slots in round, and counts the round against the catch-up burst.
func (s *schedule) takeSlots(round uint64, now instant) int {
	slotCount, periodRounds := uint64(s.ForegroundSlots), uint64(s.divisor)
	switch {
	case s.catchUpRoundsLeft > 0 || now < s.boostEnd:
		slotCount = uint64(s.SlotLimit)
	case s.isBackground:
		slotCount, periodRounds = 1, periodRounds*s.BackgroundRounds
	}
	s.catchUpRoundsLeft = max(s.catchUpRoundsLeft-1, 0)
	// Distribute slotCount evenly over the period.
	position := (round + uint64(s.phase)) % periodRounds
	return int((position+1)*slotCount/periodRounds - position*slotCount/periodRounds)
}
