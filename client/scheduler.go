package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The session decides how many slots a round has (I10). This file decides what goes in them.
//
// Work is divided into flows: the reads of one channel, the writes of one conversation, the reports
// that await a verdict, or those that await a resolution. Flows take turns, the one that has waited
// longest first, so a long message or a flooding contact delays a short message by one turn.
// Interactive flows precede bulk flows, except that these get one slot after waiting for maxStarvedRounds.
// A deferred flow, such as that of a flooded channel, gets only the slots that no other flow uses.
const maxStarvedRounds = 3

// task is the use of one slot.
type task struct {
	slot session.Slot
	// handleReceipt and handleOverdue may be nil.
	handleReceipt, handleOverdue func()
	// handleResult is called once, unless the process ends. The kind is onion.ResultNone without an authentic reply.
	handleResult func(*onion.Result)
}

type flow struct {
	// Urgent flows, which are not bulk, have the first half of a round's slots to themselves.
	isBulk, isUrgent bool
	// readyRound is the round since which the flow has had work. *servedRound is its last turn.
	readyRound  uint64
	servedRound *uint64
	// startTask returns nil if the flow has no more work for this round.
	startTask func(*roundPlan) *task
}

// roundPlan is a round whose slots are being filled.
type roundPlan struct {
	round uint64
	keys  *directory.Directory
	tasks []*task
	// ordinals holds the hint ordinal of each write among tasks.
	ordinals []channelOrdinal
}

type channelOrdinal struct {
	key     channel.Key
	ordinal int
}

// takeOrdinal returns the hint ordinal of a write. Each channel starts at a random one, so that its
// writers seldom collide, and its hints reveal nothing about a writer's other slots.
func (p *roundPlan) takeOrdinal(key channel.Key) int {
	ordinal := rand.N(channel.OrdinalCount)
	for _, taken := range p.ordinals {
		if taken.key == key {
			ordinal = (taken.ordinal + 1) % channel.OrdinalCount
		}
	}
	p.ordinals = append(p.ordinals, channelOrdinal{key, ordinal})
	return ordinal
}

type scheduler struct {
	// plans holds the rounds that have tasks and no outcome yet.
	plans                                     []*roundPlan
	starvedRoundCount                         int
	verdictServedRound, resolutionServedRound uint64
	// receiptRound and replyRound are the newest rounds with a receipt, and with an authentic reply.
	receiptRound, replyRound uint64
}

func (c *Client) fillSlots(round uint64, keys *directory.Directory, slotCount int) []session.Slot {
	// A report needs three turns, so it does not queue for each: its flow is first unless it had the previous round.
	if c.scheduler.verdictServedRound < c.progress.FilledRound {
		c.scheduler.verdictServedRound = 0
	}
	c.progress.FilledRound = round
	c.advanceRecovery(round)
	if c.isBackground {
		c.probeDueGroups(round)
	}
	flows, deferred := c.appendReadFlows(make([]flow, 0, 4))
	if flows = c.appendLogFlow(c.appendReportFlows(c.appendWriteFlows(flows), round), round); len(flows)+len(deferred) == 0 && !c.isBackground {
		c.scheduler.starvedRoundCount = 0
		return nil
	}
	slices.SortStableFunc(flows, compareWaits)
	slices.SortStableFunc(deferred, compareWaits)
	plan := &roundPlan{round: round, keys: keys}
	if isUrgent := func(candidate flow) bool { return candidate.isUrgent }; slices.ContainsFunc(flows, isUrgent) {
		plan.serveFlows(slices.DeleteFunc(slices.Clone(flows), func(candidate flow) bool { return !isUrgent(candidate) }), false, (slotCount+1)/2)
	}
	isBulkServed := c.scheduler.starvedRoundCount >= maxStarvedRounds && plan.serveFlows(flows, true, min(slotCount, len(plan.tasks)+1))
	plan.serveFlows(flows, false, slotCount)
	hasBulkFlow := slices.ContainsFunc(flows, func(candidate flow) bool { return candidate.isBulk })
	if c.scheduler.starvedRoundCount++; !hasBulkFlow || isBulkServed || len(plan.tasks) < slotCount {
		c.scheduler.starvedRoundCount = 0
	}
	plan.serveFlows(flows, true, slotCount)
	plan.serveFlows(deferred, true, slotCount)
	if c.isBackground && len(plan.tasks) < slotCount {
		if probe := c.startSpareProbe(round); probe != nil {
			plan.tasks = append(plan.tasks, probe)
		}
	}
	if len(plan.tasks) == 0 {
		return nil
	}

	c.scheduler.plans = append(c.scheduler.plans, plan)
	slots := make([]session.Slot, len(plan.tasks))
	for i, started := range plan.tasks {
		slots[i] = started.slot
	}
	return slots
}

func compareWaits(a, b flow) int {
	return cmp.Compare(max(a.readyRound, *a.servedRound), max(b.readyRound, *b.servedRound))
}

// serveFlows gives turns to the flows of one class until the plan has taskLimit tasks. It reports whether it added any.
func (p *roundPlan) serveFlows(flows []flow, isBulk bool, taskLimit int) bool {
	initialCount := len(p.tasks)
	for previousCount := -1; previousCount < len(p.tasks); {
		previousCount = len(p.tasks)
		for _, candidate := range flows {
			if candidate.isBulk != isBulk || len(p.tasks) >= taskLimit {
				continue
			}
			if started := candidate.startTask(p); started != nil {
				p.tasks, *candidate.servedRound = append(p.tasks, started), p.round
			}
		}
	}
	return len(p.tasks) > initialCount
}

// finishRound ends the tasks of round. results is nil if no replies arrived.
func (c *Client) finishRound(round uint64, results []onion.Result) {
	for i, started := range c.scheduler.listTasks(round) {
		result := &onion.Result{}
		if i < len(results) && results[i].Kind != onion.ResultNone {
			result, c.scheduler.replyRound = &results[i], max(c.scheduler.replyRound, round)
			c.recordReplyRound(round)
		}
		started.handleResult(result)
	}
	c.scheduler.plans = slices.DeleteFunc(c.scheduler.plans, func(plan *roundPlan) bool { return plan.round == round })
}

func (s *scheduler) markOverdue(round uint64) {
	for _, started := range s.listTasks(round) {
		if started.handleOverdue != nil {
			started.handleOverdue()
		}
	}
}

func (s *scheduler) listTasks(round uint64) []*task {
	for _, plan := range s.plans {
		if plan.round == round {
			return plan.tasks
		}
	}
	return nil
}

// getCurrentRound returns the newest round that the mailbox tier is known to have reached.
func (c *Client) getCurrentRound() uint64 {
	return max(c.scheduler.replyRound, c.progress.IndexRound, c.progress.BroadcastRound)
}
