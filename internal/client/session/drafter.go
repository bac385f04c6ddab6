package session

import (
	"fmt"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// maxAnswerDelayRounds covers both passes of a round, and is short enough for the deadline of DeadlineRounds.
const maxAnswerDelayRounds = 2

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
	var writeCount, readCount int
	if next.round != 0 {
		waveCount := r.schedule.catchUp.planWave(next.sendAt)
		writeCount, next.regularReadCount = r.schedule.takeSlots(next.round, now), r.schedule.countReadSlots(next.round, now)
		readCount = max(next.regularReadCount, waveCount)
		next.acceptsReads, next.isWave = r.schedule.acceptsReads(next.round, now), waveCount > 0
		next.prefersWrites = r.schedule.hasLowDataFrames(now)
	}
	if writeCount+readCount > 0 && next.keys != nil {
		if next.prefersWrites && !next.acceptsReads {
			next.overlaysReply = r.member.network.OnionLayout.CanOverlayReply(next.keys.GetLayout(onion.ClassRead))
			next.acceptsReads = next.overlaysReply
		}
		if next.slots, next.reads = resizeSlice(spareSlots, writeCount), make([]onion.Request, readCount); writeCount > 0 {
			next.output = r.submissions.allocateSubmission()
		}
		next.preparation = shared.preparations.addItem(next.prepareAt, next)
		next.fillRequest = shared.fills.addItem(next.fillAt, next)
	} else if writeCount > 0 || next.round == 0 {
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
	r.timing.hasLowDataSpread = r.schedule.hasLowDataFrames(now)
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
	r.reportUnsent(onion.ClassWrite, len(r.draft.filled))
	r.reportUnsent(onion.ClassRead, len(r.draft.filledReads))
	r.draft.isClosed, r.draft = true, nil
}

// reportUnsent ends a class of the draft, in which the Handler has filledCount slots. The caller holds mutex.
func (r *drafter) reportUnsent(class onion.Class, filledCount int) {
	if filledCount > 0 {
		r.dispatcher.enqueueOutcome(class, r.draft.round, OutcomeRefused)
	}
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
	isClosed, isLateWave := d.isClosed, d.isWave && !r.schedule.catchUp.mayBecomeReady(startedAt, d.sendAt)
	r.mutex.Unlock()
	if isClosed {
		return nil
	}
	offer := Offer{Round: d.round, Keys: d.keys, AcceptsReads: d.acceptsReads, PrefersWrites: d.prefersWrites, OverlaysReply: d.overlaysReply}
	offer.SlotCounts[onion.ClassWrite], offer.SlotCounts[onion.ClassRead] = len(d.slots), len(d.reads)
	if isLateWave {
		offer.SlotCounts[onion.ClassRead] = d.regularReadCount
	} else if d.isWave && d.overlaysReply {
		offer.AcceptsReads, offer.OverlaysReply = false, false
	}
	slots, err := r.dispatcher.handler.FillSlots(offer)
	if err != nil || len(slots[onion.ClassWrite])+len(slots[onion.ClassRead]) == 0 {
		return err
	}
	if err := validateSlots(offer, slots); err != nil {
		return err
	}
	filled := make([]frankedSlot, len(slots[onion.ClassWrite]))
	for index, slot := range slots[onion.ClassWrite] {
		filled[index] = frankSlot(slot, d.round)
	}

	r.mutex.Lock()
	r.timing.addFillDuration(readMonotonic() - startedAt)
	if isClosed = d.isClosed; !isClosed {
		d.filled, d.filledReads = filled, slots[onion.ClassRead]
	}
	r.mutex.Unlock()
	for class := onion.Class(0); isClosed && err == nil && class < onion.ClassCount; class++ {
		if len(slots[class]) > 0 {
			err = r.dispatcher.handler.HandleOutcome(Outcome{Class: class, Round: d.round, Kind: OutcomeRefused})
		}
	}
	return err
}

// validateSlots makes an invalid operation fail where the Handler can be told.
func validateSlots(offer Offer, slots Slots) error {
	for class := range onion.Class(onion.ClassCount) {
		if len(slots[class]) > offer.SlotCounts[class] {
			return fmt.Errorf("FillSlots returned %d %v slots, expected at most %d", len(slots[class]), class, offer.SlotCounts[class])
		}
		layout := offer.Keys.GetLayout(class)
		for _, slot := range slots[class] {
			if err := layout.EncodeOperation(make([]byte, layout.OperationSize()), &slot.Operation); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishDraft sends sealed and reads, either of which may be nil, and schedules the next round.
func (r *drafter) finishDraft(d *draft, sealed *submission, reads *readSubmission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.draft != d {
		return // Run has ended.
	}
	defer r.dispatcher.flushCalls()
	if r.uplink.connection != nil {
		r.uplink.connection.holdFrames(d.sendAt)
	}
	r.submissions.expireSubmissions()
	// If the process was short of CPU time, later rounds than that of d have closed.
	r.submissions.checkDeadlines(max(d.round+1, r.member.network.RoundAt(r.clock.estimateTime(readMonotonic()))) - 1)
	r.status.checkStall(r.member.network, d.round)
	if r.uplink.connection == nil {
		reads = nil
	} else if reads != nil && d.isWave && !r.schedule.catchUp.isWaveReady(d.sendAt) {
		reads = reads.truncateWave(d.regularReadCount)
	}
	if reads == nil || reads.filledCount == 0 {
		r.reportUnsent(onion.ClassRead, len(d.filledReads))
	}
	if reads != nil {
		r.submissions.reads.addReads(reads, readStepTime(d.sendAt))
	}
	if sealed == nil {
		r.reportUnsent(onion.ClassWrite, len(d.filled))
		r.scheduleRound(nil)
		r.uplink.sendSubmissions()
	} else {
		// A wave follows in its own frame, so that its size cannot make the write slots late.
		if reads != nil && !reads.isWave {
			reads.message.Round, reads.message.DirectorySerial = 0, 0
			sealed.reads, reads = reads.message, nil
		} else if d.isWave {
			sealed.message.OverlaysReply = false
		}
		r.submissions.addSubmission(sealed)
		r.status.recordSubmission(sealed.round)
		if r.scheduleRound(d.slots); r.draft != nil && !r.member.timesDecisions {
			r.setFrameOptions(sealed)
		}
		r.uplink.sendSubmissions(sealed)
	}
	if reads != nil {
		r.uplink.connection.sendFrames(&hushpb.ClientFrame{Reads: reads.message})
	}
}

// setFrameOptions tells the entry which frames it may merge or omit. The caller holds mutex.
func (r *drafter) setFrameOptions(sealed *submission) {
	network, message := r.member.network, &sealed.message
	// The indexes show which rounds committed. An occasional decision bounds the entry's clock.
	message.OmitsDecision = r.schedule.isLowData && sealed.round < r.feed.lastDecidedRound+network.CountRounds(clockSampleInterval)
	if catchUp := &r.schedule.catchUp; catchUp.pageCount > 0 && !catchUp.hasSentWave {
		return // Any round may have the first wave, which needs the indexes. A later one's pages bring the delayed frames.
	}
	indexDelay, replyDelay := r.computeFrameDelays(sealed)
	message.IndexDelayMs, message.ReplyDelayMs = uint32(indexDelay.Milliseconds()), uint32(replyDelay.Milliseconds())
	if r.schedule.hasLowDataFrames(sealed.sentAt) {
		message.AnswerDelayMs = uint32((maxAnswerDelayRounds * network.RoundInterval).Milliseconds())
	}
}

// computeFrameDelays returns how long after reading sealed the entry may delay an index and replies. The entry sees
// the results, so they depend only on the schedule and on whether a live connection is open (I10). The caller holds mutex.
func (r *drafter) computeFrameDelays(sealed *submission) (indexDelay, replyDelay time.Duration) {
	interval, untilNextSend := r.member.network.RoundInterval, r.draft.sendAt-sealed.sentAt
	if len(r.draft.slots)+len(r.draft.reads) == 0 {
		untilNextSend += time.Duration(r.schedule.countEmptyRounds(r.draft.round, sealed.sentAt)) * interval
	} else if r.member.frontCount.Load() > 0 && len(r.draft.slots) <= r.schedule.ForegroundSlots && r.schedule.catchUpRoundsLeft == 0 {
		// Live reads need a round's index only with the next round's key, so both can share the next receipt's write.
		// A member with extra slots is reading through the mix, or has asked for speed.
		untilNextReceipt := interval + interval/2
		return untilNextReceipt, untilNextReceipt
	}
	return r.timing.computeIndexDelay(untilNextSend, r.clock.estimateRoundTrip()), 0
}
