// Package ratchet runs X3DH and the Double Ratchet, with a compact wire format and with all state in one
// plain value. The key agreement, key derivations, cipher and MAC are those of go.mau.fi/libsignal. This
// package holds the chains and selects each message's key, and is tested against the library's session.Cipher.
//
// A message decrypts once, in any order, unless it is more than maxSkipCount messages ahead in its
// chain, or maxSkippedKeys newer messages are missing too. Operations return new state and
// never modify their receiver, so a caller can discard the effect of a message that it rejects.
package ratchet

import (
	"errors"
	"slices"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/session"
	signalratchet "go.mau.fi/libsignal/ratchet"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/onion"
)

// The first byte of a ciphertext, which is also its version.
const (
	typeNormal = 1
	// typeInitial is followed by the first byte of the prekey, and the base key. An initiator uses it
	// until it has had an answer.
	typeInitial       = 2
	initialHeaderSize = 1 + 1 + 32
)

const maxSessionCount = 4

// ErrUndecryptable means that a ciphertext is malformed, forged, replayed or of an unknown session.
var ErrUndecryptable = errors.New("ratchet: ciphertext does not decrypt in any session")

// KeyPair is an X25519 key pair.
type KeyPair struct{ Private, Public [32]byte }

// GenerateKeyPair returns a random key pair.
func GenerateKeyPair() KeyPair {
	private, public := onion.GenerateKey()
	return KeyPair{private, public}
}

// Parties holds the identity keys of the two ends.
type Parties struct {
	Own  KeyPair
	Peer [32]byte
}

// Session is one run of the ratchet.
type Session struct {
	// BaseKey is the initiator's ephemeral key, which identifies the session.
	BaseKey      [32]byte
	PreKeyPrefix byte
	// IsReceiveOnly is set on state that may have been rolled back, whose sending keys may be used.
	IsReceiveOnly bool
	State         state
}

// Sessions holds the sessions with one peer. The first is used for sending.
type Sessions []Session

// CodeFields implements store.Record.
func (s *Sessions) CodeFields(c *store.Coder) {
	store.CodeSlice(c, s, func(s *Session, c *store.Coder) {
		c.CodeArrays(s.BaseKey[:])
		c.CodeFlags(&s.IsReceiveOnly)
		store.CodeInteger(c, &s.PreKeyPrefix)
		s.State.codeFields(c)
	})
}

// Initiate starts a new sending session with the peer's preKey.
func (s Sessions) Initiate(parties Parties, preKey [32]byte) (Sessions, error) {
	baseKey, ratchetKey, peerKey := GenerateKeyPair(), GenerateKeyPair(), ecc.NewDjbECPublicKey(preKey)
	parameters := signalratchet.NewEmptySenderParameters()
	parameters.SetOurBaseKey(convertKeyPair(baseKey))
	parameters.SetOurIdentityKey(convertIdentity(parties.Own))
	parameters.SetTheirIdentityKey(convertIdentityKey(parties.Peer))
	parameters.SetTheirSignedPreKey(peerKey)
	keys, err := signalratchet.CalculateSenderSession(parameters)
	if err != nil {
		return nil, err
	}
	sending, err := keys.RootKey.CreateChain(peerKey, convertKeyPair(ratchetKey))
	if err != nil {
		return nil, err
	}
	return s.Prepend(Session{BaseKey: baseKey.Public, PreKeyPrefix: preKey[0], State: newState(ratchetKey, sending)}), nil
}

// acceptSession returns the session that a peer initiated with baseKey.
func acceptSession(parties Parties, preKey KeyPair, baseKey [32]byte) (Session, error) {
	parameters := signalratchet.NewEmptyReceiverParameters()
	parameters.SetOurIdentityKeyPair(convertIdentity(parties.Own))
	parameters.SetOurSignedPreKey(convertKeyPair(preKey))
	parameters.SetTheirBaseKey(ecc.NewDjbECPublicKey(baseKey))
	parameters.SetTheirIdentityKey(convertIdentityKey(parties.Peer))
	keys, err := signalratchet.CalculateReceiverSession(parameters)
	if err != nil {
		return Session{}, err
	}
	return Session{BaseKey: baseKey, State: newState(preKey, keys)}, nil
}

func newState(ownKey KeyPair, keys *session.KeyPair) state {
	return state{OwnKey: ownKey, RootKey: [32]byte(keys.RootKey.Bytes()), Sending: chainKey{Key: [32]byte(keys.ChainKey.Key())}}
}

// CanSend reports whether there is a sending session.
func (s Sessions) CanSend() bool { return len(s) > 0 && !s[0].IsReceiveOnly }

// Encrypt encrypts plaintext in the first session.
func (s Sessions) Encrypt(parties Parties, plaintext []byte) (updated Sessions, ciphertext []byte, err error) {
	if !s.CanSend() {
		return nil, nil, errors.New("ratchet: no sending session")
	}
	updated = slices.Clone(s)
	message, err := updated[0].State.encryptMessage(parties, plaintext)
	if err != nil {
		return nil, nil, err
	}
	if !s[0].State.HasPeerKey {
		return updated, slices.Concat([]byte{typeInitial, s[0].PreKeyPrefix}, s[0].BaseKey[:], message), nil
	}
	return updated, append([]byte{typeNormal}, message...), nil
}

// Decryption is the result of Sessions.Decrypt.
type Decryption struct {
	Plaintext []byte
	// Sessions is the state after the message, and SessionIndex the index of the message's session in it.
	Sessions     Sessions
	SessionIndex int
}

// Decrypt decrypts ciphertext. If it initiates a session with one of preKeys, that becomes the sending session.
func (s Sessions) Decrypt(parties Parties, preKeys []KeyPair, ciphertext []byte) (Decryption, error) {
	if len(ciphertext) > 0 && ciphertext[0] == typeNormal {
		for index := range s {
			if decryption, err := s.decryptInSession(parties, index, ciphertext[1:]); err == nil {
				return decryption, nil
			}
		}
	}
	if len(ciphertext) < initialHeaderSize || ciphertext[0] != typeInitial {
		return Decryption{}, ErrUndecryptable
	}
	preKeyPrefix, baseKey, message := ciphertext[1], [32]byte(ciphertext[2:]), ciphertext[initialHeaderSize:]
	if index := s.findSession(baseKey); index >= 0 {
		return s.decryptInSession(parties, index, message)
	}
	for _, preKey := range preKeys {
		if preKey.Public[0] != preKeyPrefix {
			continue
		}
		created, err := acceptSession(parties, preKey, baseKey)
		if err != nil {
			return Decryption{}, err
		}
		if decryption, err := s.Prepend(created).decryptInSession(parties, 0, message); err == nil {
			return decryption, nil
		}
	}
	return Decryption{}, ErrUndecryptable
}

func (s Sessions) findSession(baseKey [32]byte) int {
	return slices.IndexFunc(s, func(candidate Session) bool { return candidate.BaseKey == baseKey })
}

func (s Sessions) decryptInSession(parties Parties, index int, encoded []byte) (Decryption, error) {
	s = slices.Clone(s)
	plaintext, err := s[index].State.decryptMessage(parties, encoded)
	if err != nil {
		return Decryption{}, ErrUndecryptable
	}
	return Decryption{Plaintext: plaintext, Sessions: s, SessionIndex: index}, nil
}

// Promote makes the session at index the sending session, unless it is receive-only. Two ends that
// each promote the session of the other's newest message converge on one session.
func (s Sessions) Promote(index int) Sessions {
	if index == 0 || s[index].IsReceiveOnly {
		return s
	}
	return slices.Concat(s[index:index+1], s[:index], s[index+1:])
}

// MarkReceiveOnly forbids sending in every session. Call it, and then Initiate, after restoring old state.
func (s Sessions) MarkReceiveOnly() Sessions {
	s = slices.Clone(s)
	for i := range s {
		s[i].IsReceiveOnly = true
	}
	return s
}

// Prepend makes first the sending session, unless s holds it already. It may drop the oldest session.
func (s Sessions) Prepend(first Session) Sessions {
	if s.findSession(first.BaseKey) >= 0 {
		return s
	}
	return append(Sessions{first}, s[:min(len(s), maxSessionCount-1)]...)
}
