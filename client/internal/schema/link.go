package schema

import (
	"crypto/sha256"
	"fmt"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/ratchet"
)

// Offer is the part of a link that was offered to one member.
type Offer struct {
	MemberKey [32]byte
	// Name is that member's display name in the group, and Note what this member wrote in Round.
	Name, Note string
	Round      uint64
}

type Link struct {
	ID          ID
	GroupID     ID // Zero for a contact link.
	Label       string
	IsSingleUse bool
	// PreKey is the X3DH prekey of a contact link.
	SealingKey, PreKey ratchet.KeyPair
	CreatedMs          int64
	RequestCount       int
	// RevokedRound is the last round whose requests are shown, or 0 if only the logged requests are.
	RevokedRound uint64 `cbor:",omitzero"`
	// Offer is set if only one member may use the link.
	Offer *Offer `cbor:",omitempty"`
	// Shared is set on an epoch of a group's shared link.
	Shared *SharedEpoch `cbor:",omitzero"`
	// IsPaused is set until ConfirmRestore. IsRevoked is set while a revoked link is still being read.
	IsPaused, IsRevoked bool `cbor:",omitzero"`
}

func (r *Link) GetKey() []byte { return TableLinks.BuildKey(r.ID[:]) }

func (r *Link) OpenRequest(sealed []byte) ([]byte, error) {
	return payloads.OpenSealed(r.SealingKey, labelLinkRequest, sealed)
}

func (r *Link) DeriveChannelKey() channel.Key {
	return LinkHeader{SealingKey: r.SealingKey.Public}.DeriveChannelKey()
}

// ExportLink returns the value of the link's register.
func (r *Link) ExportLink() Link {
	return Link{
		ID: r.ID, GroupID: r.GroupID, Label: r.Label, IsSingleUse: r.IsSingleUse,
		SealingKey: r.SealingKey, PreKey: r.PreKey, CreatedMs: r.CreatedMs, Offer: r.Offer,
	}
}

const (
	labelLinkChannel = "hush/v1/link/channel\x00"
	labelLinkRequest = "hush/v1/link/request\x00"
)

// LinkHeader starts the payload of every link. The fields are encoded in order, big-endian.
type LinkHeader struct {
	NetworkPrefix [4]byte
	MemberKey     [32]byte
	BucketValue   uint32
	// SealingKey is unique to the link. It hides each request from the link's other holders.
	SealingKey [32]byte
}

func (h LinkHeader) DeriveChannelKey() channel.Key {
	return sha256.Sum256(append([]byte(labelLinkChannel), h.SealingKey[:]...))
}

func (h LinkHeader) GetRoute() Route {
	return Route{Kind: RouteRequest, Key: h.DeriveChannelKey(), BucketValue: h.BucketValue}
}

func (h LinkHeader) SealRequest(plaintext []byte) ([]byte, error) {
	sealed, err := payloads.SealToKey(h.SealingKey[:], labelLinkRequest, plaintext)
	if err != nil {
		return nil, ErrMalformedLink
	}
	return sealed, nil
}

var (
	ErrMalformedLink = fmt.Errorf("%w: the link is malformed", ErrInvalidArgument)
	ErrOtherNetwork  = fmt.Errorf("%w: the link belongs to another network", ErrInvalidArgument)
	ErrOwnLink       = fmt.Errorf("%w: the link is your own", ErrInvalidArgument)
)

func (r *Link) IsReadingPaused() bool { return r.IsPaused && r.GroupID.IsZero() }
