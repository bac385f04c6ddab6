package client

import (
	"math"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// blockInterval is the range of rounds from FirstRound to just before EndRound in which a member was
// blocked. What the member stored in it is never shown, however late this client reads.
type blockInterval struct{ FirstRound, EndRound uint64 }

// openEndRound is the EndRound of a block that has not ended.
const openEndRound = math.MaxUint64

// blockHistory maps a fingerprint to its intervals, oldest first.
type blockHistory map[string][]blockInterval

func (p *profileRecord) isBlocked(memberKey [32]byte) bool {
	return len(p.BlockedMembers) > 0 && slices.Contains(p.BlockedMembers, franking.FormatFingerprint(memberKey))
}

// wasBlocked reports whether the member is blocked now, or was in round. What precedes a restore is
// judged by its round alone, because the lost profile may have shown it before the block.
func (p *profileRecord) wasBlocked(memberKey [32]byte, round uint64) bool {
	return round > p.RestoredRound && p.isBlocked(memberKey) || p.findBlockEnd(memberKey, round) != 0
}

// wasWrittenDuringBlock reports whether the member wrote payload during a block, whichever round stored it.
// It takes the author's word, so it only keeps an honest client's queue or resend from ending a block early.
func (p *profileRecord) wasWrittenDuringBlock(memberKey [32]byte, payload *hushpb.Payload) bool {
	round := getSequenceRound(payload.GetSequence())
	endRound := p.findBlockEnd(memberKey, round)
	return payload.GetIsDated() && endRound != openEndRound && round+clockToleranceRounds < endRound
}

// findBlockEnd returns the EndRound of the member's block that contains round, or 0.
func (p *profileRecord) findBlockEnd(memberKey [32]byte, round uint64) uint64 {
	if len(p.BlockHistory) == 0 && len(p.BlockedMembers) == 0 {
		return 0
	}
	intervals := p.BlockHistory[franking.FormatFingerprint(memberKey)]
	if len(intervals) == 0 && p.isBlocked(memberKey) {
		return openEndRound // The block is older than BlockHistory.
	}
	var endRound uint64
	for _, interval := range intervals {
		if interval.FirstRound <= round && round < interval.EndRound {
			round, endRound = interval.EndRound, interval.EndRound // Adjacent intervals are one block.
		}
	}
	return endRound
}
