package entry

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// answerHold makes the receipt, the replies and the pages of one round share a write. See Submission.answer_delay_ms.
type answerHold struct {
	round                      uint64
	deadline                   time.Time
	awaitsReplies, awaitsPages bool
	// shortReplySize is 0 unless the member has set Submission.overlays_reply.
	shortReplySize int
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
	if c.hold.shortReplySize > 0 {
		frame = c.overlayReplyLocked(frame)
	}
	c.hold = answerHold{}
	c.sendAnswerLocked(frame)
	return time.Time{}
}

// overlayReplyLocked joins the last answer of the held round with the other one, if that is still unsent and both succeeded.
// No other connection shares either frame, or the page's bytes.
func (c *connection) overlayReplyLocked(last *hushpb.ServerFrame) *hushpb.ServerFrame {
	for index, unsent := range c.unsent {
		replies, pages := last, unsent.(*hushpb.ServerFrame)
		if last.Replies == nil {
			replies, pages = pages, replies
		}
		reply, page := replies.Replies.GetData(), pages.Pages.GetData()
		if replies.Replies.GetRound() == c.hold.round && pages.Pages.GetRound() == c.hold.round &&
			c.hold.shortReplySize < len(reply) && len(reply) <= len(page) {
			replies.Replies.Data, replies.Replies.IsOverlaid = onion.OverlayReply(page, reply, c.hold.shortReplySize), true
			replies.Pages, c.unsent = pages.Pages, slices.Delete(c.unsent, index, index+1)
			return replies
		}
	}
	return last
}

// sendPages ends a submission of the read class. The deadline is as for sendIndex.
func (c *connection) sendPages(pages *hushpb.LaneReplies) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frame := &hushpb.ServerFrame{Pages: pages}
	// Reads in a frame of their own are a wave of a catch-up, whose pages fill several packets anyway.
	if !c.hold.coversRound(pages.Round) || !c.hold.awaitsPages {
		c.sendAnswerLocked(frame)
		return time.Time{}
	}
	c.hold.awaitsPages = false
	return c.sendHeldLocked(frame)
}
