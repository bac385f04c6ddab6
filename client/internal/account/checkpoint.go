package account

import (
	"iter"
	"slices"
)

// A large group's keys take minutes of a phone's slots. So a checkpoint is logged in parts, and a short run keeps its progress.

const (
	checkpointPartSize = 2 << 10
	// partIndexBits is the width of a part's index, which follows the checkpoint's round in Key.ChangeID.
	partIndexBits = 8
	// PinsFlag marks the round of a checkpoint that holds the texts of pins. Those follow the keys, which a short run must complete.
	PinsFlag = 1 << (63 - partIndexBits)
)

// CheckpointPart is the value of a KindCheckpoint.
type CheckpointPart struct {
	_         struct{} `cbor:",toarray"`
	PartCount int
	Data      []byte
}

// SplitCheckpoint yields the registers of encoded, which holds the keys of a membership in round, or with PinsFlag its pins.
func SplitCheckpoint(membershipID ID, round uint64, encoded []byte) iter.Seq2[Key, CheckpointPart] {
	return func(yield func(Key, CheckpointPart) bool) {
		parts := slices.Collect(slices.Chunk(encoded, checkpointPartSize))
		for index, data := range parts {
			key := NewKey(KindCheckpoint, membershipID[:]).WithChangeID(round<<partIndexBits | uint64(index))
			if !yield(key, CheckpointPart{PartCount: len(parts), Data: data}) {
				return
			}
		}
	}
}

// FindUnappliedStart returns the membership's start, or else its oldest complete checkpoint, or nil.
// loggedRound is that of the entry with its last part.
func (s *State) FindUnappliedStart(membershipID ID) (encoded []byte, loggedRound uint64) {
	if start := s.Find(NewKey(KindMembershipStart, membershipID[:])); start != nil && start.IsUnapplied && !start.IsDeleted() {
		return start.Value, start.LoggedRound
	}
	return s.findUnappliedCheckpoint(membershipID, false)
}

// FindUnappliedPins returns the oldest complete checkpoint with PinsFlag, or nil.
func (s *State) FindUnappliedPins(membershipID ID) []byte {
	encoded, _ := s.findUnappliedCheckpoint(membershipID, true)
	return encoded
}

// HoldsPins takes the key of a KindCheckpoint.
func (k Key) HoldsPins() bool { return k.ChangeID>>partIndexBits&PinsFlag != 0 }

func (s *State) findUnappliedCheckpoint(membershipID ID, holdsPins bool) (encoded []byte, loggedRound uint64) {
	for _, first := range s.ListSeries(NewKey(KindCheckpoint, membershipID[:])) {
		if !first.IsUnapplied || first.Key.ChangeID%(1<<partIndexBits) != 0 || first.Key.HoldsPins() != holdsPins {
			continue
		}
		encoded = nil
		for index := range 1 << partIndexBits {
			record := s.Find(first.Key.WithChangeID(first.Key.ChangeID + uint64(index)))
			part, ok := Decode[CheckpointPart](record)
			if !ok {
				break
			}
			if encoded = append(encoded, part.Data...); index+1 == part.PartCount {
				return encoded, record.LoggedRound
			}
		}
	}
	return nil, 0
}
