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
