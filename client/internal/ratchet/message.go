package ratchet

import (
	"crypto/aes"
	"encoding/binary"
	"math"
	"slices"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/message"
	"go.mau.fi/libsignal/protocol"
)

// A message is ratchet key || varint index || varint previous count || AES-CBC blocks || MAC.
type header struct {
	ratchetKey [32]byte
	// index counts within the sender's chain, and previousCount is the length of its previous chain.
	index, previousCount uint32
}

// encodeMessage returns a message with its MAC, which also covers the two identity keys.
func encodeMessage(h header, blocks []byte, keys *message.Keys, senderKey, recipientKey [32]byte) ([]byte, error) {
	// The library's previous counter is the last index of that chain, or 2^32-1 for an empty one.
	authenticated, err := protocol.NewSignalMessage(protocol.CurrentVersion, h.index, h.previousCount-1, keys.MacKey(),
		ecc.NewDjbECPublicKey(h.ratchetKey), blocks, convertIdentityKey(senderKey), convertIdentityKey(recipientKey), messageSerializer{})
	if err != nil {
		return nil, err
	}
	return authenticated.Serialize(), nil
}

// messageSerializer has the only method that protocol.NewSignalMessage calls.
type messageSerializer struct {
	protocol.SignalMessageSerializer
}

func (messageSerializer) Serialize(m *protocol.SignalMessageStructure) []byte {
	counters := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(m.Counter)), uint64(m.PreviousCounter+1))
	return slices.Concat(m.RatchetKey[1:], counters, m.CipherText, m.Mac)
}

// parseMessage does not check the MAC. blocks aliases encoded.
func parseMessage(encoded []byte) (h header, blocks []byte, ok bool) {
	remainder := encoded[copy(h.ratchetKey[:], encoded):]
	for _, counter := range []*uint32{&h.index, &h.previousCount} {
		value, size := binary.Uvarint(remainder)
		if size <= 0 || value > math.MaxUint32 {
			return header{}, nil, false
		}
		*counter, remainder = uint32(value), remainder[size:]
	}
	// The library panics on a partial block under a valid MAC, which a peer can produce.
	size := len(remainder) - protocol.MacLength
	if size <= 0 || size%aes.BlockSize != 0 {
		return header{}, nil, false
	}
	return h, remainder[:size], true
}
