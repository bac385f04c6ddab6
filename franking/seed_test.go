package franking_test

import (
	"testing"

	"hushmarket.example/hush/franking"
)

// BenchmarkDeriveFromSeed measures what a sender derives for each onion.
func BenchmarkDeriveFromSeed(b *testing.B) {
	seed := franking.NewSeed()
	for b.Loop() {
		seed.ComputeTag(testRound, nil)
		seed.DeriveMaskSeeds(testRound)
	}
}

func TestThrowawayTagsShareNoBlock(t *testing.T) {
	const drawCount = 100
	blocks := map[[16]byte]bool{}
	for range drawCount {
		tag, maskSeeds := franking.DrawThrowawayTag()
		blocks[[16]byte(tag[:16])], blocks[[16]byte(tag[16:])] = true, true
		for _, maskSeed := range maskSeeds {
			blocks[maskSeed] = true
		}
	}
	if expected := drawCount * (2 + franking.HopCount); len(blocks) != expected {
		t.Errorf("there are %d distinct blocks, expected %d", len(blocks), expected)
	}
}
