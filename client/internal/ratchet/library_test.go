package ratchet

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/kdf"
	"go.mau.fi/libsignal/keys/chain"
	"go.mau.fi/libsignal/keys/identity"
	"go.mau.fi/libsignal/keys/root"
	"go.mau.fi/libsignal/protocol"
	"go.mau.fi/libsignal/session"
	"go.mau.fi/libsignal/state/record"
	signalstore "go.mau.fi/libsignal/state/store"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/testutil"
)

// singleSessionStores has the methods that session.Cipher.Encrypt calls. The library updates record in place.
type singleSessionStores struct {
	signalstore.Session
	signalstore.IdentityKey
	record *record.Session
}

func (s singleSessionStores) LoadSession(context.Context, *protocol.SignalAddress) (*record.Session, error) {
	return s.record, nil
}

func (singleSessionStores) StoreSession(context.Context, *protocol.SignalAddress, *record.Session) error {
	return nil
}

func (singleSessionStores) IsTrustedIdentity(context.Context, *protocol.SignalAddress, *identity.Key) (bool, error) {
	return true, nil
}

func (singleSessionStores) SaveIdentity(context.Context, *protocol.SignalAddress, *identity.Key) error {
	return nil
}

func convertState(e *endpoint) *record.State {
	own, converted := e.sessions[0].State, record.NewState(nil)
	converted.SetVersion(protocol.CurrentVersion)
	converted.SetLocalIdentityKey(convertIdentityKey(e.parties.Own.Public))
	converted.SetRemoteIdentityKey(convertIdentityKey(e.parties.Peer))
	converted.SetRootKey(root.NewKey(kdf.DeriveSecrets, own.RootKey[:]))
	converted.SetSenderChain(convertKeyPair(own.OwnKey), chain.NewKey(kdf.DeriveSecrets, own.Sending.Key[:], own.Sending.Index))
	converted.AddReceiverChain(ecc.NewDjbECPublicKey(own.PeerKey), chain.NewKey(kdf.DeriveSecrets, own.Receiving.Key[:], own.Receiving.Index))
	converted.SetPreviousCounter(own.PreviousCount - 1)
	return converted
}

// One end is the library's session.Cipher. In each turn, an end sends some messages, and the other
// reads some of them, and the rest of the previous turn's, in any order.
func TestInteroperatesWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		own, peer := newEndpoints()
		peerState := convertState(peer)
		stores := singleSessionStores{record: record.NewSessionFromState(peerState, nil)}
		peerCipher := session.NewCipherFromSession(nil, stores, nil, stores, nil, messageSerializer{})
		encryptAtPeer := func(text string) []byte {
			return append([]byte{typeNormal}, testutil.RequireValue(peerCipher.Encrypt(t.Context(), []byte(text))).Serialize()...)
		}
		decryptAtPeer := func(ciphertext []byte) (string, error) {
			h, blocks, _ := parseMessage(ciphertext[1:])
			plaintext, _, err := peerCipher.DecryptWithState(t.Context(), peerState, testutil.RequireValue(protocol.NewSignalMessageFromStruct(&protocol.SignalMessageStructure{
				Version: protocol.CurrentVersion, RatchetKey: ecc.NewDjbECPublicKey(h.ratchetKey).Serialize(), Counter: h.index,
				PreviousCounter: h.previousCount - 1, CipherText: blocks, Mac: ciphertext[len(ciphertext)-protocol.MacLength:],
			}, messageSerializer{})))
			return string(plaintext), err
		}
		var lateTexts [2][]string
		ciphertexts := map[string][]byte{}
		for turn := range 8 {
			encryptText, decryptText := encryptAtPeer, own.decryptText
			if turn%2 == 1 {
				encryptText, decryptText = own.encryptText, decryptAtPeer
			}
			texts := make([]string, rapid.IntRange(1, 4).Draw(t, "sentCount"))
			for i := range texts {
				texts[i] = fmt.Sprint(turn, i)
				ciphertexts[texts[i]] = encryptText(texts[i])
			}
			texts = rapid.Permutation(texts).Draw(t, "texts")
			readCount := rapid.IntRange(1, len(texts)).Draw(t, "readCount")
			for _, expected := range rapid.Permutation(slices.Concat(lateTexts[turn%2], texts[:readCount])).Draw(t, "order") {
				if text, err := decryptText(ciphertexts[expected]); text != expected {
					t.Fatalf("decrypted %q with error %v, expected %q", text, err, expected)
				}
			}
			lateTexts[turn%2] = texts[readCount:]
		}
	})
}
