package ratchet

import (
	"context"
	"crypto/aes"
	"encoding/binary"
	"math"
	"slices"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/identity"
	"go.mau.fi/libsignal/logger"
	"go.mau.fi/libsignal/protocol"
	"go.mau.fi/libsignal/state/record"
	signalstore "go.mau.fi/libsignal/state/store"

	"hushmarket.example/hush/client/internal/store"
)

// This file implements the interfaces that libsignal requires of its caller.

// The library passes keys to its logger, and its default logger writes to standard output.
func init() { logger.Logger = discardLogger{} }

type discardLogger struct{}

func (discardLogger) Debug(string, string)   {}
func (discardLogger) Info(string, string)    {}
func (discardLogger) Warning(string, string) {}
func (discardLogger) Error(string, string)   {}
func (discardLogger) Configure(string)       {}

func convertKeyPair(pair KeyPair) *ecc.ECKeyPair {
	return ecc.NewECKeyPair(ecc.NewDjbECPublicKey(pair.Public), ecc.NewDjbECPrivateKey(pair.Private))
}

func convertIdentity(pair KeyPair) *identity.KeyPair {
	return identity.NewKeyPair(identity.NewKey(ecc.NewDjbECPublicKey(pair.Public)), ecc.NewDjbECPrivateKey(pair.Private))
}

// singleSessionStores has the methods that Cipher.Encrypt calls. The library updates record in place,
// and the peer's identity key is fixed by Parties.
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

// stateSerializer encodes a state, after edit if that is set. The library has no other access to its chains.
type stateSerializer struct{ edit func(*record.StateStructure) }

func (s stateSerializer) Serialize(state *record.StateStructure) []byte {
	if s.edit != nil {
		s.edit(state)
	}
	return store.Encode(state)
}

func (stateSerializer) Deserialize(encoded []byte) (*record.StateStructure, error) {
	state := new(record.StateStructure)
	return state, store.Decode(encoded, state)
}

// messageSerializer encodes ratchet key || counter || previous counter || ciphertext || MAC. The
// counters are varints. The previous counter is sent plus one, because the library uses 2^32-1 for none.
type messageSerializer struct{}

func (messageSerializer) Serialize(message *protocol.SignalMessageStructure) []byte {
	counters := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(message.Counter)), uint64(message.PreviousCounter+1))
	return slices.Concat(message.RatchetKey[1:], counters, message.CipherText, message.Mac)
}

// parseCounters returns the counter and the previous chain's length, with which encoded starts.
func parseCounters(encoded []byte) (counters [2]uint32, remainder []byte, ok bool) {
	for i := range counters {
		value, size := binary.Uvarint(encoded)
		if size <= 0 || value > math.MaxUint32 {
			return counters, nil, false
		}
		counters[i], encoded = uint32(value), encoded[size:]
	}
	return counters, encoded, true
}

func (messageSerializer) Deserialize(encoded []byte) (*protocol.SignalMessageStructure, error) {
	if len(encoded) < 32 {
		return nil, ErrUndecryptable
	}
	counters, remainder, ok := parseCounters(encoded[32:])
	if !ok {
		return nil, ErrUndecryptable
	}
	// The library panics on a partial block under a valid MAC, which a peer can produce.
	ciphertextSize := len(remainder) - protocol.MacLength
	if ciphertextSize <= 0 || ciphertextSize%aes.BlockSize != 0 {
		return nil, ErrUndecryptable
	}
	return &protocol.SignalMessageStructure{
		Version:         protocol.CurrentVersion,
		RatchetKey:      append([]byte{ecc.DjbType}, encoded[:32]...),
		Counter:         counters[0],
		PreviousCounter: counters[1] - 1,
		CipherText:      remainder[:ciphertextSize],
		Mac:             remainder[ciphertextSize:],
	}, nil
}
