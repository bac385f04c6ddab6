package controlstate

import "math/rand/v2"

// Padding determines the number of dummy hints in each bucket and committed round. The entry sees
// both the size of each index and who is online, and could otherwise correlate the two.
type Padding struct {
	// MinHintCount is the size to which the real hints are padded first. Up to that many writes, an
	// index's size is independent of their number.
	MinHintCount int
	// MeanExtraCount is the mean of the geometric number of further dummies. They blur the count of a
	// busier bucket, and of one that the entry has filled with writes of its own.
	MeanExtraCount int
}

// DefaultPadding is part of the replicated state machine: all replicas must use the same values. With
// 1 s rounds, each hint per round costs a client 0.43 MB a day. See journal/dummy-hints.md.
var DefaultPadding = Padding{MinHintCount: 8, MeanExtraCount: 2}

// PadCount returns the least size of an index with realCount real hints.
func (p Padding) PadCount(realCount int) int { return max(realCount, p.MinHintCount) }

// DrawDummyCount returns the number of dummies to add to realCount hints.
func (p Padding) DrawDummyCount(noise rand.Source, realCount int) int {
	dummyCount := p.PadCount(realCount) - realCount
	for noise.Uint64()%uint64(p.MeanExtraCount+1) != 0 {
		dummyCount++
	}
	return dummyCount
}
