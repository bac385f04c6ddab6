package session

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/memberlink"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/onion"
)

// plan says when the steps of one round's submission start. fillAt depends on the Handler's past work,
// so nothing that the entry can observe is decided at that instant (I10).
type plan struct {
	round                    uint64
	startAt, fillAt, buildAt instant
}

// submission is a round's slots, from sending until their outcome.
type submission struct {
	plan
	message   *hushpb.Submission
	digest    memberlink.Digest
	slotCount int
	// replyKeys has an element for each of the Handler's slots, which precede the cover.
	replyKeys []onion.ReplyKeys
	sentAt    instant

	hasReceipt          bool
	isDelayedByFailover bool
	// shardNumber is 0 until the first attempt.
	shardNumber uint32
}

// startAttempt returns the frame that carries the submission on connection.
func (s *submission) startAttempt(connection *connection) proto.Message {
	s.message.FirstAttempt, s.shardNumber = s.shardNumber == 0, connection.shardNumber
	return &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: s.message}}
}

// runSchedule makes one pass for each round, until ctx ends.
func (s *Session) runSchedule(ctx context.Context) {
	for ctx.Err() == nil {
		stateChanged := s.stateChanged.Changed()
		next, isOnline := s.planRound()
		if !isOnline {
			select {
			case <-stateChanged:
			case <-time.After(outcomeTimeout):
			case <-ctx.Done():
			}
			continue
		}
		if notify.Sleep(ctx, next.startAt-readMonotonic()) != nil {
			return
		}
		built := s.buildSubmission(ctx, next)
		s.sendFrames(func() []proto.Message {
			if built == nil {
				return nil
			}
			built.sentAt = readMonotonic()
			s.pending = append(s.pending, built)
			if s.connection == nil {
				return nil // attachConnection sends it.
			}
			return []proto.Message{built.startAttempt(s.connection)}
		})
	}
}

// planRound chooses the first unused round whose build can still start on time.
func (s *Session) planRound() (next plan, isOnline bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expireSubmissions()
	if s.status.State != StateOnline {
		return plan{}, false
	}
	now, lead := readMonotonic(), s.timing.computeSendLead(s.clock.estimateRoundTrip())
	next.round = s.network.RoundAt(s.clock.estimateTime(now + lead))
	// A round further ahead was scheduled under a clock that has since been set back.
	if s.lastScheduledRound <= next.round+directory.MaxUndecidedRounds {
		next.round = max(next.round, s.lastScheduledRound+1)
	}
	next.buildAt = s.clock.estimateInstant(s.network.CloseTime(next.round)) - lead
	next.fillAt = max(next.buildAt-s.timing.computeFillAllowance(), now)
	next.startAt = max(next.buildAt-s.timing.getMaxFillAllowance(), now)
	return next, true
}

// takeSlots returns the number of slots that the schedule gives to round, and the divisor that it applied.
func (s *Session) takeSlots(round uint64) (slotCount int, divisor uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastScheduledRound = round
	if s.status.State != StateOnline {
		return 0, 0
	}
	now := readMonotonic()
	s.updateStatus(func(status *Status) {
		status.IsCatchingUp, status.IsBoosted = s.schedule.catchUpRoundsLeft > 0, now < s.schedule.boostEnd
	})
	return s.schedule.takeSlots(round, now), s.schedule.divisor
}

// reserveFill reports whether round may hold real slots. One that is far ahead of every signed round
// may not, or a wrong clock at the entry could advance lastFilledRound without bound.
func (s *Session) reserveFill(round uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if round <= s.lastFilledRound || round > max(s.lastDecidedRound, s.nextIndexRound)+s.network.CountRoundsCeil(maxUnsignedLead) || !s.dispatcher.hasCapacity() {
		return false
	}
	s.lastFilledRound = round
	return true
}

// buildSubmission runs from next.startAt. It returns nil if the round has no slots or no keys.
func (s *Session) buildSubmission(ctx context.Context, next plan) *submission {
	slotCount, divisor := s.takeSlots(next.round)
	keys := s.store.FindNewestDirectory(next.round)
	if slotCount == 0 || keys == nil {
		return nil
	}
	// All slots start as cover, so that the work after buildAt is the same whatever the Handler does.
	request := &fillRequest{plan: next, keys: keys, slots: make([]frankedSlot, slotCount)}
	for index := range request.slots {
		request.slots[index] = frankSlot(Slot{}, next.round)
	}
	if notify.Sleep(ctx, next.fillAt-readMonotonic()) == nil && s.reserveFill(next.round) {
		s.dispatcher.enqueueCall(func() error { return s.fillSlots(request) })
	}
	// After a stall of the whole process, the Handler still gets a fixed time. The stall is measured at
	// an instant that does not depend on fillAt.
	_ = notify.Sleep(ctx, next.buildAt-minFillAllowance-readMonotonic())
	err := notify.Sleep(ctx, max(next.buildAt-readMonotonic(), minFillAllowance/2))
	s.mutex.Lock()
	request.isClosed = true
	s.mutex.Unlock()

	message := &hushpb.Submission{Round: next.round, DirectorySerial: keys.Serial, SlotDivisor: divisor}
	var replyKeys []onion.ReplyKeys
	if err == nil {
		// This fails only if a hop has published an invalid onion key.
		message.Slots, replyKeys, err = s.config.Shared.builder.buildSlots(s.network, keys, next.round, s.config.MemberKey, request.slots)
	}
	if err != nil {
		if request.filledCount > 0 {
			s.enqueueOutcome(next.round, OutcomeRefused)
		}
		return nil
	}
	return &submission{
		plan:      next,
		message:   message,
		digest:    memberlink.HashSubmission(s.memberKey, message),
		slotCount: slotCount,
		replyKeys: slices.Clone(replyKeys[:request.filledCount]),
	}
}

// fillRequest lets the Handler replace cover with real slots until buildAt.
type fillRequest struct {
	plan
	keys *directory.Directory

	// These fields are guarded by Session.mutex, and do not change after isClosed.
	isClosed    bool
	slots       []frankedSlot
	filledCount int
}

// fillSlots runs on the dispatcher.
func (s *Session) fillSlots(request *fillRequest) error {
	startedAt := readMonotonic()
	s.mutex.Lock()
	s.timing.queueDelay.addSample(startedAt - request.fillAt)
	isClosed := request.isClosed
	s.mutex.Unlock()
	if isClosed {
		return nil
	}
	slots, err := s.config.Handler.FillSlots(request.round, request.keys, len(request.slots))
	if err != nil || len(slots) == 0 {
		return err
	}
	if len(slots) > len(request.slots) {
		return fmt.Errorf("FillSlots returned %d slots, expected at most %d", len(slots), len(request.slots))
	}
	franked, encoded := make([]frankedSlot, len(slots)), make([]byte, s.network.OnionLayout.OperationSize())
	for index, slot := range slots {
		// An invalid operation must fail here, and not in a batch that is shared with other sessions.
		if err := s.network.OnionLayout.EncodeOperation(encoded, &slot.Operation); err != nil {
			return err
		}
		franked[index] = frankSlot(slot, request.round)
	}

	s.mutex.Lock()
	s.timing.fillDuration.addSample(readMonotonic() - startedAt)
	if isClosed = request.isClosed; !isClosed {
		request.filledCount = copy(request.slots, franked)
	}
	s.mutex.Unlock()
	if isClosed {
		return s.config.Handler.HandleOutcome(Outcome{Round: request.round, Kind: OutcomeRefused})
	}
	return nil
}

// The methods below run under mutex.

func (s *Session) findSubmission(round uint64) *submission {
	for _, pending := range s.pending {
		if pending.round == round {
			return pending
		}
	}
	return nil
}

// finishSubmissions ends, without results, the submissions whose round isFinished.
func (s *Session) finishSubmissions(kind OutcomeKind, isFinished func(round uint64) bool) {
	for _, pending := range s.pending {
		if isFinished(pending.round) && len(pending.replyKeys) > 0 {
			s.enqueueOutcome(pending.round, kind)
		}
	}
	s.pending = slices.DeleteFunc(s.pending, func(pending *submission) bool { return isFinished(pending.round) })
}

func (s *Session) enqueueOutcome(round uint64, kind OutcomeKind) {
	s.dispatcher.enqueueCall(func() error { return s.config.Handler.HandleOutcome(Outcome{Round: round, Kind: kind}) })
}

func (s *Session) expireSubmissions() {
	now := s.clock.estimateTime(readMonotonic())
	s.finishSubmissions(OutcomeUnknown, func(round uint64) bool {
		return now.Sub(s.network.CloseTime(round)).Abs() > s.network.RoundTimeout+outcomeTimeout
	})
}
