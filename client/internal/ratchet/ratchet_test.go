package ratchet

import (
	"fmt"
	"slices"
	"testing"

	"go.mau.fi/libsignal/protocol"
	"go.mau.fi/libsignal/state/record"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/testutil"
)

type endpoint struct {
	parties  Parties
	sessions Sessions
}

func newEndpoints() (initiator, responder *endpoint) {
	first, second := GenerateKeyPair(), GenerateKeyPair()
	initiator, responder = &endpoint{parties: Parties{first, second.Public}}, &endpoint{parties: Parties{second, first.Public}}
	initiator.sessions = testutil.RequireValue(Sessions{}.Initiate(initiator.parties, second.Public))
	testutil.RequireValue(responder.decryptText(initiator.encryptText("first")))
	return initiator, responder
}

func (e *endpoint) encryptText(text string) (ciphertext []byte) {
	var err error
	e.sessions, ciphertext, err = e.sessions.Encrypt([]byte(text))
	return testutil.RequireValue(ciphertext, err)
}

func (e *endpoint) decryptText(ciphertext []byte) (string, error) {
	decryption, err := e.sessions.Decrypt(e.parties, []KeyPair{e.parties.Own}, ciphertext)
	if err == nil {
		e.sessions = decryption.Sessions
	}
	return string(decryption.Plaintext), err
}

func TestEveryOrderDecryptsOnce(t *testing.T) {
	type inTransit struct {
		recipient  *endpoint
		text       string
		ciphertext []byte
	}
	rapid.Check(t, func(t *rapid.T) {
		var ends [2]*endpoint
		ends[0], ends[1] = newEndpoints()
		var pending []inTransit
		for step := 0; step < 40 || len(pending) > 0; step++ {
			if step < 40 && (len(pending) == 0 || rapid.Bool().Draw(t, "isSend")) {
				sender, text := rapid.IntRange(0, 1).Draw(t, "sender"), fmt.Sprint(step)
				pending = append(pending, inTransit{ends[1-sender], text, ends[sender].encryptText(text)})
				continue
			}
			index := len(pending) - 1 - rapid.IntRange(0, len(pending)-1).Draw(t, "age")
			message := pending[index]
			pending = slices.Delete(pending, index, index+1)
			if text, err := message.recipient.decryptText(message.ciphertext); text != message.text {
				t.Fatalf("decrypted %q with error %v, expected %q", text, err, message.text)
			}
			if _, err := message.recipient.decryptText(message.ciphertext); err == nil {
				t.Fatal("a replay decrypted")
			}
		}
	})
}

func TestMessageOvertakenByManyRoundTrips(t *testing.T) {
	alice, bob := newEndpoints()
	late := alice.encryptText("late")
	for range 100 {
		testutil.RequireValue(alice.decryptText(bob.encryptText("ping")))
		testutil.RequireValue(bob.decryptText(alice.encryptText("pong")))
	}
	if text, err := bob.decryptText(late); text != "late" {
		t.Fatalf("decrypted %q with error %v", text, err)
	}
	if chains := testutil.RequireValue(stateSerializer{}.Deserialize(bob.sessions[0].State)).ReceiverChains; len(chains) != 1 {
		t.Fatalf("the state keeps %d receiving chains, expected 1", len(chains))
	}
}

func TestAlteredCiphertextIsRejected(t *testing.T) {
	alice, bob := newEndpoints()
	ciphertext := alice.encryptText("text")
	for i := range ciphertext {
		altered := slices.Clone(ciphertext)
		altered[i] ^= 1
		if _, err := bob.decryptText(altered); err == nil && i != 1 { // Byte 1 only selects a prekey.
			t.Fatalf("decrypted with byte %d altered", i)
		}
		ciphertext = alice.encryptText("text")
	}
}

func TestPartialBlockUnderValidMACIsRejected(t *testing.T) {
	alice, bob := newEndpoints()
	state := testutil.RequireValue(record.NewStateFromBytes(alice.sessions[0].State, stateSerializer{}))
	key := state.SenderChainKey()
	message := testutil.RequireValue(protocol.NewSignalMessage(protocol.CurrentVersion, key.Index(), 0, key.MessageKeys().MacKey(),
		state.SenderRatchetKey(), make([]byte, 17), state.LocalIdentityKey(), state.RemoteIdentityKey(), messageSerializer{}))
	if _, err := bob.decryptText(append([]byte{typeNormal}, message.Serialize()...)); err == nil {
		t.Fatal("a ciphertext of 17 bytes decrypted")
	}
}

func FuzzDecrypt(f *testing.F) {
	stranger, _ := newEndpoints()
	_, bob := newEndpoints()
	initial := stranger.encryptText("text")
	f.Add(initial)
	f.Add(append([]byte{typeNormal}, initial[initialHeaderSize:]...))
	f.Fuzz(func(t *testing.T, ciphertext []byte) {
		if _, err := bob.decryptText(ciphertext); err == nil {
			t.Fatal("a ciphertext without the peer's keys decrypted")
		}
	})
}

func BenchmarkMessage(b *testing.B) {
	for _, isAlternating := range []bool{false, true} {
		b.Run(fmt.Sprint("isAlternating=", isAlternating), func(b *testing.B) {
			sender, recipient := newEndpoints()
			for b.Loop() {
				if testutil.RequireValue(recipient.decryptText(sender.encryptText(string(make([]byte, 150))))); isAlternating {
					sender, recipient = recipient, sender
				}
			}
		})
	}
}

// Each message of a peer can claim that its previous chain had any length.
func TestPeerCannotInflateState(t *testing.T) {
	alice, bob := newEndpoints()
	for range 8 {
		testutil.RequireValue(alice.decryptText(bob.encryptText("ping")))
		state := testutil.RequireValue(stateSerializer{}.Deserialize(alice.sessions[0].State))
		state.PreviousCounter = 1 << 30
		alice.sessions[0].State = stateSerializer{}.Serialize(state)
		testutil.RequireValue(bob.decryptText(alice.encryptText("pong")))
	}
	if size := len(bob.sessions[0].State); size > 1<<20 {
		t.Fatalf("the state has %d bytes, expected at most 1 MiB", size)
	}
}
