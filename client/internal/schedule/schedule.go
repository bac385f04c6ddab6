// Package schedule decides which work gets the slots of a round. The session decides how many there are (I10).
//
// Work is divided into flows: the reads of one channel, the writes of one conversation, the reports
// that await a verdict, or those that await a resolution. Flows take turns, the one that has waited
// longest first, so a long message or a flooding contact delays a short message by one turn.
// Interactive flows precede bulk flows, except that these get one slot after waiting for MaxStarvedRounds.
// A deferred flow, such as that of a flooded channel, gets only the slots that no other flow uses.
package schedule

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// MaxStarvedRounds is the most consecutive rounds in which the bulk flows have work and get no slot.
const MaxStarvedRounds = 3

// Scheduler holds the tasks of a round until its outcome. The zero value is ready to use. It is not safe for concurrent use.
type Scheduler struct {
	// plans holds the rounds that have tasks and no outcome yet.
	plans             []*Plan
	starvedRoundCount int
}

// FillRound returns at most slotCount slots for round, and reorders flows and deferred. Unless startSpareTask is
// nil, it is offered one slot that no flow uses.
func (s *Scheduler) FillRound(round uint64, keys *directory.Directory, slotCount int, flows, deferred []Flow, startSpareTask func(round uint64) *Task) []session.Slot {
	if len(flows)+len(deferred) == 0 && startSpareTask == nil {
		s.starvedRoundCount = 0
		return nil
	}
	slices.SortStableFunc(flows, compareWaits)
	slices.SortStableFunc(deferred, compareWaits)
	plan := &Plan{Round: round, Keys: keys}
	if isUrgent := func(flow Flow) bool { return flow.IsUrgent }; slices.ContainsFunc(flows, isUrgent) {
		plan.serveFlows(slices.DeleteFunc(slices.Clone(flows), func(flow Flow) bool { return !isUrgent(flow) }), false, (slotCount+1)/2)
	}
	isBulkServed := s.starvedRoundCount >= MaxStarvedRounds && plan.serveFlows(flows, true, min(slotCount, len(plan.tasks)+1))
	plan.serveFlows(flows, false, slotCount)
	hasBulkFlow := slices.ContainsFunc(flows, func(flow Flow) bool { return flow.IsBulk })
	if s.starvedRoundCount++; !hasBulkFlow || isBulkServed || len(plan.tasks) < slotCount {
		s.starvedRoundCount = 0
	}
	plan.serveFlows(flows, true, slotCount)
	plan.serveFlows(deferred, true, slotCount)
	if startSpareTask != nil && len(plan.tasks) < slotCount {
		if task := startSpareTask(round); task != nil {
			plan.tasks = append(plan.tasks, task)
		}
	}
	if len(plan.tasks) == 0 {
		return nil
	}
	s.plans = append(s.plans, plan)
	slots := make([]session.Slot, len(plan.tasks))
	for i, task := range plan.tasks {
		slots[i] = task.Slot
	}
	return slots
}

func compareWaits(a, b Flow) int {
	return cmp.Compare(max(a.ReadyRound, *a.ServedRound), max(b.ReadyRound, *b.ServedRound))
}

// ApplyReceipt tells the tasks of round that the entry has stored their onions.
func (s *Scheduler) ApplyReceipt(round uint64) {
	for _, task := range s.listTasks(round) {
		if task.HandleReceipt != nil {
			task.HandleReceipt()
		}
	}
}

// MarkOverdue tells the tasks of round that their results are late.
func (s *Scheduler) MarkOverdue(round uint64) {
	for _, task := range s.listTasks(round) {
		if task.HandleOverdue != nil {
			task.HandleOverdue()
		}
	}
}

// MarkAllOverdue is MarkOverdue for every round without an outcome.
func (s *Scheduler) MarkAllOverdue() {
	for _, plan := range s.plans {
		s.MarkOverdue(plan.Round)
	}
}

// FinishRound ends the tasks of round. results is nil if no replies arrived. handleReply precedes each authentic result.
func (s *Scheduler) FinishRound(round uint64, results []onion.Result, handleReply func(round uint64)) {
	for i, task := range s.listTasks(round) {
		result := &onion.Result{}
		if i < len(results) && results[i].Kind != onion.ResultNone {
			result = &results[i]
			handleReply(round)
		}
		task.HandleResult(result)
	}
	s.plans = slices.DeleteFunc(s.plans, func(plan *Plan) bool { return plan.Round == round })
}

// AbandonRounds ends every round without its replies.
func (s *Scheduler) AbandonRounds() {
	for len(s.plans) > 0 {
		s.FinishRound(s.plans[0].Round, nil, nil)
	}
}

func (s *Scheduler) listTasks(round uint64) []*Task {
	for _, plan := range s.plans {
		if plan.Round == round {
			return plan.tasks
		}
	}
	return nil
}
