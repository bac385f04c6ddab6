package session

import (
	"bytes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// boostSubmission holds a round's slots beyond Schedule.ForegroundSlots. The entry answers it separately, and refuses it
// first. The Handler still gets one receipt and one outcome for the round, once both submissions have theirs.
type boostSubmission struct {
	message   hushpb.Submission
	digest    memberlink.Digest
	slotCount int
	// isFinished is set by the replies or a refusal. isRefused means that the slots are certainly not in the round.
	hasReceipt, isFinished, isRefused bool
	replies                           []byte
	// finishBase is the end of the round's other submission, if that came first.
	finishBase func()
}

// splitBoost moves the slots after the first baseCount to s.boost. It precedes the computation of s.digest.
func (s *submission) splitBoost(memberKey [32]byte, baseCount int) {
	if s.slotCount <= baseCount {
		return
	}
	baseSize := len(s.message.Slots) / s.slotCount * baseCount
	s.boost = &boostSubmission{slotCount: s.slotCount - baseCount}
	s.boost.message = hushpb.Submission{
		Round: s.round, DirectorySerial: s.message.DirectorySerial, Slots: s.message.Slots[baseSize:], ShortReplies: s.message.ShortReplies, IsBoost: true,
	}
	s.boost.digest = memberlink.HashSubmission(memberKey, &s.boost.message)
	s.message.Slots, s.message.BoostSlotCount = s.message.Slots[:baseSize:baseSize], uint32(s.boost.slotCount)
}

func (s *submission) countBaseSlots() int { return s.slotCount - int(s.message.BoostSlotCount) }

// buildBoostFrame returns the frame of the boost's next attempt, or nil.
func (s *submission) buildBoostFrame() *hushpb.ClientFrame {
	if s.boost == nil || s.boost.isFinished {
		return nil
	}
	s.boost.message.FirstAttempt = s.message.FirstAttempt
	return &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: &s.boost.message}}
}

// finishAfterBoost calls finish now, or once the boost has finished.
func (s *submission) finishAfterBoost(finish func()) {
	if s.boost == nil || s.boost.isFinished {
		finish()
	} else {
		s.boost.finishBase = finish
	}
}

// findBoosted returns the submission of round if its boost is unfinished, and otherwise nil.
func (t *submissionTable) findBoosted(round uint64) *submission {
	if pending := t.findSubmission(round); pending != nil && pending.boost != nil && !pending.boost.isFinished {
		return pending
	}
	return nil
}

func (t *submissionTable) handleBoostReceipt(proof *hushpb.Receipt) error {
	pending := t.findBoosted(proof.Round)
	if pending == nil || pending.boost.hasReceipt {
		return nil
	}
	if err := t.verifyReceipt(proof, pending.boost.digest); err != nil {
		return err
	}
	pending.boost.hasReceipt = true
	t.reportReceipt(pending)
	return nil
}

// finishBoost takes the boost's replies, or else its refusal.
func (t *submissionTable) finishBoost(round uint64, replies []byte, isRefused bool) {
	pending := t.findBoosted(round)
	if pending == nil {
		return
	}
	boost := pending.boost
	boost.isFinished, boost.isRefused = true, isRefused && !boost.hasReceipt
	if len(replies) == boost.slotCount*pending.getReplySize(t.member.network.OnionLayout) {
		boost.replies = bytes.Clone(replies)
	}
	if t.reportReceipt(pending); boost.finishBase != nil {
		boost.finishBase()
	}
}

// joinReplies returns the replies of both submissions. Zeros, which are not authentic, stand for those of one that has none.
func (s *submission) joinReplies(baseReplies []byte, replySize int) []byte {
	if s.boost == nil || baseReplies == nil && s.boost.replies == nil {
		return baseReplies
	}
	joined := make([]byte, s.slotCount*replySize)
	copy(joined, baseReplies)
	copy(joined[s.countBaseSlots()*replySize:], s.boost.replies)
	return joined
}
