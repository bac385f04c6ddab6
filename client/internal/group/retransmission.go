package group

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	labelForkChannel = "hush/v1/group/fork-channel\x00"
	labelChangeSeed  = "hush/v1/group/change-seed\x00"

	// The first byte of a Retransmission. Earlier releases used the other values below 7 for records that are now ignored.
	formatPlain     = 5
	formatCertified = 7

	plainHeaderSize     = 1 + 8
	certifiedHeaderSize = plainHeaderSize + 8 + 2
)

// DeriveForkKey returns the key of the channel that carries the retransmissions for the version with key.
func DeriveForkKey(key channel.Key) channel.Key {
	return symmetric.ComputeMAC(key[:], []byte(labelForkChannel))
}

// CommitChange returns the franking seed and content of the change of s in envelope. Its trailer then commits to the change.
func (s *State) CommitChange(envelope []byte) (seed franking.Seed, content []byte) {
	digest := sha256.Sum256(envelope)
	mac := symmetric.ComputeMAC(s.Key[:], []byte(labelChangeSeed), digest[:])
	content, _ = franking.Content{Kind: franking.KindControl}.Encode() // A constant of a valid kind always encodes.
	return franking.Seed(mac[:]), content
}

// Retransmission is a change or a departure on a fork channel. All members write the same bytes, but a mailbox stores
// each member's copy if it takes several fragments.
//
//	plain     = 5 || Round (8) || Envelope
//	certified = 7 || Round (8) || TrailerRound (8) || size of Trailer (2) || Trailer || Envelope
type Retransmission struct {
	// Round completed the original, as its writer claims.
	Round uint64
	// Trailer is that of the original's head, which TrailerRound stored. It may be empty.
	TrailerRound uint64
	Trailer      []byte
	Envelope     []byte
}

// Encode returns the plain format if r has no trailer.
func (r Retransmission) Encode() []byte {
	if len(r.Trailer) == 0 {
		return append(binary.BigEndian.AppendUint64([]byte{formatPlain}, r.Round), r.Envelope...)
	}
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{formatCertified}, r.Round), r.TrailerRound)
	return slices.Concat(binary.BigEndian.AppendUint16(header, uint16(len(r.Trailer))), r.Trailer, r.Envelope)
}

// ParseRetransmission is the inverse of Retransmission.Encode. The result aliases encoded.
func ParseRetransmission(encoded []byte) (_ Retransmission, ok bool) {
	if len(encoded) < plainHeaderSize {
		return Retransmission{}, false
	}
	round := binary.BigEndian.Uint64(encoded[1:])
	if encoded[0] == formatPlain {
		return Retransmission{Round: round, Envelope: encoded[plainHeaderSize:]}, true
	}
	if encoded[0] != formatCertified || len(encoded) < certifiedHeaderSize {
		return Retransmission{}, false
	}
	trailerSize, body := int(binary.BigEndian.Uint16(encoded[certifiedHeaderSize-2:])), encoded[certifiedHeaderSize:]
	if trailerSize == 0 || trailerSize > len(body) {
		return Retransmission{}, false
	}
	return Retransmission{round, binary.BigEndian.Uint64(encoded[plainHeaderSize:]), body[:trailerSize], body[trailerSize:]}, true
}
