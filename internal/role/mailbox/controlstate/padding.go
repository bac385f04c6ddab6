package controlstate

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

// A NoiseLabel names one use of a round's noise seed.
type NoiseLabel string

// The uses of a round's noise seed.
const (
	noiseSize       NoiseLabel = "hush/v1/noise/size\x00"
	noiseLoad       NoiseLabel = "hush/v1/noise/load\x00"
	noiseDummyHints NoiseLabel = "hush/v1/noise/dummy-hints\x00"
	NoiseDummyRows  NoiseLabel = "hush/v1/noise/dummy-rows\x00"
	NoiseWriteRanks NoiseLabel = "hush/v1/noise/write-ranks\x00"
)

// NewNoise returns a round's secret random stream for one use and one bucket or shard. ChaCha8Rand is a
// specified, cryptographically strong generator, so all replicas draw the same values.
func NewNoise(open *Open, label NoiseLabel, number uint32) *rand.ChaCha8 {
	return rand.NewChaCha8(symmetric.ComputeMAC(open.NoiseSeed, []byte(label), binary.BigEndian.AppendUint32(nil, number)))
}

// Padding determines the number of dummy hints in each bucket and committed round. The entry sees
// both the size of each index and who is online, and could otherwise correlate the two.
type Padding struct {
	// MinHintCount is the size to which the real hints are padded first. Up to that many writes, an
	// index's size is independent of their number. The members' buckets use ComputeLevel instead.
	MinHintCount int
	// MeanExtraCount is the mean of the geometric number of further dummies. They blur the count of a
	// busier bucket, and of one that the entry has filled with writes of its own.
	MeanExtraCount int
	// MinBucketLoad is the least load of one bucket that ComputeLevel covers, in the unit of a Load.
	MinBucketLoad int64
}

// DerivePadding returns a network's padding. Its level is constant up to 3.4 writes per bucket and second, a quarter
// above the mean of a production bucket. See journal/dummy-hints.md and journal/padding-level.md.
func DerivePadding(roundInterval time.Duration) Padding {
	return Padding{MinHintCount: 4 + int(4*roundInterval/time.Second), MeanExtraCount: 2, MinBucketLoad: 34 * loadScale * roundInterval.Milliseconds() / 10_000}
}

// ComputeSize returns the size of both the index and, before its cap, the segment of a bucket. writeCount counts the
// round's writes that name it, duplicates included. Two sizes that differed in any way would reveal more than one.
func (p Padding) ComputeSize(open *Open, bucket uint32, writeCount int) int {
	if bucket != onion.BucketBroadcast {
		p.MinHintCount = int(open.PaddingLevel)
	}
	return writeCount + p.DrawDummyCount(NewNoise(open, noiseSize, bucket), writeCount)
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
