package entrystate

import (
	"bytes"
	"maps"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// pruneIntervalRounds is the number of rounds between two scans for full budgets.
const pruneIntervalRounds = 64

// budgetLedger holds the slot budgets that are not full, so a member is absent at most a day after
// exceeding the foreground rate. It is a function of the log, and Apply never refuses because of it:
// rounds stay independent of each other, as Snapshot requires. Replicas check it before they propose.
type budgetLedger struct {
	schedule directory.Schedule
	budgets  map[MemberKey]directory.SlotBudget
	// appliedIndex is that of the last command that budgets includes. Replay after a snapshot starts earlier.
	appliedIndex uint64
}

// chargeSlots takes an admission of slotCount slots, after which the member has roundSlotCount in round.
func (l *budgetLedger) chargeSlots(member MemberKey, round uint64, slotCount, roundSlotCount int) {
	budget, isListed := l.budgets[member]
	if l.schedule.IsBudgetFull(budget, round) {
		if roundSlotCount <= l.schedule.ForegroundSlots {
			if isListed {
				delete(l.budgets, member)
			}
			return // The next round's refill covers them.
		}
		slotCount = roundSlotCount
	}
	l.budgets[member] = l.schedule.ChargeBudget(budget, round, slotCount)
}

// pruneBudgets takes a change of the released round.
func (l *budgetLedger) pruneBudgets(previousRound, releasedRound uint64) {
	if previousRound/pruneIntervalRounds < releasedRound/pruneIntervalRounds {
		maps.DeleteFunc(l.budgets, func(_ MemberKey, budget directory.SlotBudget) bool {
			return l.schedule.IsBudgetFull(budget, releasedRound)
		})
	}
}

func (l *budgetLedger) saveBudgets(state *hushpb.EntryShardState) {
	state.BudgetIndex = l.appliedIndex
	for member, budget := range l.budgets {
		state.Budgets = append(state.Budgets, &hushpb.EntryShardState_Budget{MemberKey: member[:], SlotBudget: uint64(budget)})
	}
	// Equal states must give equal snapshots.
	slices.SortFunc(state.Budgets, func(a, b *hushpb.EntryShardState_Budget) int { return bytes.Compare(a.MemberKey, b.MemberKey) })
}

func (l *budgetLedger) restoreBudgets(state *hushpb.EntryShardState) {
	l.appliedIndex, l.budgets = state.BudgetIndex, make(map[MemberKey]directory.SlotBudget, len(state.Budgets))
	for _, saved := range state.Budgets {
		var member MemberKey
		copy(member[:], saved.MemberKey)
		l.budgets[member] = directory.SlotBudget(saved.SlotBudget)
	}
}

// GetBudget returns the member's slot budget.
func (s *Shard) GetBudget(member MemberKey) directory.SlotBudget {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.budgets[member]
}

// ExceedsBudget reports whether the member's budget does not cover c. Submissions that are proposed
// concurrently can overdraw a budget, by at most Schedule.SlotLimit for each open round.
func (s *Shard) ExceedsBudget(c *Submission) bool {
	return c.SlotCount > s.schedule.CountBudgetSlots(s.GetBudget(c.Member), c.Round)
}
