package session

import (
	"bytes"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

// DeadlineRounds is the number of rounds after its own within which a submission with a receipt
// has its outcome, or is reported as overdue.
const DeadlineRounds = 3

// submission is a round's write slots, from sending until their outcome.
type submission struct {
	round uint64
	// sendAt is the planned instant, and sentAt the actual one.
	sendAt, sentAt        instant
	hasReceipt, isOverdue bool
	isDelayedByFailover   bool
	// isRefused is set while a refused submission waits for its boost. isReceiptReported is set by reportReceipt.
	isRefused, isReceiptReported bool
	// shardNumber is 0 until the first attempt.
	shardNumber uint32
	// The Handler's filledCount slots precede the cover.
	slotCount, filledCount int
	digest                 memberlink.Digest
	replyKeys              []onion.ReplyKeys
	message                hushpb.Submission
	// reads, unless it is nil, shares the frame of the first attempt.
	reads *hushpb.LaneSubmission
	// boost, unless it is nil, has the last of the slotCount slots, and message the others.
	boost *boostSubmission
}

// buildFrame returns the frame of the next attempt.
func (s *submission) buildFrame() *hushpb.ClientFrame {
	frame := &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: &s.message}, Reads: s.reads}
	s.reads = nil
	return frame
}

func (s *submission) getReplySize(layout onion.Layout) int {
	if s.message.ShortReplies {
		return layout.ShortReplySize()
	}
	return layout.ReplySize()
}

// submissionTable follows each submission to its one outcome, and tells the Handler. Its callers hold the session's mutex.
type submissionTable struct {
	member     *member
	dispatcher *dispatcher
	clock      *entryClock
	timing     *timing
	reads      *readTable

	// pending holds the submissions without an outcome, ascending by round.
	pending []*submission
	// spare is nil or has had its outcome. The next draft reuses its memory.
	spare *submission
}

// addSubmission takes the submission of a later round than any pending one.
func (t *submissionTable) addSubmission(sent *submission) {
	sent.sentAt, t.pending = readStepTime(sent.sendAt), append(t.pending, sent)
}

// allocateSubmission returns memory for a submission, with arbitrary contents.
func (t *submissionTable) allocateSubmission() (unused *submission) {
	if unused, t.spare = t.spare, nil; unused == nil {
		return new(submission)
	}
	return unused
}

func (t *submissionTable) findSubmission(round uint64) *submission {
	for _, pending := range t.pending {
		if pending.round == round {
			return pending
		}
	}
	return nil
}

// findNewest returns nil if no submission is pending.
func (t *submissionTable) findNewest() *submission {
	if len(t.pending) == 0 {
		return nil
	}
	return t.pending[len(t.pending)-1]
}

// finishSubmissions ends, without results, the submissions whose round isFinished.
func (t *submissionTable) finishSubmissions(kind OutcomeKind, isFinished func(round uint64) bool) {
	for _, pending := range t.pending {
		if !isFinished(pending.round) {
			continue
		}
		if t.spare = pending; pending.filledCount > 0 {
			t.dispatcher.enqueueOutcome(onion.ClassWrite, pending.round, kind)
		}
	}
	t.pending = slices.DeleteFunc(t.pending, func(pending *submission) bool { return isFinished(pending.round) })
}

func (t *submissionTable) expireSubmissions() {
	now := t.clock.estimateTime(readMonotonic())
	isExpired := func(round uint64) bool {
		return now.Sub(t.member.network.CloseTime(round)).Abs() > t.member.network.RoundTimeout+outcomeTimeout
	}
	t.finishSubmissions(OutcomeUnknown, isExpired)
	t.reads.finishReads(OutcomeUnknown, isExpired)
}

// recordFailover ends the reads, and the submissions that went to another shard than shardNumber.
func (t *submissionTable) recordFailover(shardNumber uint32) {
	t.reads.finishReads(OutcomeUnknown, func(uint64) bool { return true })
	for _, pending := range slices.Clone(t.pending) {
		if pending.isDelayedByFailover = true; pending.shardNumber != 0 && pending.shardNumber != shardNumber {
			t.finishSubmissions(OutcomeUnknown, func(round uint64) bool { return round == pending.round })
		}
	}
}

// checkDeadlines runs at the send time of each round, whether or not that round has slots. Replies that
// the member lets wait for the round's receipt are overdue only with that, or else a round later.
func (t *submissionTable) checkDeadlines(round uint64) {
	if newest := t.findNewest(); newest != nil && newest.message.ReplyDelayMs > 0 {
		round--
	}
	t.reportOverdueRounds(round)
}

func (t *submissionTable) reportOverdueRounds(round uint64) {
	for _, pending := range t.pending {
		if overdueRound := pending.round; pending.hasReceipt && pending.filledCount > 0 && !pending.isOverdue && overdueRound+DeadlineRounds <= round {
			pending.isOverdue = true
			t.dispatcher.enqueueCall(func() error { return t.dispatcher.handler.HandleOverdue(overdueRound) })
		}
	}
}

func parseReceiptRoot(network *directory.Network, signed *hushpb.Signed) (*hushpb.ReceiptRoot, error) {
	root := new(hushpb.ReceiptRoot)
	return root, network.Verify(directory.Entry, signed, root)
}

// handleReceipt reports whether proof is the first receipt of a pending submission.
func (t *submissionTable) handleReceipt(proof *hushpb.Receipt, submissionAge time.Duration) (isNew bool, err error) {
	if proof.IsBoost {
		return false, t.handleBoostReceipt(proof)
	}
	pending := t.findSubmission(proof.Round)
	if pending == nil || pending.hasReceipt {
		return false, nil
	}
	if err := t.verifyReceipt(proof, pending.digest); err != nil {
		return false, err
	}
	pending.hasReceipt, t.timing.refusalLead = true, 0
	t.sampleAnswerDelay(pending, submissionAge)
	t.reportOverdueRounds(pending.round)
	t.reportReceipt(pending)
	return true, nil
}

func (t *submissionTable) verifyReceipt(proof *hushpb.Receipt, digest memberlink.Digest) error {
	signed, err := memberlink.RebuildReceiptRoot(proof, digest)
	if err == nil {
		_, err = t.member.shared.receiptRoots.verifyDocument(t.member.network, signed, parseReceiptRoot)
	}
	return err
}

// reportReceipt tells the Handler once that pending has its receipt, as soon as its boost has an answer too.
func (t *submissionTable) reportReceipt(pending *submission) {
	boost := pending.boost
	if !pending.hasReceipt || pending.isReceiptReported || boost != nil && !boost.hasReceipt && !boost.isFinished {
		return
	}
	receipt := Receipt{Round: pending.round, SlotCount: pending.slotCount, Latency: readMonotonic() - pending.sentAt}
	if pending.isReceiptReported = true; boost != nil && !boost.hasReceipt {
		receipt.SlotCount, receipt.IsPartial = pending.countBaseSlots(), true
	}
	t.dispatcher.deferCall(func() error { return t.dispatcher.handler.HandleReceipt(receipt) })
	if pending.filledCount > 0 {
		t.dispatcher.flushCalls()
	}
}

func (t *submissionTable) sampleAnswerDelay(answered *submission, submissionAge time.Duration) {
	if !answered.isDelayedByFailover {
		// The send lead is bounded, so a larger sample would only lengthen the decay.
		delay, maxDelay := readArrival()-answered.sendAt, t.clock.estimateRoundTrip()+t.member.network.RoundInterval
		addDelaySample(&t.timing.answerDelay, min(delay, maxDelay))
		addDelaySample(&t.timing.transitDelay, min(max(delay-submissionAge, 0), maxDelay))
	}
}

// handleRefusal returns an error if the submission should go to another replica.
func (t *submissionTable) handleRefusal(refusal *hushpb.Refusal, submissionAge time.Duration) error {
	pending := t.findSubmission(refusal.Round)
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
	} else if !pending.hasReceipt && !refusal.IsBoost {
		kind, pending.isRefused = OutcomeRefused, true
		if refusal.Reason == hushpb.Refusal_REASON_OVERLOADED {
			t.timing.drawRefusalLead()
		}
		t.sampleAnswerDelay(pending, submissionAge)
	}
	if refusal.IsBoost {
		t.finishBoost(refusal.Round, nil, refusal.Reason != hushpb.Refusal_REASON_UNAVAILABLE)
	} else {
		pending.finishAfterBoost(func() { t.finishSubmission(pending, kind, nil) })
	}
	return nil
}

// applyDecision ends the submissions to the rounds that decision shows as aborted or skipped.
func (t *submissionTable) applyDecision(decision *hushpb.Decision) {
	t.finishSubmissions(OutcomeAborted, func(round uint64) bool {
		wasSkipped := decision.PreviousRound < round && round < decision.Round
		return wasSkipped || (round == decision.Round && !decision.Committed)
	})
}

func (t *submissionTable) handleReplies(replies *hushpb.Replies) {
	pending := t.findSubmission(replies.Round)
	if replies.IsBoost {
		t.finishBoost(replies.Round, replies.Data, false)
	} else if pending != nil {
		var data []byte
		if pending.filledCount > 0 && len(replies.Data) == pending.countBaseSlots()*pending.getReplySize(t.member.network.OnionLayout) {
			data = bytes.Clone(replies.Data)
		}
		pending.finishAfterBoost(func() { t.finishSubmission(pending, OutcomeUnknown, data) })
	}
}

// finishSubmission ends pending, whose boost has finished. kind applies if neither has replies. It retains baseReplies.
func (t *submissionTable) finishSubmission(pending *submission, kind OutcomeKind, baseReplies []byte) {
	layout := t.member.network.OnionLayout
	data := pending.joinReplies(baseReplies, pending.getReplySize(layout))
	if data == nil || pending.filledCount == 0 {
		if pending.boost != nil && !pending.boost.isRefused {
			kind = OutcomeUnknown
		}
		t.finishSubmissions(kind, func(round uint64) bool { return round == pending.round })
		return
	}
	t.pending = slices.DeleteFunc(t.pending, func(other *submission) bool { return other == pending })
	t.spare = pending
	round, replySize := pending.round, pending.getReplySize(layout)
	replyKeys := slices.Clone(pending.replyKeys[:pending.filledCount])
	t.dispatcher.enqueueCall(func() error {
		results := make([]onion.Result, len(replyKeys))
		for index, keys := range replyKeys {
			if result, err := layout.OpenReply(keys, data[index*replySize:][:replySize]); err == nil {
				results[index] = result
			}
		}
		return t.dispatcher.handler.HandleOutcome(Outcome{Round: round, Kind: OutcomeReplied, Results: results})
	})
}
