package controlstate

import (
	"math/rand/v2"
	"time"
)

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

// DerivePadding returns a network's padding. At 2.7 writes per second, the mean of a production bucket,
// fewer than 1% of rounds of up to 2 s exceed MinHintCount. See journal/dummy-hints.md.
func DerivePadding(roundInterval time.Duration) Padding {
	return Padding{MinHintCount: 4 + int(4*roundInterval/time.Second), MeanExtraCount: 2}
}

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
