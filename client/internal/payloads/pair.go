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

// BuildPair takes a payload whose seed has franking.SeedSize bytes.
func BuildPair(payload *hushpb.Payload) franking.Pair {
	return franking.Pair{
		Secret: franking.Seed(payload.Seed), Contents: [2][]byte{PairIndexText: payload.Content, PairIndexName: payload.PairedName},
	}
}

// CommitPayload returns the seed and the content of the tag of payload's head. Both are empty without content.
func CommitPayload(payload *hushpb.Payload) (seed franking.Seed, content []byte) {
	if payload.GetIsPaired() {
		return BuildPair(payload).Commit()
	}
	copy(seed[:], payload.GetSeed())
	return seed, payload.GetContent()
}
