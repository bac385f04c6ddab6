package session

import (
	"errors"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

var errInvalidOverlay = errors.New("the entry overlaid a reply that has the wrong size, or no page")

// separateReply restores the reply and the page of a frame with Replies.is_overlaid. It does the same work for cover (I10).
// If either submission has already ended, the other one's bytes cannot be restored, and it gets no result.
func (t *submissionTable) separateReply(replies *hushpb.Replies, pages *hushpb.LaneReplies) error {
	layout := t.member.network.OnionLayout
	if len(replies.Data) != layout.ShortReplySize() || len(pages.GetData()) < layout.ReplySize() {
		return errInvalidOverlay
	}
	if write, reads := t.findSubmission(replies.Round), t.reads.findReads(replies.Round); write != nil && reads != nil {
		replies.Data = layout.SeparateReply(write.replyKeys[0], reads.replyKeys[0], replies.Data, pages.Data)
	}
	return nil
}
