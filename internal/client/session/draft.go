package session

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

// draft is one round's slots until they are sent. A session has one at a time:
//
//	scheduleRound ─┬─▶ prepareDrafts: key set-up and cover ──┬─▶ sendDrafts ─▶ scheduleRound
//	               └─▶ requestFills ─▶ Handler.FillSlots ╌╌╌╌┘
//
// sendDrafts never waits for the Handler, and does the same work for a real slot as for cover (I10).
type draft struct {
	plan
	session        *Session
	keys           *directory.Directory
	slotAllowance  uint32
	scheduledCount int
	// output is the memory into which sealSlots writes.
	output *submission

	// These are nil if the round has no slots. The run of preparation sets the next two fields.
	fillRequest, preparation *batch[*draft]
	slots                    []preparedSlot
	// isPrepared stays false if a hop has published an invalid onion key.
	isPrepared bool

	// These fields are guarded by Session.mutex, and do not change after isClosed.
	isClosed bool
	// filled replaces the first slots' cover.
	filled []frankedSlot
}

type preparedSlot struct {
	request onion.Request
	tag     [franking.TagSize]byte
}

// frankedSlot is a Slot after the only work that depends on the size of its content.
type frankedSlot struct {
	operation onion.Operation
	tag       [franking.TagSize]byte
	maskSeeds [onion.HopCount]franking.MaskSeed
}

func frankSlot(slot Slot, round uint64) frankedSlot {
	if slot.Seed == (franking.Seed{}) {
		tag, maskSeeds := franking.DrawThrowawayTag()
		return frankedSlot{slot.Operation, tag, maskSeeds}
	}
	return frankedSlot{slot.Operation, slot.Seed.ComputeTag(round, slot.Content), slot.Seed.DeriveMaskSeeds(round)}
}

func (p *preparedSlot) setContent(content frankedSlot) {
	p.request.Operation, p.request.MaskSeeds, p.tag = content.operation, content.maskSeeds, content.tag
}

// scheduleRound replaces s.draft with that of the next round, or with nil unless the session is online.
// The new draft may use the memory of spareSlots. The caller holds mutex.
func (s *Session) scheduleRound(spareSlots []preparedSlot) {
	if s.draft = nil; s.status.State != StateOnline {
		return
	}
	now, shared := readMonotonic(), s.config.Shared
	next := &draft{plan: s.planRound(now), session: s, slotAllowance: s.schedule.allowance}
	next.scheduledCount, _ = s.schedule.countScheduledSlots(now)
	s.draft, s.lastScheduledRound, next.keys = next, next.round, s.store.FindNewestDirectory(next.round)
	s.updateStatus(func(status *Status) {
		status.IsCatchingUp, status.IsBoosted = s.schedule.catchUpRoundsLeft > 0, now < s.schedule.boostEnd
		status.IsBudgetSpent = s.schedule.CountBudgetSlots(s.schedule.budget, next.round) < 2*s.schedule.SlotLimit
	})
	if slotCount := s.schedule.takeSlots(next.round, now); slotCount > 0 && next.keys != nil {
		next.slots = resizeSlice(spareSlots, slotCount)
		if next.output, s.spareSubmission = s.spareSubmission, nil; next.output == nil {
			next.output = new(submission)
		}
		next.preparation = shared.preparations.addItem(next.prepareAt, next)
		next.fillRequest = shared.fills.addItem(next.fillAt, next)
	} else if slotCount > 0 && s.connection != nil {
		// A wrong clock may be why the round has no directory, and without a submission no refusal corrects it.
		s.connection.clockSamplesLeft = max(s.connection.clockSamplesLeft, 1)
	}
	shared.sends.addItem(next.sendAt, next)
}

// resizeSlice returns spare, with its old contents, if it has the given length, and otherwise a new slice.
func resizeSlice[T any](spare []T, length int) []T {
	if len(spare) == length {
		return spare
	}
	return make([]T, length)
}

// planRound chooses the first unused round that can still be sent on time.
func (s *Session) planRound(now instant) plan {
	lead := s.timing.computeSendLead(s.clock.estimateRoundTrip())
	round := s.network.RoundAt(s.clock.estimateTime(now + lead))
	// A round further ahead was scheduled under a clock that has since been set back.
	if s.lastScheduledRound <= round+directory.MaxUndecidedRounds {
		round = max(round, s.lastScheduledRound+1)
	}
	return s.timing.planSteps(round, now, s.clock.estimateInstant(s.network.CloseTime(round))-lead)
}

// discardDraft ends the draft, if any, without sending it. The caller holds mutex.
func (s *Session) discardDraft() {
	if s.draft == nil {
		return
	}
	if len(s.draft.filled) > 0 {
		s.enqueueOutcome(s.draft.round, OutcomeRefused)
	}
	s.draft.isClosed, s.draft = true, nil
}

func prepareDrafts(drafts []*draft) {
	requests := make([]*onion.Request, 0, len(drafts))
	for _, d := range drafts {
		for index := range d.slots {
			request := &d.slots[index].request
			request.Round, request.DirectoryDigest, request.HopKeys = d.round, d.keys.Digest, *d.keys.OnionKeys(d.round)
			d.slots[index].setContent(frankSlot(Slot{}, d.round))
			requests = append(requests, request)
		}
	}
	err := onion.PrepareRequests(drafts[0].session.network.ID, requests)
	for _, d := range drafts {
		d.isPrepared = err == nil
	}
}

func requestFills(drafts []*draft) {
	for _, d := range drafts {
		d.session.requestFill(d)
	}
}

// requestFill leaves a round to cover if it is far ahead of every signed round. Otherwise a wrong
// clock at the entry could advance lastFilledRound without bound.
func (s *Session) requestFill(d *draft) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxRound := max(s.lastDecidedRound, s.nextIndexRound) + s.network.CountRoundsCeil(maxUnsignedLead)
	if s.isRunning && s.lastFilledRound < d.round && d.round <= maxRound && s.dispatcher.hasCapacity() {
		s.lastFilledRound = d.round
		s.dispatcher.enqueueCall(func() error { return s.fillSlots(d) })
	}
}

// fillSlots runs on the dispatcher.
func (s *Session) fillSlots(d *draft) error {
	startedAt := readMonotonic()
	s.mutex.Lock()
	addDelaySample(&s.timing.queueDelay, startedAt-d.fillAt)
	isClosed := d.isClosed
	s.mutex.Unlock()
	if isClosed {
		return nil
	}
	slots, err := s.config.Handler.FillSlots(d.round, d.keys, len(d.slots))
	if err != nil || len(slots) == 0 {
		return err
	}
	if len(slots) > len(d.slots) {
		return fmt.Errorf("FillSlots returned %d slots, expected at most %d", len(slots), len(d.slots))
	}
	filled, encoded := make([]frankedSlot, len(slots)), make([]byte, s.network.OnionLayout.OperationSize())
	for index, slot := range slots {
		// An invalid operation must fail here, where the Handler can be told.
		if err := s.network.OnionLayout.EncodeOperation(encoded, &slot.Operation); err != nil {
			return err
		}
		filled[index] = frankSlot(slot, d.round)
	}

	s.mutex.Lock()
	s.timing.addFillDuration(readMonotonic() - startedAt)
	if isClosed = d.isClosed; !isClosed {
		d.filled = filled
	}
	s.mutex.Unlock()
	if isClosed {
		return s.config.Handler.HandleOutcome(Outcome{Round: d.round, Kind: OutcomeRefused})
	}
	return nil
}

// waitForQueuedFills keeps a send from overtaking its fill in a process that is short of CPU time, which would
// waste the slot. It waits for no Handler call: only until earlier jobs have started, and then a fixed time.
func waitForQueuedFills(drafts []*draft) {
	for _, d := range drafts {
		if d.fillRequest != nil {
			d.fillRequest.run()
		}
	}
	drafts[0].session.config.Shared.handlerWorkers.WaitUntilStarted()
	if readMonotonic()-drafts[0].sendAt > stallThreshold {
		time.Sleep(minFillAllowance)
	}
}

func sendDrafts(drafts []*draft) {
	waitForQueuedFills(drafts)
	tags, memberKeys := make([]franking.SignedTag, 0, len(drafts)), make([]ed25519.PrivateKey, 0, len(drafts))
	for _, d := range drafts {
		d.closeSlots()
		for index := range d.slots {
			tags = append(tags, franking.SignedTag{Round: d.round, Tag: d.slots[index].tag})
			memberKeys = append(memberKeys, d.session.config.MemberKey)
		}
	}
	franking.SignTags(drafts[0].session.network.ID, memberKeys, tags)
	for _, d := range drafts {
		d.session.finishDraft(d, d.sealSlots(tags[:len(d.slots)]))
		tags = tags[len(d.slots):]
	}
}

// closeSlots makes the content of the slots final.
func (d *draft) closeSlots() {
	if d.preparation != nil {
		d.preparation.run()
	}
	d.session.mutex.Lock()
	d.isClosed = true
	d.session.mutex.Unlock()
	for index, content := range d.filled {
		d.slots[index].setContent(content)
	}
}

// sealSlots returns nil if there is nothing to send.
func (d *draft) sealSlots(tags []franking.SignedTag) *submission {
	if !d.isPrepared {
		return nil
	}
	network := d.session.network
	slotSize := memberlink.GetSlotSize(network)
	sealed, slots := d.output, resizeSlice(d.output.message.Slots, len(tags)*slotSize)
	*sealed = submission{round: d.round, sendAt: d.sendAt, slotCount: len(tags), filledCount: len(d.filled), replyKeys: resizeSlice(sealed.replyKeys, len(tags))}
	sealed.message = hushpb.Submission{Round: d.round, DirectorySerial: d.keys.Serial, Slots: slots}
	if int(d.slotAllowance) < d.scheduledCount*directory.AllowanceRounds {
		sealed.message.SlotAllowance, sealed.message.ScheduledSlotCount = d.slotAllowance, uint32(d.scheduledCount)
	}
	for index := range tags {
		var err error
		output := memberlink.EncodeSlotHeader(sealed.message.Slots[index*slotSize:][:slotSize], &tags[index])
		if sealed.replyKeys[index], err = network.OnionLayout.SealOnion(output, &d.slots[index].request); err != nil {
			return nil // fillSlots has already checked the operation.
		}
	}
	sealed.digest = memberlink.HashSubmission(d.session.memberKey, &sealed.message)
	return sealed
}

// finishDraft sends sealed, which may be nil, and schedules the next round.
func (s *Session) finishDraft(d *draft, sealed *submission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draft != d {
		return // Run has ended.
	}
	defer s.dispatcher.flushCalls()
	s.expireSubmissions()
	s.checkDeadlines(d.round)
	if sealed == nil {
		s.discardDraft()
		s.scheduleRound(nil)
		s.sendSubmissions()
		return
	}
	sealed.sentAt, s.pending = readMonotonic(), append(s.pending, sealed)
	s.firstUncommittedRound = cmp.Or(s.firstUncommittedRound, sealed.round)
	if s.scheduleRound(d.slots); s.draft != nil {
		untilNextSend := s.draft.sendAt - sealed.sentAt
		if len(s.draft.slots) == 0 {
			untilNextSend += time.Duration(s.schedule.countEmptyRounds(s.draft.round, sealed.sentAt)) * s.network.RoundInterval
		}
		sealed.message.IndexDelayMs = uint32(s.timing.computeIndexDelay(untilNextSend, s.clock.estimateRoundTrip()).Milliseconds())
	}
	s.sendSubmissions(sealed)
}
