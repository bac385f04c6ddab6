package entrystate

import (
	"bytes"
	"maps"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// uploadLedger holds the upload class's token buckets that are not full, each as the round in which it is full again.
// A charge is never refused, so concurrent uploads through several replicas overdraw a bucket, and delay its refill.
type uploadLedger struct {
	fullRounds map[MemberKey]uint64
	// chargedRounds makes a repeated or replayed command harmless.
	chargedRounds [dataflow.LaneCount]uint64
}

func (l *uploadLedger) applyCharges(charges *hushpb.UploadCharges) {
	chargedRound := &l.chargedRounds[charges.Lane%dataflow.LaneCount]
	if charges.Round <= *chargedRound || len(charges.MemberKeys) != len(charges.RefillRounds)*memberKeySize {
		return
	}
	if *chargedRound = charges.Round; l.fullRounds == nil {
		l.fullRounds = map[MemberKey]uint64{}
	}
	for index, refillRounds := range charges.RefillRounds {
		member := MemberKey(charges.MemberKeys[index*memberKeySize:])
		l.fullRounds[member] = max(l.fullRounds[member], charges.Round) + refillRounds
	}
}

// pruneBudgets takes a change of the released round.
func (l *uploadLedger) pruneBudgets(previousRound, releasedRound uint64) {
	if previousRound/pruneIntervalRounds < releasedRound/pruneIntervalRounds {
		maps.DeleteFunc(l.fullRounds, func(_ MemberKey, fullRound uint64) bool { return fullRound <= releasedRound })
	}
}

// saveBudgets returns nil before the first charge.
func (l *uploadLedger) saveBudgets() *hushpb.UploadLedger {
	if l.chargedRounds == [dataflow.LaneCount]uint64{} {
		return nil
	}
	saved := &hushpb.UploadLedger{ChargedRounds: slices.Clone(l.chargedRounds[:])}
	for _, member := range slices.SortedFunc(maps.Keys(l.fullRounds), func(a, b MemberKey) int { return bytes.Compare(a[:], b[:]) }) {
		saved.MemberKeys, saved.FullRounds = append(saved.MemberKeys, member[:]...), append(saved.FullRounds, l.fullRounds[member])
	}
	return saved
}

func (l *uploadLedger) restoreBudgets(saved *hushpb.UploadLedger) {
	*l = uploadLedger{fullRounds: map[MemberKey]uint64{}}
	copy(l.chargedRounds[:], saved.GetChargedRounds())
	for index := range min(len(saved.GetFullRounds()), len(saved.GetMemberKeys())/memberKeySize) {
		l.fullRounds[MemberKey(saved.MemberKeys[index*memberKeySize:])] = saved.FullRounds[index]
	}
}

// GetUploadFullRound returns the round from which the member's upload budget is full, or 0.
func (s *Shard) GetUploadFullRound(member MemberKey) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.uploads.fullRounds[member]
}
