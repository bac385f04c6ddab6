package session

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/base/preempt"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// readSubmission is a round's read slots, from sending until their outcome. It gets no receipt, and is never sent again.
type readSubmission struct {
	round     uint64
	layout    onion.Layout
	slotCount int
	// isWave means that the slots are the catch-up's.
	isWave bool
	// replyKeys has an element for each slot. The Handler's filledCount slots precede the cover.
	replyKeys   []onion.ReplyKeys
	filledCount int
	message     *hushpb.LaneSubmission
}

// truncateWave returns the first slotCount slots as regular ones, or nil for none.
// If the Handler has filled more, the result ignores its pages, so that the Handler need not wait for them to repeat the others.
func (s *readSubmission) truncateWave(slotCount int) *readSubmission {
	if slotCount == 0 {
		return nil
	}
	if s.filledCount > slotCount {
		s.filledCount = 0
	}
	s.message.Onions, s.slotCount, s.isWave = s.message.Onions[:len(s.message.Onions)/s.slotCount*slotCount], slotCount, false
	return s
}

// readTable follows each readSubmission to its one outcome, and tells the Handler. Its callers hold the session's mutex.
type readTable struct {
	dispatcher *dispatcher
	schedule   *schedule

	pending []*readSubmission
}

func (t *readTable) addReads(sent *readSubmission, sentAt instant) {
	if t.pending = append(t.pending, sent); sent.isWave {
		t.schedule.catchUp.recordWave(sentAt, sent.slotCount)
	}
}

func (t *readTable) findReads(round uint64) *readSubmission {
	if index := slices.IndexFunc(t.pending, func(pending *readSubmission) bool { return pending.round == round }); index >= 0 {
		return t.pending[index]
	}
	return nil
}

// takeReads removes the submissions whose round isFinished, of which the entry has answered answeredCount slots.
func (t *readTable) takeReads(answeredCount int, isFinished func(round uint64) bool) (taken []*readSubmission) {
	t.pending = slices.DeleteFunc(t.pending, func(pending *readSubmission) bool {
		if !isFinished(pending.round) {
			return false
		}
		if taken = append(taken, pending); pending.isWave {
			t.schedule.catchUp.finishWave(readArrival(), pending.slotCount, answeredCount)
		}
		return true
	})
	return taken
}

// finishReads ends, without pages, the submissions whose round isFinished.
func (t *readTable) finishReads(kind OutcomeKind, isFinished func(round uint64) bool) {
	for _, finished := range t.takeReads(0, isFinished) {
		if finished.filledCount > 0 {
			t.dispatcher.enqueueOutcome(onion.ClassRead, finished.round, kind)
		}
	}
}

// handlePages takes the entry's answer, which may cover only the first slots.
func (t *readTable) handlePages(pages *hushpb.LaneReplies) {
	answered, isAnswered := t.findReads(pages.Round), func(round uint64) bool { return round == pages.Round }
	if answered == nil {
		return
	}
	pageSize := answered.layout.ReplySize()
	switch pageCount := len(pages.Data) / pageSize; {
	case pages.Outcome > hushpb.LaneReplies_OUTCOME_FAILED:
		t.finishReads(OutcomeRefused, isAnswered)
	case pages.Outcome != hushpb.LaneReplies_OUTCOME_ANSWERED || len(pages.Data)%pageSize != 0 || pageCount > answered.slotCount:
		t.finishReads(OutcomeUnknown, isAnswered)
	default:
		if t.takeReads(pageCount, isAnswered); answered.filledCount == 0 {
			return
		}
		data := bytes.Clone(pages.Data[:min(pageCount, answered.filledCount)*pageSize])
		t.dispatcher.enqueueCall(func() error { return t.dispatcher.handler.HandleOutcome(answered.openPages(data)) })
	}
}

// openPages runs on the dispatcher. data has the pages of a prefix of the filled slots.
func (s *readSubmission) openPages(data []byte) Outcome {
	results := make([]onion.Result, s.filledCount)
	for index, page := range slices.Collect(slices.Chunk(data, s.layout.ReplySize())) {
		preempt.Yield()
		if result, err := s.layout.OpenReply(s.replyKeys[index], page); err == nil && result.AsOf <= s.round {
			results[index] = result
		}
	}
	return Outcome{Class: onion.ClassRead, Round: s.round, Kind: OutcomeReplied, Results: results}
}
