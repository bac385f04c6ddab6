// Package ratchet runs the X3DH key agreement and the Double Ratchet of go.mau.fi/libsignal, with a
// compact wire format and with all state in one plain value.
//
// A message decrypts once, in any order, unless it is more than 2,000 messages ahead in its chain or
// the gaps since then exceed maxIncompleteChains or maxEndedChainKeys. Operations return new state and
// never modify their receiver, so a caller can discard the effect of a message that it rejects.
//
//	ciphertext = 1 || message   or, until answered,   2 || prekey[0] || base key (32) || message
//	message    = ratchet key (32) || varint counter || varint previous chain length || AES-CBC blocks || MAC (8)
//
// A client keeps four sessions for each contact, and sends in that of the contact's newest message. After a restore, or
// an undecryptable message, it starts a session with the contact's identity key as the prekey.
package ratchet

import (
	"context"
	"errors"
	"slices"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/identity"
	"go.mau.fi/libsignal/protocol"
	signalratchet "go.mau.fi/libsignal/ratchet"
	"go.mau.fi/libsignal/session"
	"go.mau.fi/libsignal/state/record"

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
	// IsUnanswered is set at the initiator until it decrypts a message in this session.
	IsUnanswered bool
	// IsReceiveOnly is set on state that may have been rolled back, whose sending keys may be used.
	IsReceiveOnly bool
	State         []byte
}

// Sessions holds the sessions with one peer. The first is used for sending.
type Sessions []Session

// Initiate starts a new sending session with the peer's preKey.
func (s Sessions) Initiate(parties Parties, preKey [32]byte) (Sessions, error) {
	baseKey, ratchetKey, peerKey := GenerateKeyPair(), convertKeyPair(GenerateKeyPair()), ecc.NewDjbECPublicKey(preKey)
	state := newState(parties, baseKey.Public)
	parameters := signalratchet.NewEmptySenderParameters()
	parameters.SetOurBaseKey(convertKeyPair(baseKey))
	parameters.SetOurIdentityKey(convertIdentity(parties.Own))
	parameters.SetTheirIdentityKey(state.RemoteIdentityKey())
	parameters.SetTheirSignedPreKey(peerKey)
	keys, err := signalratchet.CalculateSenderSession(parameters)
	if err != nil {
		return nil, err
	}
	sending, err := keys.RootKey.CreateChain(peerKey, ratchetKey)
	if err != nil {
		return nil, err
	}
	state.SetSenderChain(ratchetKey, sending.ChainKey)
	state.SetRootKey(sending.RootKey)
	return s.Prepend(Session{BaseKey: baseKey.Public, PreKeyPrefix: preKey[0], IsUnanswered: true, State: state.Serialize()}), nil
}

// acceptSession returns the session that a peer initiated with baseKey.
func acceptSession(parties Parties, preKey KeyPair, baseKey [32]byte) (Session, error) {
	state := newState(parties, baseKey)
	parameters := signalratchet.NewEmptyReceiverParameters()
	parameters.SetOurIdentityKeyPair(convertIdentity(parties.Own))
	parameters.SetOurSignedPreKey(convertKeyPair(preKey))
	parameters.SetTheirBaseKey(ecc.NewDjbECPublicKey(baseKey))
	parameters.SetTheirIdentityKey(state.RemoteIdentityKey())
	keys, err := signalratchet.CalculateReceiverSession(parameters)
	if err != nil {
		return Session{}, err
	}
	state.SetSenderChain(convertKeyPair(preKey), keys.ChainKey)
	state.SetRootKey(keys.RootKey)
	return Session{BaseKey: baseKey, State: state.Serialize()}, nil
}

func newState(parties Parties, baseKey [32]byte) *record.State {
	state := record.NewState(stateSerializer{})
	state.SetVersion(protocol.CurrentVersion)
	state.SetLocalIdentityKey(convertIdentity(parties.Own).PublicKey())
	state.SetRemoteIdentityKey(identity.NewKey(ecc.NewDjbECPublicKey(parties.Peer)))
	state.SetSenderBaseKey(ecc.NewDjbECPublicKey(baseKey).Serialize())
	return state
}

// CanSend reports whether there is a sending session.
func (s Sessions) CanSend() bool { return len(s) > 0 && !s[0].IsReceiveOnly }

// Encrypt encrypts plaintext in the first session.
func (s Sessions) Encrypt(plaintext []byte) (updated Sessions, ciphertext []byte, err error) {
	if !s.CanSend() {
		return nil, nil, errors.New("ratchet: no sending session")
	}
	state, err := record.NewStateFromBytes(s[0].State, stateSerializer{})
	if err != nil {
		return nil, nil, err
	}
	stores := singleSessionStores{record: record.NewSessionFromState(state, nil)}
	message, err := session.NewCipherFromSession(nil, stores, nil, stores, nil, messageSerializer{}).Encrypt(context.Background(),
		slices.Clip(plaintext))
	if err != nil {
		return nil, nil, err
	}
	updated = slices.Clone(s)
	updated[0].State = state.Serialize()
	if s[0].IsUnanswered {
		return updated, slices.Concat([]byte{typeInitial, s[0].PreKeyPrefix}, s[0].BaseKey[:], message.Serialize()), nil
	}
	return updated, append([]byte{typeNormal}, message.Serialize()...), nil
}

// IsAnswered reports whether the sender of ciphertext had accepted a message in its session.
func IsAnswered(ciphertext []byte) bool { return len(ciphertext) > 0 && ciphertext[0] == typeNormal }

// IsInitial reports whether ciphertext can start a session, for a recipient who has its prekey.
func IsInitial(ciphertext []byte) bool { return len(ciphertext) > 0 && ciphertext[0] == typeInitial }

// Decryption is the result of Sessions.Decrypt.
type Decryption struct {
	Plaintext []byte
	// Sessions is the state after the message, and SessionIndex the index of the message's session in it.
	Sessions     Sessions
	SessionIndex int
}

// Decrypt decrypts ciphertext. If it initiates a session with one of preKeys, that becomes the sending session.
func (s Sessions) Decrypt(parties Parties, preKeys []KeyPair, ciphertext []byte) (Decryption, error) {
	if IsAnswered(ciphertext) {
		for index := range s {
			if decryption, err := s.decryptInSession(index, ciphertext[1:]); err == nil {
				return decryption, nil
			}
		}
	}
	if len(ciphertext) < initialHeaderSize || ciphertext[0] != typeInitial {
		return Decryption{}, ErrUndecryptable
	}
	preKeyPrefix, baseKey, message := ciphertext[1], [32]byte(ciphertext[2:]), ciphertext[initialHeaderSize:]
	if index := s.findSession(baseKey); index >= 0 {
		return s.decryptInSession(index, message)
	}
	for _, preKey := range preKeys {
		if preKey.Public[0] != preKeyPrefix {
			continue
		}
		created, err := acceptSession(parties, preKey, baseKey)
		if err != nil {
			return Decryption{}, err
		}
		if decryption, err := s.Prepend(created).decryptInSession(0, message); err == nil {
			return decryption, nil
		}
	}
	return Decryption{}, ErrUndecryptable
}

func (s Sessions) findSession(baseKey [32]byte) int {
	return slices.IndexFunc(s, func(candidate Session) bool { return candidate.BaseKey == baseKey })
}

func (s Sessions) decryptInSession(index int, encoded []byte) (Decryption, error) {
	message, err := protocol.NewSignalMessageFromBytes(encoded, messageSerializer{})
	if err != nil {
		return Decryption{}, ErrUndecryptable
	}
	state, plaintext, err := decryptWithState(s[index].State, message)
	if err != nil {
		return Decryption{}, ErrUndecryptable
	}
	s = slices.Clone(s)
	s[index].State, s[index].IsUnanswered = state, false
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
