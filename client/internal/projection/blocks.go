package projection

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Interval is the range of rounds from FirstRound to just before EndRound.
type Interval = struct{ FirstRound, EndRound uint64 }

// OpenEndRound is the EndRound of an interval that has not ended.
const OpenEndRound = math.MaxUint64

// ClockToleranceRounds is the difference up to which two members' estimates of the current round agree.
const ClockToleranceRounds = 2

// Blocks is what this member has chosen about one author.
type Blocks struct {
	// Intervals holds the blocks, oldest first.
	Intervals []Interval
	// IsActive means that the author is blocked now, and that the update is new to this member.
	IsActive bool
}

// Visibility is the effect of Blocks on an update.
type Visibility int

// The visibilities.
const (
	Shown Visibility = iota
	// Deferred means that the update is kept, and judged again when the block ends.
	Deferred
	// Collapsed means that the text may have been written during a block, and is shown only on request.
	Collapsed
	// Discarded means that the update is not stored at all.
	Discarded
)

// GetSequenceRound returns the round in which a payload with sequence was written, by its author's clock.
func GetSequenceRound(sequence uint64) uint64 { return sequence / directory.MaxSlotsPerRound }

// FindEnd returns the EndRound of the block that contains round, or 0. Adjacent intervals are one block.
func (b Blocks) FindEnd(round uint64) (endRound uint64) {
	for _, interval := range b.Intervals {
		if interval.FirstRound <= round && round < interval.EndRound {
			round, endRound = interval.EndRound, interval.EndRound
		}
	}
	return endRound
}

// ContainsSequence reports whether sequence dates its payload within a block that has ended.
func (b Blocks) ContainsSequence(sequence uint64) bool {
	round := GetSequenceRound(sequence)
	endRound := b.FindEnd(round)
	return endRound != OpenEndRound && round+ClockToleranceRounds < endRound
}

// FindVisibility judges one reading of an update.
//
// Names and timers are state that their author does not repeat, so a block only defers them. The date of a text is its
// author's word, and only keeps an honest client's queue from ending a block early. Without IsDated it is a lower bound,
// so the text may have been written during any block between that date and its HeadRound.
//
// A deletion and a vote show nothing that their author wrote. They count despite a block, so that all members agree.
func FindVisibility(u update.Update, blocks Blocks) Visibility {
	isState := u.Kind == update.KindName || u.Kind == update.KindGroupName || u.Kind == update.KindRepeatedGroupName ||
		u.Kind == update.KindTimer
	switch {
	case u.Kind == update.KindDeletion || u.Kind == update.KindVote:
		return Shown
	case !isState && (blocks.FindEnd(u.HeadRound) != 0 || u.IsDated && blocks.ContainsSequence(u.Sequence)):
		return Discarded
	case blocks.IsActive:
		return Deferred
	case !isState && !u.IsDated && slices.ContainsFunc(blocks.Intervals, func(block Interval) bool {
		return max(GetSequenceRound(u.Sequence)+ClockToleranceRounds, block.FirstRound) < block.EndRound && block.EndRound <= u.HeadRound
	}):
		return Collapsed
	}
	return Shown
}
