package onion

import (
	"testing"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
)

// The classes' onions differ in size, which would hide a missing class in the HPKE info from a test of Peeler.
func TestLayerKeysDependOnTheClass(t *testing.T) {
	privateKey, _ := GenerateKey()
	_, enc := GenerateKey()
	replyKeys := map[ReplyKey]bool{}
	for class := range Class(ClassCount) {
		contexts := []hpkebatch.Context{{Enc: enc}}
		hpkebatch.NewPrivateKey(privateKey).SetupRecipients(contexts, layerInfo{position: 1, class: class}.deriveParameters())
		replyKeys[contexts[0].ExportedSecret] = true
	}
	if len(replyKeys) != ClassCount {
		t.Errorf("one enc has %d reply keys in %d classes", len(replyKeys), ClassCount)
	}
}
