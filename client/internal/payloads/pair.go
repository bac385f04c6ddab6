package payloads

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A text is franked as the first content of a franking.Pair. The second is its author's name in a post that
// announces it, and otherwise empty. Direct texts are paired too, or a report's form would show that it is of a post.

// The indexes in franking.Pair.Contents.
const (
	PairIndexText = 0
	PairIndexName = 1
)

func BuildPair(payload *hushpb.Payload) franking.Pair {
	return franking.Pair{Secret: getSeed(payload), Contents: [2][]byte{PairIndexText: payload.Content, PairIndexName: payload.PairedName}}
}

// CommitPayload returns the seed and the content of the tag of payload's head. Both are empty without content.
func CommitPayload(payload *hushpb.Payload) (seed franking.Seed, content []byte) {
	if payload.GetIsPaired() {
		return BuildPair(payload).Commit()
	}
	return getSeed(payload), payload.GetContent()
}

// getSeed pads or truncates payload.Seed to franking.SeedSize bytes. A recipient refuses content with a seed of another size.
func getSeed(payload *hushpb.Payload) (seed franking.Seed) {
	copy(seed[:], payload.GetSeed())
	return seed
}
