// Package schedule decides which work gets the slots of a round. The session decides how many there are (I10).
//
// Work is divided into flows: the reads of one channel, the writes of one conversation, the reports
// that await a verdict, or those that await a resolution. Flows take turns, the one that has waited
// longest first, so a long message or a flooding contact delays a short message by one turn.
// Interactive flows precede bulk flows, except that these get one slot after waiting for MaxStarvedRounds.
// The read slots are filled first, and then the write slots, each class with its own turns.
// A deferred flow, such as that of a flooded channel or a download, gets the slots that no other flow uses, and one after
// maxDeferredRounds without any. A member on low data has too few slots for strict priorities: see frame_value.go.
package schedule

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// MaxStarvedRounds is the most consecutive rounds in which the bulk flows have work and get no slot.
const MaxStarvedRounds = 3

// maxDeferredRounds is the most consecutive full rounds in which the deferred flow that has waited longest gets no slot.
const maxDeferredRounds = 15

// Scheduler holds the tasks of a round until its outcome. The zero value is ready to use. It is not safe for concurrent use.
type Scheduler struct {
	// plans holds the rounds that have tasks and no outcome yet.
	plans                                   []*Plan
	starvedRoundCounts, deferredRoundCounts [onion.ClassCount]int
	frames                                  frameQueue
	// newestAsOf is the greatest Result.AsOf that a task has got.
	newestAsOf uint64
}

// FillRound returns at most offer.SlotCounts slots, and reorders flows and deferred.
func (s *Scheduler) FillRound(offer session.Offer, flows, deferred []Flow) (slots session.Slots) {
	if len(flows)+len(deferred) == 0 {
		clear(s.starvedRoundCounts[:])
		clear(s.deferredRoundCounts[:])
		clear(s.frames.startFrames)
		return slots
	}
	slices.SortStableFunc(flows, compareWaits)
	slices.SortStableFunc(deferred, compareWaits)
	pages := &Plan{Round: offer.Round, Keys: offer.Keys, Class: onion.ClassRead, AcceptsReads: true, minAsOf: s.newestAsOf}
	writes := &Plan{Round: offer.Round, Keys: offer.Keys, Class: onion.ClassWrite, minAsOf: s.newestAsOf}
	if offer.PrefersWrites {
		s.fillFrame(offer, pages.CountPageRecords(), pages, writes, flows, deferred)
	} else {
		s.fillPlan(pages, offer.SlotCounts[onion.ClassRead], flows, deferred)
		writes.AcceptsReads = acceptsReads(offer, pages)
		s.fillPlan(writes, offer.SlotCounts[onion.ClassWrite], flows, deferred)
	}
	if writes.AcceptsReads { // The last slots may be a boost's, which the entry refuses first.
		reads := slices.DeleteFunc(slices.Clone(writes.tasks), func(task *Task) bool { return !isRead(task) })
		writes.tasks = append(slices.DeleteFunc(writes.tasks, isRead), reads...)
	}
	pages.tasks = slices.DeleteFunc(pages.tasks, func(task *Task) bool { return task.isReservation })
	for _, plan := range []*Plan{pages, writes} {
		for _, task := range plan.tasks {
			slots[plan.Class] = append(slots[plan.Class], task.Slot)
		}
		if len(plan.tasks) > 0 {
			s.plans = append(s.plans, plan)
		}
	}
	return slots
}

// acceptsReads reports whether a write slot of offer may read beside the tasks of pages.
func acceptsReads(offer session.Offer, pages *Plan) bool {
	mayFillPage := slices.ContainsFunc(pages.tasks, func(task *Task) bool { return !task.IsPartialPage })
	return offer.AcceptsReads && (!offer.OverlaysReply || !mayFillPage)
}

func (s *Scheduler) fillPlan(plan *Plan, slotCount int, flows, deferred []Flow) {
	if slotCount == 0 {
		return
	}
	flows, deferred = plan.selectFlows(flows), plan.selectFlows(deferred)
	starvedRoundCount, deferredRoundCount := &s.starvedRoundCounts[plan.Class], &s.deferredRoundCounts[plan.Class]
	if *deferredRoundCount++; *deferredRoundCount > maxDeferredRounds {
		*deferredRoundCount = 0
		plan.serveFlows(slices.DeleteFunc(slices.Clone(deferred), func(flow Flow) bool { return flow.IsSpare }), true, 1)
	}
	if isUrgent := func(flow Flow) bool { return flow.IsUrgent }; slices.ContainsFunc(flows, isUrgent) {
		plan.serveFlows(slices.DeleteFunc(slices.Clone(flows), func(flow Flow) bool { return !isUrgent(flow) }), false, (slotCount+1)/2)
	}
	isBulkServed := *starvedRoundCount >= MaxStarvedRounds && plan.serveFlows(flows, true, min(slotCount, len(plan.tasks)+1))
	plan.serveFlows(flows, false, slotCount)
	hasBulkFlow := slices.ContainsFunc(flows, func(flow Flow) bool { return flow.IsBulk })
	if *starvedRoundCount++; !hasBulkFlow || isBulkServed || len(plan.tasks) < slotCount {
		*starvedRoundCount = 0
	}
	plan.serveFlows(flows, true, slotCount)
	plan.serveFlows(slices.DeleteFunc(slices.Clone(deferred), func(flow Flow) bool { return flow.IsSpare || flow.IsIdle }), true, slotCount)
	plan.serveFlows(slices.DeleteFunc(slices.Clone(deferred), func(flow Flow) bool { return flow.IsIdle }), true, slotCount)
	if len(plan.tasks) < slotCount {
		*deferredRoundCount = 0
	}
	plan.serveFlows(deferred, true, slotCount)
}

func compareWaits(a, b Flow) int {
	return cmp.Compare(max(a.ReadyRound, *a.ServedRound), max(b.ReadyRound, *b.ServedRound))
}

// ApplyReceipt tells the tasks that receipt covers that the entry has stored their onions.
func (s *Scheduler) ApplyReceipt(receipt session.Receipt) {
	for index, task := range s.findPlan(onion.ClassWrite, receipt.Round).tasks {
		if task.HandleReceipt != nil && (!receipt.IsPartial || index < receipt.SlotCount) {
			task.HandleReceipt()
		}
	}
}

// MarkOverdue tells the tasks of round that their results are late.
func (s *Scheduler) MarkOverdue(round uint64) {
	for _, task := range s.findPlan(onion.ClassWrite, round).tasks {
		if task.HandleOverdue != nil {
			task.HandleOverdue()
		}
	}
}

// MarkAllOverdue is MarkOverdue for every round without an outcome.
func (s *Scheduler) MarkAllOverdue() {
	for _, plan := range s.plans {
		if plan.Class == onion.ClassWrite {
			s.MarkOverdue(plan.Round)
		}
	}
}

// FinishRound ends the tasks of one class of a round. handleReply precedes each authentic result, with its AsOf.
// A page that is older than an earlier result counts as missing, so that no task sees a mailbox shrink.
func (s *Scheduler) FinishRound(outcome session.Outcome, handleReply func(round uint64)) {
	plan := s.findPlan(outcome.Class, outcome.Round)
	for index, task := range plan.tasks {
		var result onion.Result
		if index < len(outcome.Results) {
			result = outcome.Results[index]
		}
		if plan.Class == onion.ClassWrite {
			result.AsOf = plan.Round
		}
		if result.Kind == onion.ResultNone || result.AsOf < plan.minAsOf {
			result = onion.Result{}
		} else {
			s.newestAsOf = max(s.newestAsOf, result.AsOf)
			handleReply(result.AsOf)
		}
		task.HandleResult(&result)
	}
	s.plans = slices.DeleteFunc(s.plans, func(other *Plan) bool { return other == plan })
}

// AbandonRounds ends every round without its replies.
func (s *Scheduler) AbandonRounds() {
	for len(s.plans) > 0 {
		s.FinishRound(session.Outcome{Class: s.plans[0].Class, Round: s.plans[0].Round}, nil)
	}
}

// findPlan returns a plan without tasks if there is none.
func (s *Scheduler) findPlan(class onion.Class, round uint64) *Plan {
	for _, plan := range s.plans {
		if plan.Class == class && plan.Round == round {
			return plan
		}
	}
	return &Plan{}
}
