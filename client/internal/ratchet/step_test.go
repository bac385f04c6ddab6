package ratchet

import (
	"testing"

	"go.mau.fi/libsignal/protocol"
	"go.mau.fi/libsignal/session"
	"go.mau.fi/libsignal/state/record"

	"hushmarket.example/hush/internal/testutil"
)

// The responder decrypts with the library alone, and so takes the library's ratchet steps.
func TestRatchetStepInteroperatesWithTheLibrary(t *testing.T) {
	initiator, responder := newEndpoints()
	for previousCount := uint32(1); previousCount < 5; previousCount++ {
		if text, err := initiator.decryptText(responder.encryptText("request")); text != "request" {
			t.Fatalf("decrypted %q with error %v, expected \"request\"", text, err)
		}
		for range previousCount + 1 {
			message := testutil.RequireValue(protocol.NewSignalMessageFromBytes(initiator.encryptText("response")[1:], messageSerializer{}))
			state := testutil.RequireValue(record.NewStateFromBytes(responder.sessions[0].State, stateSerializer{}))
			plaintext, _, err := new(session.Cipher).DecryptWithState(t.Context(), state, message)
			if actualCount := message.Structure().PreviousCounter + 1; string(plaintext) != "response" || actualCount != previousCount {
				t.Fatalf("decrypted %q with error %v after a chain of %d, expected \"response\" after a chain of %d", plaintext, err, actualCount, previousCount)
			}
			responder.sessions[0].State = state.Serialize()
		}
	}
}
