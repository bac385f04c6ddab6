package ratchet

import (
	"crypto/hmac"
	"crypto/rand"
	"slices"

	"go.mau.fi/libsignal/cipher"
	"go.mau.fi/libsignal/keys/chain"
	"go.mau.fi/libsignal/keys/message"
	"go.mau.fi/libsignal/keys/root"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/curvebatch"
)

const (
	// maxSkipCount bounds the keys that one message can skip in one chain.
	maxSkipCount = 2000
	// maxSkippedKeys bounds the state that a peer can cause. The oldest keys are dropped.
	maxSkippedKeys = 3 * maxSkipCount
)

// state holds the variables of the Double Ratchet specification, whose names are in the comments.
// Its methods never write through Skipped, so an assignment makes an independent copy.
type state struct {
	OwnKey  KeyPair  // DHs
	RootKey [32]byte // RK
	Sending chainKey // CKs and Ns
	// PeerKey and Receiving are valid only if HasPeerKey is set.
	HasPeerKey    bool
	PeerKey       [32]byte     // DHr
	Receiving     chainKey     // CKr and Nr
	PreviousCount uint32       // PN
	Skipped       []skippedKey // MKSKIPPED, oldest first
}

type chainKey struct {
	Key   [32]byte
	Index uint32
}

type skippedKey struct {
	RatchetKey [32]byte
	message.KeysStructure
}

func (s *state) codeFields(c *store.Coder) {
	c.CodeArrays(s.OwnKey.Private[:], s.OwnKey.Public[:], s.RootKey[:], s.Sending.Key[:], s.PeerKey[:], s.Receiving.Key[:])
	c.CodeFlags(&s.HasPeerKey)
	store.CodeInteger(c, &s.Sending.Index)
	store.CodeInteger(c, &s.Receiving.Index)
	store.CodeInteger(c, &s.PreviousCount)
	store.CodeSlice(c, &s.Skipped, func(k *skippedKey, c *store.Coder) {
		c.CodeArrays(k.RatchetKey[:])
		c.CodeBytes(&k.CipherKey)
		c.CodeBytes(&k.MacKey)
		c.CodeBytes(&k.IV)
		store.CodeInteger(c, &k.Index)
	})
}

// takeMessageKeys returns the keys of message k.Index, and advances k.
func (k *chainKey) takeMessageKeys() *message.Keys {
	current := chain.NewKey(deriveSecrets, slices.Clone(k.Key[:]), k.Index)
	*k = chainKey{Key: [32]byte(current.NextKey().Key()), Index: k.Index + 1}
	return current.MessageKeys()
}

func (s *state) encryptMessage(parties Parties, plaintext []byte) ([]byte, error) {
	keys := s.Sending.takeMessageKeys()
	blocks, err := cipher.EncryptCbc(keys.Iv(), keys.CipherKey(), slices.Clip(plaintext))
	if err != nil {
		return nil, err
	}
	return encodeMessage(header{s.OwnKey.Public, keys.Index(), s.PreviousCount}, blocks, keys, parties.Own.Public, parties.Peer)
}

// decryptMessage modifies s even if it fails. The caller must then discard s.
func (s *state) decryptMessage(parties Parties, encoded []byte) ([]byte, error) {
	received, blocks, ok := parseMessage(encoded)
	if !ok {
		return nil, ErrUndecryptable
	}
	previous, keys := *s, s.takeSkippedKeys(received)
	if keys == nil {
		if !s.HasPeerKey || s.PeerKey != received.ratchetKey {
			s.stepRatchet(received.ratchetKey)
		}
		if received.index < s.Receiving.Index || received.index-s.Receiving.Index > maxSkipCount {
			return nil, ErrUndecryptable
		}
		s.Skipped = slices.Concat(s.Skipped, s.skipKeys(received.index))
		keys = s.Receiving.takeMessageKeys()
	}
	if expected, err := encodeMessage(received, blocks, keys, parties.Peer, parties.Own.Public); err != nil || !hmac.Equal(expected, encoded) {
		return nil, ErrUndecryptable
	}
	if previous.HasPeerKey && previous.PeerKey != s.PeerKey {
		s.Skipped = slices.Concat(previous.Skipped, previous.skipKeys(received.previousCount), s.Skipped[len(previous.Skipped):])
	}
	s.Skipped = s.Skipped[max(len(s.Skipped)-maxSkippedKeys, 0):]
	return cipher.DecryptCbc(keys.Iv(), keys.CipherKey(), slices.Clone(blocks))
}

// takeSkippedKeys removes and returns the keys of a late message, or returns nil.
func (s *state) takeSkippedKeys(received header) *message.Keys {
	for i := range s.Skipped {
		if skipped := &s.Skipped[i]; skipped.Index == received.index && skipped.RatchetKey == received.ratchetKey {
			s.Skipped = slices.Concat(s.Skipped[:i], s.Skipped[i+1:])
			return message.NewKeysFromStruct(&skipped.KeysStructure)
		}
	}
	return nil
}

// skipKeys advances the receiving chain to endIndex, by at most maxSkipCount, and returns the keys that it passes.
func (s *state) skipKeys(endIndex uint32) (skipped []skippedKey) {
	for s.Receiving.Index < endIndex && len(skipped) < maxSkipCount {
		skipped = append(skipped, skippedKey{RatchetKey: s.PeerKey, KeysStructure: *message.NewStructFromKeys(s.Receiving.takeMessageKeys())})
	}
	return skipped
}

// stepRatchet is the Diffie-Hellman ratchet step. Its three scalar multiplications are one batch.
func (s *state) stepRatchet(peerKey [32]byte) {
	var privateKey [32]byte
	rand.Read(privateKey[:])
	var products [3][32]byte
	curvebatch.X25519(products[:], [][32]byte{s.OwnKey.Private, privateKey, privateKey}, [][32]byte{peerKey, peerKey, basePoint})
	s.OwnKey, s.PeerKey, s.HasPeerKey, s.PreviousCount = KeyPair{privateKey, products[2]}, peerKey, true, s.Sending.Index
	s.Receiving = s.advanceRootKey(products[0])
	s.Sending = s.advanceRootKey(products[1])
}

var basePoint = [32]byte{9}

// advanceRootKey mixes sharedSecret into the root key, and returns the first key of a new chain.
func (s *state) advanceRootKey(sharedSecret [32]byte) chainKey {
	secrets, err := deriveSecrets(sharedSecret[:], s.RootKey[:], []byte(root.KdfInfo), root.DerivedSecretsSize)
	if err != nil {
		panic(err) // Unreachable: the output size is fixed.
	}
	s.RootKey = [32]byte(secrets)
	return chainKey{Key: [32]byte(secrets[32:])}
}
