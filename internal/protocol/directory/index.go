package directory

import (
	"fmt"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// RoundHints holds one bucket's hints of one round, dummies included.
type RoundHints struct {
	Round uint64
	// Hints is a concatenation of onion.HintSize-byte hints, sorted.
	Hints []byte
	// DroppedBits low bits of each hint are unknown, and zero.
	DroppedBits uint8
}

// SplitIndex validates index, and returns its rounds that have hints, ascending. They alias index.Hints.
func SplitIndex(index *hushpb.Index) (rounds []RoundHints, err error) {
	var hintCount uint64
	for _, count := range index.HintCounts {
		hintCount += uint64(count)
	}
	lastOffset := uint64(max(len(index.HintCounts), 1) - 1)
	if index.FirstRound > index.LastRound || lastOffset > index.LastRound-index.FirstRound ||
		hintCount*onion.HintSize != uint64(len(index.Hints)) || index.BucketBits > MaxBucketBits {
		return nil, fmt.Errorf("index of rounds %d to %d is malformed", index.FirstRound, index.LastRound)
	}
	hints := index.Hints
	for offset, count := range index.HintCounts {
		if size := int(count) * onion.HintSize; size > 0 {
			rounds, hints = append(rounds, RoundHints{Round: index.LastRound - lastOffset + uint64(offset), Hints: hints[:size]}), hints[size:]
		}
	}
	return rounds, nil
}
