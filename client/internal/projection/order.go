package projection

import (
	"bytes"
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/update"
)

// Position orders the texts and the events of a history.
type Position struct {
	Round, Sequence uint64
	ID              update.ID
}

// Compare returns -1, 0 or 1 as p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Round, other.Round), cmp.Compare(p.Sequence, other.Sequence), bytes.Compare(p.ID[:], other.ID[:]))
}

// FindOrderRound returns the Round of u's position: the least round among its author's updates of the same kind
// from u on. successorRound is the result for the next of those, or update.PendingRound if there is none.
//
// So each author's updates are in that author's order, and reading in the order of storage never moves one.
func FindOrderRound(u update.Update, successorRound uint64) uint64 {
	if u.Kind == update.KindName {
		return min(u.OriginalRound, successorRound)
	}
	return min(u.StoredRound, successorRound)
}

// listPositions takes one author's updates of one kind, in sequence.
func listPositions(stream []update.Update) []Position {
	positions, round := make([]Position, len(stream)), uint64(update.PendingRound)
	for index, u := range slices.Backward(stream) {
		round = FindOrderRound(u, round)
		positions[index] = Position{round, u.Sequence, u.Reference.ID}
	}
	return positions
}
