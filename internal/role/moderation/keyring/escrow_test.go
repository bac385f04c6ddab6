package keyring

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestSealedChainKeysAreBounded(t *testing.T) {
	var ratchets []*hushpb.Ratchet
	for range 50 {
		ratchets = append(ratchets, GenerateRatchet())
	}
	if boxes := testutil.RequireValue(NewCache(ratchets).DeriveKeys(0).SealChainKey(0, 0, nil)); len(boxes) != 8 {
		t.Errorf("a directory gets %d sealed chain keys, expected 8", len(boxes))
	}
}
