package hpkebatch

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func decodeHex(text string) []byte { return testutil.RequireValue(hex.DecodeString(text)) }

// The example is from RFC 9180, appendix A.1.1.
func TestRecipientMatchesRFC9180(t *testing.T) {
	const expected = "4531685d41d65f03dc48f6b8302c05b0 56d890e5accaaf011cff4b7d e9e43065102c3836401bed8c3c3c75ae46be1639869391d62c61f1ec7af54931"
	key := NewPrivateKey([32]byte(decodeHex("4612c550263fc8ad58375df3f557aac531d26850903e55a9f23f21d8534e8ac8")))
	for _, count := range []int{1, 16} {
		contexts := slices.Repeat([]Context{{Enc: [32]byte(decodeHex("37fda3567bdbd628e88668c3c8d7e97d1d1253b6d4ea6d44c150f741f1bf4431"))}}, count)
		key.SetupRecipients(contexts, NewParameters([]byte("Ode on a Grecian Urn"), "TestContext"))
		for _, context := range contexts {
			if actual := fmt.Sprintf("%x %x %x", context.key, context.nonce, context.ExportedSecret); actual != expected {
				t.Errorf("the key, nonce and export are %s, expected %s", actual, expected)
			}
		}
	}
}

func TestLibrarySenderMatchesRecipient(t *testing.T) {
	key, parameters, senders := NewPrivateKey([32]byte{1: 1}), []*Parameters{NewParameters([]byte("info"), "export")}, make([]Context, 1)
	testutil.PanicOnError(setupSendersWithLibrary(senders, []*PublicKey{NewPublicKey(key.PublicKey())}, parameters))
	buffer := append([]byte("text"), make([]byte, TagSize)...)
	senders[0].Seal(buffer, buffer[:4])
	recipients := []Context{{Enc: senders[0].Enc}}
	key.SetupRecipients(recipients, parameters[0])
	if !recipients[0].Open(buffer, buffer) || string(buffer[:4]) != "text" || recipients[0].ExportedSecret != senders[0].ExportedSecret {
		t.Errorf("the recipient opened %q, or exported another secret", buffer[:4])
	}
	if err := setupSendersWithLibrary(senders, []*PublicKey{NewPublicKey([32]byte{})}, parameters); !errors.Is(err, ErrLowOrderKey) {
		t.Errorf("a low-order key gave %v, expected ErrLowOrderKey", err)
	}
}
