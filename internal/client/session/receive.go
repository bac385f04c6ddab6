package session

import (
	"bytes"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

// handleFrame verifies and applies a frame. An error ends the connection. The other methods in this
// file run under mutex.
func (s *Session) handleFrame(connection *connection, frame *hushpb.ServerFrame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()

	if frame.SlotAllowance != 0 {
		connection.slotAllowance = min(frame.SlotAllowance, directory.MaxSlotAllowance)
		s.applySlotAllowance()
	}
	if frame.Welcome != nil && s.status.State != StateOnline {
		s.schedule.budget = 0 // No submission is in flight, so the entry's value is complete.
	}
	s.schedule.budget = max(s.schedule.budget, directory.SlotBudget(frame.SlotBudget))
	if frame.WarnedUnixMs > s.status.WarnedUnixMs {
		s.updateStatus(func(status *Status) {
			status.WarnedUnixMs, status.Warning = frame.WarnedUnixMs, parseSanction(s.network, frame.Warning)
		})
	}
	if frame.Welcome != nil || frame.PublicState != nil {
		s.publishMembership()
		connection.subscriptionEpoch = 0
	}
	if connection.isStandby {
		return handleStandbyFrame(connection, frame)
	}
	defer s.updateFailureDetector(connection)
	if frame.Welcome != nil {
		if err := s.handleWelcome(frame.Welcome); err != nil {
			return err
		}
	}
	if frame.Pong != nil {
		sent, err := connection.finishPing()
		if err != nil {
			return err
		}
		s.clock.addSample(frame.Pong.UnixNs, sent, readMonotonic())
	}
	if frame.Receipt != nil {
		if err := s.handleReceipt(frame.Receipt, time.Duration(frame.SubmissionAgeMs)*time.Millisecond); err != nil {
			return err
		}
	}
	for _, signed := range frame.Decisions {
		if err := s.handleDecision(signed); err != nil {
			return err
		}
	}
	for _, signed := range frame.Indexes {
		if err := s.handleIndex(signed); err != nil {
			return err
		}
	}
	if frame.Replies != nil {
		s.handleReplies(frame.Replies)
	}
	if frame.Refusal != nil {
		if frame.Refusal.Reason != hushpb.Refusal_REASON_OVERLOADED {
			connection.clockSamplesLeft = max(connection.clockSamplesLeft, 1) // The clock may be the cause.
		}
		return s.handleRefusal(frame.Refusal)
	}
	return nil
}

// handleStandbyFrame takes no clock sample, because the replicas' clocks may differ.
func handleStandbyFrame(connection *connection, frame *hushpb.ServerFrame) (err error) {
	if frame.Pong != nil {
		_, err = connection.finishPing()
	}
	return err
}

// applySlotAllowance ignores the standby's allowance, which may be older, until its promotion.
func (s *Session) applySlotAllowance() {
	if s.connection != nil && s.connection.slotAllowance != 0 {
		s.schedule.allowance = s.connection.slotAllowance
		s.updateStatus(func(status *Status) { status.IsOverloaded = s.schedule.allowance < directory.MaxSlotAllowance })
	}
}

func (s *Session) publishMembership() {
	membership := s.config.Membership
	if membership.PublicState = s.config.Shared.getPublicState(); !bytes.Equal(membership.PublicState, s.publicState) {
		s.dispatcher.enqueueCall(func() error { return s.config.Handler.HandleMembership(membership) })
	}
	s.publicState = membership.PublicState
}

func (s *Session) handleWelcome(welcome *hushpb.Welcome) error {
	if welcome.LastDecision != nil {
		if err := s.handleDecision(welcome.LastDecision); err != nil {
			return err
		}
	}
	if s.status.State == StateOnline {
		return nil
	}
	if !s.config.Shared.skipsCatchUp.Load() {
		s.schedule.startCatchUp(s.nextIndexRound, s.lastDecidedRound)
	}
	s.updateStatus(func(status *Status) {
		status.State, status.Cause = StateOnline, ""
		status.IsCatchingUp, status.SyncRound = s.schedule.catchUpRoundsLeft > 0, s.lastDecidedRound
	})
	if s.draft == nil {
		s.scheduleRound(nil)
	}
	return nil
}

func parseReceiptRoot(network *directory.Network, signed *hushpb.Signed) (*hushpb.ReceiptRoot, error) {
	root := new(hushpb.ReceiptRoot)
	return root, network.Verify(directory.Entry, signed, root)
}

func (s *Session) handleReceipt(proof *hushpb.Receipt, submissionAge time.Duration) error {
	pending := s.findSubmission(proof.Round)
	if pending == nil || pending.hasReceipt {
		return nil
	}
	root, err := s.config.Shared.receiptRoots.verifyDocument(s.network, proof.Root, parseReceiptRoot)
	if err != nil {
		return err
	}
	if err := memberlink.VerifyReceiptPath(root, proof, pending.digest); err != nil {
		return err
	}
	pending.hasReceipt = true
	s.sampleAnswerDelay(pending, submissionAge)
	s.suspicionTimeout.AddSample(minSuspicionTimeout, health.Peak(decaySampleCount))
	receipt := Receipt{Round: pending.round, SlotCount: pending.slotCount, Latency: readMonotonic() - pending.sentAt}
	s.dispatcher.deferCall(func() error { return s.config.Handler.HandleReceipt(receipt) })
	if pending.filledCount > 0 {
		s.dispatcher.flushCalls()
	}
	return nil
}

func (s *Session) sampleAnswerDelay(answered *submission, submissionAge time.Duration) {
	if !answered.isDelayedByFailover {
		// The send lead is bounded, so a larger sample would only lengthen the decay.
		delay, maxDelay := readMonotonic()-answered.sendAt, s.clock.estimateRoundTrip()+s.network.RoundInterval
		addDelaySample(&s.timing.answerDelay, min(delay, maxDelay))
		addDelaySample(&s.timing.transitDelay, min(max(delay-submissionAge, 0), maxDelay))
	}
}

// handleRefusal returns an error if the submission should go to another replica.
func (s *Session) handleRefusal(refusal *hushpb.Refusal) error {
	pending := s.findSubmission(refusal.Round)
	if pending == nil {
		return nil
	}
	kind := OutcomeUnknown
	if refusal.Reason == hushpb.Refusal_REASON_UNAVAILABLE {
		// Every replica refuses an old resubmission in this way. Failing over for that would turn the
		// other pending rounds into old resubmissions, without end.
		if pending.message.FirstAttempt {
			return refusalError{refusal}
		}
	} else if !pending.hasReceipt {
		kind = OutcomeRefused
		s.schedule.refundCredit(pending.round, pending.slotCount, refusal.Reason == hushpb.Refusal_REASON_OVERLOADED)
		s.sampleAnswerDelay(pending, 0)
	}
	s.finishSubmissions(kind, func(round uint64) bool { return round == refusal.Round })
	return nil
}

func parseDecision(network *directory.Network, signed *hushpb.Signed) (*hushpb.Decision, error) {
	decision := new(hushpb.Decision)
	return decision, network.Verify(directory.Mailbox, signed, decision)
}

func (s *Session) handleDecision(signed *hushpb.Signed) error {
	decision, err := s.config.Shared.decisions.verifyDocument(s.network, signed, parseDecision)
	if err != nil {
		return err
	}
	if decision.Round > s.lastDecidedRound {
		s.lastDecidedRound = decision.Round
		s.dispatcher.deferCall(func() error { return s.config.Handler.HandleDecision(decision) })
	}
	if decision.Committed {
		s.recordCommit(decision.Round)
	}
	s.finishSubmissions(OutcomeAborted, func(round uint64) bool {
		wasSkipped := decision.PreviousRound < round && round < decision.Round
		return wasSkipped || (round == decision.Round && !decision.Committed)
	})
	return nil
}

func (s *Session) handleReplies(replies *hushpb.Replies) {
	pending, layout := s.findSubmission(replies.Round), s.network.OnionLayout
	if pending == nil || pending.filledCount == 0 || len(replies.Data) != pending.slotCount*layout.ReplySize() {
		s.finishSubmissions(OutcomeUnknown, func(round uint64) bool { return round == replies.Round })
		return
	}
	s.pending = slices.DeleteFunc(s.pending, func(other *submission) bool { return other == pending })
	s.spareSubmission = pending
	round, replyKeys, data := pending.round, slices.Clone(pending.replyKeys[:pending.filledCount]), bytes.Clone(replies.Data[:pending.filledCount*layout.ReplySize()])
	s.dispatcher.enqueueCall(func() error {
		results := make([]onion.Result, len(replyKeys))
		for index, keys := range replyKeys {
			if result, err := layout.OpenReply(keys, data[index*layout.ReplySize():][:layout.ReplySize()]); err == nil {
				results[index] = result
			}
		}
		return s.config.Handler.HandleOutcome(Outcome{Round: round, Kind: OutcomeReplied, Results: results})
	})
}
