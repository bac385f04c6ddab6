package links

import (
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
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

const LinkVersion = 1

// ContactLinkBody follows the header of a contact link. The body of a group link is the group's identifier.
type ContactLinkBody struct{ IdentityKey, PreKey [32]byte }

// ParseLink decodes a pasted link, whose body must have the type that body points to.
func (t *Table) ParseLink(kind textcode.Kind, text string, body any) (header schema.LinkHeader, err error) {
	payload, err := textcode.Decode(kind, LinkVersion, text)
	if err != nil {
		return header, fmt.Errorf("%w: %w", schema.ErrMalformedLink, err)
	}
	headerSize, headerErr := binary.Decode(payload, binary.BigEndian, &header)
	bodySize, bodyErr := binary.Decode(payload[headerSize:], binary.BigEndian, body)
	switch {
	case headerErr != nil || bodyErr != nil || headerSize+bodySize != len(payload):
		return header, schema.ErrMalformedLink
	case header.NetworkPrefix != [4]byte(t.Network.ID[:]):
		return header, schema.ErrOtherNetwork
	case header.MemberKey == t.Profile.MemberKey:
		return header, schema.ErrOwnLink
	}
	return header, nil
}

func (t *Table) buildLinkHeader(link *schema.Link) schema.LinkHeader {
	return schema.LinkHeader{
		NetworkPrefix: [4]byte(t.Network.ID[:]), MemberKey: t.Profile.MemberKey, BucketValue: t.Profile.BucketValue,
		SealingKey: link.SealingKey.Public,
	}
}

// EncodeLink returns the payload of the link's text code.
func (t *Table) EncodeLink(link *schema.Link) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, t.buildLinkHeader(link)) // A fixed-size value always encodes.
	if link.GroupID.IsZero() {
		return slices.Concat(header, t.Profile.Identity.Public[:], link.PreKey.Public[:])
	}
	return append(header, link.GroupID[:]...)
}

// FormatCode returns the text that the member gives to others.
func (t *Table) FormatCode(link *schema.Link) string {
	if link.Shared != nil {
		return t.formatSharedCode(link)
	}
	if link.GroupID.IsZero() {
		return textcode.Encode(textcode.ContactLink, LinkVersion, t.EncodeLink(link))
	}
	return textcode.Encode(textcode.GroupLink, LinkVersion, t.EncodeLink(link))
}
