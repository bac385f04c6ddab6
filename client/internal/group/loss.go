package group

import (
	"cmp"
	"slices"
)

// RoundRange includes both of its rounds.
type RoundRange struct{ FirstRound, LastRound uint64 }

// ContainsRound reports whether round is in r.
func (r RoundRange) ContainsRound(round uint64) bool {
	return r.FirstRound <= round && round <= r.LastRound
}

// Losses holds the rounds that signed indexes show as not committed, or as an accepted loss.
type Losses []RoundRange

// FindRange returns a range that contains round.
func (l Losses) FindRange(round uint64) (_ RoundRange, isFound bool) {
	if index := slices.IndexFunc(l, func(lost RoundRange) bool { return lost.ContainsRound(round) }); index >= 0 {
		return l[index], true
	}
	return RoundRange{}, false
}

// ContainsRound reports whether round is lost.
func (l Losses) ContainsRound(round uint64) bool {
	_, isFound := l.FindRange(round)
	return isFound
}

// AddRange returns a copy of l with added, which absorbs the ranges that overlap or adjoin it. It keeps l ascending and disjoint.
func (l Losses) AddRange(added RoundRange) (merged Losses) {
	for _, lost := range l {
		if lost.FirstRound <= added.LastRound+1 && added.FirstRound <= lost.LastRound+1 {
			added = RoundRange{min(added.FirstRound, lost.FirstRound), max(added.LastRound, lost.LastRound)}
		} else {
			merged = append(merged, lost)
		}
	}
	merged = append(merged, added)
	slices.SortFunc(merged, func(a, b RoundRange) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	return merged
}

// findFirstEnd returns the least last round of the ranges that overlap rounds, or 0 if none does.
func (l Losses) findFirstEnd(rounds RoundRange) (endRound uint64) {
	for _, lost := range l {
		if lost.FirstRound <= rounds.LastRound && rounds.FirstRound <= lost.LastRound {
			endRound = min(cmp.Or(endRound, lost.LastRound), lost.LastRound)
		}
	}
	return endRound
}
