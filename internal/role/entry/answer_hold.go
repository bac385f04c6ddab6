package entry

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// answerHold makes the receipt, the replies and the pages of one round share a write. See Submission.answer_delay_ms.
type answerHold struct {
	round                      uint64
	deadline                   time.Time
	awaitsReplies, awaitsPages bool
	// awaitsIndex means that the answers have been written, and their round's index waits for the next one.
	awaitsIndex bool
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
	index := c.takeNewestIndexLocked()
	c.hold = answerHold{awaitsIndex: index != nil}
	if c.sendAnswerLocked(frame); index == nil {
		return time.Time{}
	}
	return c.delayLocked(index, c.indexDeadline)
}

// takeNewestIndexLocked removes the last delayed index, if it may wait longer. The member needs it only for its next submission,
// before which the next round's index takes a write anyway. Beside the answers it would take a further packet.
func (c *connection) takeNewestIndexLocked() *hushpb.ServerFrame {
	if c.isCorked || time.Until(c.indexDeadline) < flushInterval {
		return nil
	}
	for position, message := range slices.Backward(c.unsent) {
		if frame, _ := message.(*hushpb.ServerFrame); frame.GetRoundIndex() != nil {
			c.unsent = slices.Delete(c.unsent, position, position+1)
			return frame
		}
	}
	return nil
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
