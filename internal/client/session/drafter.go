package session

import (
	"fmt"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// drafter decides each round's slot count and times, asks the Handler for its slots, and submits the result.
type drafter struct {
	mutex       *sync.Mutex
	member      *member
	dispatcher  *dispatcher
	status      *statusTracker
	clock       *entryClock
	schedule    *schedule
	timing      *timing
	submissions *submissionTable
	feed        *roundFeed
	uplink      *uplink

	// isRunning is true during Session.Run. The Handler is asked for no slots outside it.
	isRunning bool
	// draft is not nil while the session is online.
	draft              *draft
	lastScheduledRound uint64
	// uplinkLead is the part of that round's lead that covers a longer uplink delay than timing allows for.
	uplinkLead time.Duration
	// lastFilledRound never decreases, even if the entry's clock does: a seed that was used twice in
	// one round would repeat its tag, and so show the entry that the slot is real.
	lastFilledRound uint64
}

// resumeRounds schedules a round unless one is scheduled. The caller holds mutex.
func (r *drafter) resumeRounds() {
	if r.draft == nil {
		r.scheduleRound(nil)
	}
}

// scheduleRound replaces r.draft with that of the next round, or with nil unless the session is online.
// The new draft may use the memory of spareSlots. The caller holds mutex.
func (r *drafter) scheduleRound(spareSlots []preparedSlot) {
	if r.draft = nil; !r.status.isOnline() {
		return
	}
	now, shared := readMonotonic(), r.member.shared
	next := &draft{plan: r.planRound(now), drafter: r, slotAllowance: r.schedule.allowance}
	next.scheduledCount, _ = r.schedule.countScheduledSlots(now)
	r.draft, r.lastScheduledRound, next.keys = next, next.round, r.member.store.FindNewestDirectory(next.round)
	r.status.updateStatus(func(status *Status) {
		status.IsCatchingUp, status.IsBoosted = r.schedule.catchUpRoundsLeft > 0, now < r.schedule.boostEnd
		status.IsBudgetSpent = r.schedule.CountBudgetSlots(r.schedule.budget, next.round) < 2*r.schedule.SlotLimit
	})
	if next.round == 0 {
		r.uplink.requestClockSample()
	} else if slotCount := r.schedule.takeSlots(next.round, now); slotCount > 0 && next.keys != nil {
		next.slots = resizeSlice(spareSlots, slotCount)
		next.output = r.submissions.allocateSubmission()
		next.preparation = shared.preparations.addItem(next.prepareAt, next)
		next.fillRequest = shared.fills.addItem(next.fillAt, next)
	} else if slotCount > 0 {
		// A wrong clock may be why the round has no directory, and without a submission no refusal corrects it.
		r.uplink.requestClockSample()
	}
	shared.sends.addItem(next.sendAt, next)
}

// planRound chooses the first unused round that can still be sent on time. If the entry's clock is long before the
// genesis, it chooses round 0, which has no slots, and ends after one interval with a new sample of that clock.
func (r *drafter) planRound(now instant) plan {
	if network := r.member.network; r.clock.estimateTime(now + network.RoundTimeout).Before(network.OpenTime(0)) {
		return r.timing.planSteps(0, now, now+network.RoundInterval)
	}
	previousLead := r.uplinkLead
	r.uplinkLead = min(max(r.clock.estimateUplinkDelay()-r.member.network.RoundInterval/2, 0), ioTimeout)
	lead := r.timing.computeSendLead(r.clock.estimateRoundTrip()) + r.uplinkLead
	round := r.member.network.RoundAt(r.clock.estimateTime(now + lead))
	// A round further ahead was scheduled under a clock that has since been set back.
	if r.lastScheduledRound <= round+directory.MaxUndecidedRounds+r.member.network.CountRoundsCeil(previousLead) {
		round = max(round, r.lastScheduledRound+1)
	}
	return r.timing.planSteps(round, now, r.clock.estimateInstant(r.member.network.CloseTime(round))-lead)
}

// discardDraft ends the draft, if any, without sending it. The caller holds mutex.
func (r *drafter) discardDraft() {
	if r.draft == nil {
		return
	}
	if len(r.draft.filled) > 0 {
		r.dispatcher.enqueueOutcome(r.draft.round, OutcomeRefused)
	}
	r.draft.isClosed, r.draft = true, nil
}

// requestFill leaves a round to cover if it is far ahead of every signed round. Otherwise a wrong
// clock at the entry could advance lastFilledRound, and so silence the member after its correction.
func (r *drafter) requestFill(d *draft) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning && r.lastFilledRound < d.round && d.round <= r.feed.findMaxPlausibleRound() && r.dispatcher.hasCapacity() {
		r.lastFilledRound = d.round
		r.dispatcher.enqueueCall(func() error { return r.fillSlots(d) })
	}
}

// fillSlots runs on the dispatcher.
func (r *drafter) fillSlots(d *draft) error {
	startedAt := readMonotonic()
	r.mutex.Lock()
	addDelaySample(&r.timing.queueDelay, startedAt-d.fillAt)
	isClosed := d.isClosed
	r.mutex.Unlock()
	if isClosed {
		return nil
	}
	slots, err := r.dispatcher.handler.FillSlots(d.round, d.keys, len(d.slots))
	if err != nil || len(slots) == 0 {
		return err
	}
	if len(slots) > len(d.slots) {
		return fmt.Errorf("FillSlots returned %d slots, expected at most %d", len(slots), len(d.slots))
	}
	filled, encoded := make([]frankedSlot, len(slots)), make([]byte, r.member.network.OnionLayout.OperationSize())
	for index, slot := range slots {
		// An invalid operation must fail here, where the Handler can be told.
		if err := r.member.network.OnionLayout.EncodeOperation(encoded, &slot.Operation); err != nil {
			return err
		}
		filled[index] = frankSlot(slot, d.round)
	}

	r.mutex.Lock()
	r.timing.addFillDuration(readMonotonic() - startedAt)
	if isClosed = d.isClosed; !isClosed {
		d.filled = filled
	}
	r.mutex.Unlock()
	if isClosed {
		return r.dispatcher.handler.HandleOutcome(Outcome{Round: d.round, Kind: OutcomeRefused})
	}
	return nil
}

// finishDraft sends sealed, which may be nil, and schedules the next round.
func (r *drafter) finishDraft(d *draft, sealed *submission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.draft != d {
		return // Run has ended.
	}
	defer r.dispatcher.flushCalls()
	r.submissions.expireSubmissions()
	// If the process was short of CPU time, later rounds than that of d have closed.
	r.submissions.checkDeadlines(max(d.round+1, r.member.network.RoundAt(r.clock.estimateTime(readMonotonic()))) - 1)
	r.status.checkStall(r.member.network, d.round)
	if sealed == nil {
		r.discardDraft()
		r.scheduleRound(nil)
		r.uplink.sendSubmissions()
		return
	}
	r.submissions.addSubmission(sealed)
	r.status.recordSubmission(sealed.round)
	if r.scheduleRound(d.slots); r.draft != nil && !r.member.timesDecisions {
		indexDelay, replyDelay := r.computeFrameDelays(sealed)
		sealed.message.IndexDelayMs, sealed.message.ReplyDelayMs = uint32(indexDelay.Milliseconds()), uint32(replyDelay.Milliseconds())
	}
	r.uplink.sendSubmissions(sealed)
}

// computeFrameDelays returns how long after reading sealed the entry may delay an index and replies. The entry sees
// the results, so they depend only on the schedule and on whether a live connection is open (I10). The caller holds mutex.
func (r *drafter) computeFrameDelays(sealed *submission) (indexDelay, replyDelay time.Duration) {
	interval, untilNextSend := r.member.network.RoundInterval, r.draft.sendAt-sealed.sentAt
	if len(r.draft.slots) == 0 {
		untilNextSend += time.Duration(r.schedule.countEmptyRounds(r.draft.round, sealed.sentAt)) * interval
	} else if r.member.frontCount.Load() > 0 && len(r.draft.slots) <= r.schedule.ForegroundSlots {
		// Live reads need a round's index only with the next round's key, so both can share the next receipt's write.
		// A member with extra slots is reading through the mix, or has asked for speed.
		untilNextReceipt := interval + interval/2
		return untilNextReceipt, untilNextReceipt
	}
	return r.timing.computeIndexDelay(untilNextSend, r.clock.estimateRoundTrip()), 0
}
