package client

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A text is franked as the first content of a franking.Pair. The second is its author's name in a post that
// announces it, and otherwise empty. Direct texts are paired too, or a report's form would show that it is of a post.

// The indexes in franking.Pair.Contents.
const (
	pairIndexText = 0
	pairIndexName = 1
)

// buildPair takes a payload whose seed has franking.SeedSize bytes.
func buildPair(payload *hushpb.Payload) franking.Pair {
	return franking.Pair{Secret: franking.Seed(payload.Seed), Contents: [2][]byte{pairIndexText: payload.Content, pairIndexName: payload.PairedName}}
}

// commitPayload returns the seed and the content of the tag of payload's head. Both are empty without content.
func commitPayload(payload *hushpb.Payload) (seed franking.Seed, content []byte) {
	if payload.GetIsPaired() {
		return buildPair(payload).Commit()
	}
	copy(seed[:], payload.GetSeed())
	return seed, payload.GetContent()
}

// derivePairedNameID returns the ID of the name that the text with textID carries.
func derivePairedNameID(textID identifier) identifier {
	return deriveIdentifier(append([]byte("paired name\x00"), textID[:]...))
}
