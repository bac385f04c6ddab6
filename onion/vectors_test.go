package onion_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The expected values come from a separate implementation of docs/protocol.md.
func TestVectors(t *testing.T) {
	file, err := os.ReadFile("testdata/vectors.json")
	testutil.RequireNoError(t, err)
	var vectors map[string]string
	testutil.RequireNoError(t, json.Unmarshal(file, &vectors))
	checkVector := func(name string, actual []byte) {
		t.Helper()
		if hex.EncodeToString(actual) != vectors[name] {
			t.Errorf("%s = %x, expected %s", name, actual, vectors[name])
		}
	}

	packet, err := hex.DecodeString(vectors["onion"])
	testutil.RequireNoError(t, err)
	var replyKeys onion.ReplyKeys
	for hop, maskSeed := range franking.Seed(repeatByte(5)).DeriveMaskSeeds(testRound) {
		layers, inner := peelOnions(t, newPeelerConfig(smallLayout, hop+1), packet)
		if layers.MaskSeeds[0] != maskSeed {
			t.Fatalf("position %d: mask seed = %x, expected %x", hop+1, layers.MaskSeeds[0], maskSeed)
		}
		packet, replyKeys[hop] = inner, layers.ReplyKeys[0]
	}
	checkVector("operation", packet)
	checkVector("operation", encodeOperation(t, testOperations[0]))
	checkVector("result", encodeResult(t, testResults[0]))
	checkVector("reply", buildReply(t, replyKeys, encodeResult(t, testResults[0])))
	filler := generateBytes(smallLayout.ReplySize())
	onion.FillReply(repeatByte(3), 6, filler)
	checkVector("filler", filler)
}

func TestDocumentedSizes(t *testing.T) {
	actual := [...]int{defaultLayout.OnionSize(1), defaultLayout.OperationSize(), defaultLayout.TrailerSize, defaultLayout.ReplySize()}
	if expected := [...]int{889, 569, 485, 1055}; actual != expected {
		t.Errorf("onion, operation, trailer and reply sizes = %v, expected %v", actual, expected)
	}
}
