package directory

// DailyExtraSlots is how many slots a member may use each day beyond the foreground rate, for boosts and
// catch-ups together. It is also the most that a member can save up. See journal/catch-up.md.
const DailyExtraSlots = 16_384

// SlotBudget is one member's token bucket, which the entry enforces and the client mirrors. It holds
// DailyExtraSlots and one round's foreground slots. Each round refills it with the foreground slots and
// its share of DailyExtraSlots. The zero value is full.
//
// The value is the total refill, since round 0, at which the bucket is full again, in slots per Schedule.DayRounds.
type SlotBudget uint64

func (s Schedule) computeRefill(round uint64) SlotBudget {
	return SlotBudget(round * (uint64(s.ForegroundSlots)*s.DayRounds + DailyExtraSlots))
}

// ChargeBudget returns budget after the use of slotCount slots in round. It may be overdrawn.
func (s Schedule) ChargeBudget(budget SlotBudget, round uint64, slotCount int) SlotBudget {
	return max(budget, s.computeRefill(round)) + SlotBudget(uint64(slotCount)*s.DayRounds)
}

// IsBudgetFull reports whether budget is equivalent to the zero value from round on.
func (s Schedule) IsBudgetFull(budget SlotBudget, round uint64) bool {
	return budget <= s.computeRefill(round)
}

// CountBudgetSlots returns how many slots budget permits in round.
func (s Schedule) CountBudgetSlots(budget SlotBudget, round uint64) int {
	capacity := uint64(DailyExtraSlots + s.ForegroundSlots)
	debt := uint64(budget - min(budget, s.computeRefill(round)))
	if debt >= capacity*s.DayRounds {
		return 0
	}
	return int((capacity*s.DayRounds - debt) / s.DayRounds)
}
