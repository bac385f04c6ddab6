package directory

import "time"

// The slot schedule (I10) is defined in time, so that its cost to a member is the same at any round
// interval. Every client must use the same numbers, or the entry could tell them apart.
const (
	boostSlotsPerSecond = 16
	catchUpDuration     = 12 * time.Second
	// BackgroundPeriod is the time between two slots of a background member.
	BackgroundPeriod = 40 * time.Second
)

// Schedule is the slot schedule in a network's rounds.
type Schedule struct {
	// ForegroundSlots is a foreground member's number of onions in each round.
	ForegroundSlots int
	// SlotLimit is the most onions that one member may submit to one round, and the number during a boost.
	// It is from ForegroundSlots to MaxSlotsPerRound.
	SlotLimit int
	// DayRounds is the number of rounds in a day.
	DayRounds uint64
	// CatchUpRounds is the length of the burst that follows connecting.
	CatchUpRounds int
	// BackgroundRounds is the number of rounds in which a background member has one slot.
	BackgroundRounds uint64
}

func (n *Network) deriveSchedule() Schedule {
	foregroundSlots, backgroundRounds := int(n.Parameters.ForegroundSlots), n.CountRoundsCeil(BackgroundPeriod)
	slotLimit := min(max(int(boostSlotsPerSecond*n.RoundInterval/time.Second), foregroundSlots), MaxSlotsPerRound)
	return Schedule{
		ForegroundSlots:  foregroundSlots,
		SlotLimit:        slotLimit,
		DayRounds:        n.CountRoundsCeil(24 * time.Hour),
		CatchUpRounds:    int(n.CountRoundsCeil(catchUpDuration)),
		BackgroundRounds: backgroundRounds,
	}
}

// The entry publishes a slot allowance: the most slots that any member may use in AllowanceRounds
// rounds. It is from 1 to MaxSlotAllowance, which limits nobody.
const (
	AllowanceRounds  = 64
	MaxSlotAllowance = AllowanceRounds * MaxSlotsPerRound
)
