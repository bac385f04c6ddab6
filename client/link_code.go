package client

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// A link is a text code of version 1, with one of these payloads:
//
//	header  = network ID[:4] || member key (32) || bucket value (4) || encryption key (32)
//	contact = header || identity key (32) || prekey (32)
//	group   = header || group ID (8)
//
// The encryption key and the prekey are X25519 keys of that link alone. A request is encrypted with HPKE (X25519,
// HKDF-SHA256, AES-128-GCM, info "link/request"). A contact request is identity key || ratchet ciphertext, and its owner
// answers with a ContactState. The first valid request revokes a single-use link.

const (
	linkVersion      = 1
	labelLinkChannel = "hush/v1/link/channel\x00"
	labelLinkRequest = "hush/v1/link/request\x00"
)

// linkHeader starts the payload of every link. The fields are encoded in order, big-endian.
type linkHeader struct {
	NetworkPrefix [4]byte
	MemberKey     [32]byte
	BucketValue   uint32
	// SealingKey is unique to the link. It hides each request from the link's other holders.
	SealingKey [32]byte
}

// contactLinkBody follows the header of a contact link. The body of a group link is the group's identifier.
type contactLinkBody struct{ IdentityKey, PreKey [32]byte }

func (h linkHeader) deriveChannelKey() channel.Key {
	return sha256.Sum256(append([]byte(labelLinkChannel), h.SealingKey[:]...))
}

func (h linkHeader) getRoute() route { return route{routeRequest, h.deriveChannelKey(), h.BucketValue} }

func (h linkHeader) sealRequest(plaintext []byte) ([]byte, error) {
	sealed, err := sealToKey(h.SealingKey[:], labelLinkRequest, plaintext)
	if err != nil {
		return nil, ErrMalformedLink
	}
	return sealed, nil
}

// The causes for which a link is refused. Each wraps [ErrInvalidArgument].
var (
	ErrMalformedLink = fmt.Errorf("%w: the link is malformed", ErrInvalidArgument)
	ErrOtherNetwork  = fmt.Errorf("%w: the link belongs to another network", ErrInvalidArgument)
	ErrOwnLink       = fmt.Errorf("%w: the link is your own", ErrInvalidArgument)
)

// parseLink decodes a pasted link, whose body must have the type that body points to.
func (t *linkTable) parseLink(kind textcode.Kind, text string, body any) (header linkHeader, err error) {
	payload, err := textcode.Decode(kind, linkVersion, text)
	if err != nil {
		return header, fmt.Errorf("%w: %w", ErrMalformedLink, err)
	}
	headerSize, headerErr := binary.Decode(payload, binary.BigEndian, &header)
	bodySize, bodyErr := binary.Decode(payload[headerSize:], binary.BigEndian, body)
	switch {
	case headerErr != nil || bodyErr != nil || headerSize+bodySize != len(payload):
		return header, ErrMalformedLink
	case header.NetworkPrefix != [4]byte(t.network.ID[:]):
		return header, ErrOtherNetwork
	case header.MemberKey == t.profile.MemberKey:
		return header, ErrOwnLink
	}
	return header, nil
}

func (t *linkTable) buildLinkHeader(link *linkRecord) linkHeader {
	return linkHeader{[4]byte(t.network.ID[:]), t.profile.MemberKey, t.profile.BucketValue, link.SealingKey.Public}
}

// encodeLink returns the payload of the link's text code.
func (t *linkTable) encodeLink(link *linkRecord) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, t.buildLinkHeader(link)) // A fixed-size value always encodes.
	if link.GroupID.isZero() {
		return slices.Concat(header, t.profile.Identity.Public[:], link.PreKey.Public[:])
	}
	return append(header, link.GroupID[:]...)
}

// formatCode returns the text that the member gives to others.
func (t *linkTable) formatCode(link *linkRecord) string {
	if link.GroupID.isZero() {
		return textcode.Encode(textcode.ContactLink, linkVersion, t.encodeLink(link))
	}
	return textcode.Encode(textcode.GroupLink, linkVersion, t.encodeLink(link))
}
