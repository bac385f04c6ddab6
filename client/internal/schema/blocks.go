package schema

import (
	"slices"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// BlockHistory maps a fingerprint to its intervals, oldest first.
type BlockHistory map[string][]projection.Interval

func (p *Profile) IsBlocked(memberKey [32]byte) bool {
	return len(p.BlockedMembers) > 0 && slices.Contains(p.BlockedMembers, franking.FormatFingerprint(memberKey))
}

// GetBlocks leaves IsActive unset.
func (p *Profile) GetBlocks(memberKey [32]byte) (blocks projection.Blocks) {
	if len(p.BlockHistory) > 0 {
		blocks.Intervals = p.BlockHistory[franking.FormatFingerprint(memberKey)]
	}
	if len(blocks.Intervals) == 0 && p.IsBlocked(memberKey) { // The block is older than BlockHistory.
		blocks.Intervals = []projection.Interval{{FirstRound: 0, EndRound: projection.OpenEndRound}}
	}
	return blocks
}

// FindBlockEnd returns the EndRound of the member's block that contains round, or 0.
func (p *Profile) FindBlockEnd(memberKey [32]byte, round uint64) uint64 {
	return p.GetBlocks(memberKey).FindEnd(round)
}

// WasBlocked reports whether the member is blocked now, or was in round. What precedes a restore is
// judged by its round alone, because the lost profile may have shown it before the block.
func (p *Profile) WasBlocked(memberKey [32]byte, round uint64) bool {
	return round > p.RestoredRound && p.IsBlocked(memberKey) || p.FindBlockEnd(memberKey, round) != 0
}

// WasWrittenDuringBlock reports whether the member vouches that it wrote payload during a block, whichever round stored it.
func (p *Profile) WasWrittenDuringBlock(memberKey [32]byte, payload *hushpb.Payload) bool {
	return payload.GetIsDated() && p.GetBlocks(memberKey).ContainsSequence(payload.GetSequence())
}

// An answer that takes over clock.MaxAnnouncementDelay would shorten the reporting window of its texts. Their author then
// franks each again in a renewal, which replaces the head that the recipient has kept. The recipient holds a late
// payload until its renewal arrives, so the two may come in either order.
//
//	renewal = 5 || the ID of the text
const TypeResendRenewal = 5

const TypeResendAnswer = 4

// IsBlockedEnvelope reports whether envelope was stored during a block of contact, and is not part of an answer.
func (p *Profile) IsBlockedEnvelope(contact *Contact, envelope *ReceivedEnvelope) bool {
	return contact.RecoversBeforeBlock && p.FindBlockEnd(contact.MemberKey, envelope.CompletionRound) != 0 &&
		!slices.Contains([]byte{TypeResendAnswer, TypeResendRenewal}, envelope.Data[0])
}
