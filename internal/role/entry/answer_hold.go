package entry

import (
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// answerHold makes the receipt, the replies and the pages of one round share a write. See Submission.answer_delay_ms.
type answerHold struct {
	round                      uint64
	deadline                   time.Time
	awaitsReplies, awaitsPages bool
}

// coversRound reports whether an answer of round may wait.
func (h *answerHold) coversRound(round uint64) bool {
	return h.round == round && time.Until(h.deadline) >= flushInterval
}

// holdAnswers replaces the hold of an earlier round, whose answers then wait no longer than their deadline.
func (c *connection) holdAnswers(hold answerHold) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hold, c.hold.awaitsReplies = hold, true
}

// sendHeldLocked writes an answer of the held round, unless another is awaited. The deadline is as for sendIndex.
func (c *connection) sendHeldLocked(frame *hushpb.ServerFrame) (deadline time.Time) {
	if c.hold.awaitsReplies || c.hold.awaitsPages {
		return c.delayLocked(frame, c.hold.deadline)
	}
	c.hold = answerHold{}
	c.sendAnswerLocked(frame)
	return time.Time{}
}

// sendPages ends a submission of the read class. The deadline is as for sendIndex.
func (c *connection) sendPages(pages *hushpb.LaneReplies) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frame := &hushpb.ServerFrame{Pages: pages}
	if !c.hold.coversRound(pages.Round) {
		c.sendAnswerLocked(frame)
		return time.Time{}
	}
	c.hold.awaitsPages = false
	return c.sendHeldLocked(frame)
}
