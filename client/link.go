package client

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/textcode"
)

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
func (c *Client) parseLink(kind textcode.Kind, text string, body any) (header linkHeader, err error) {
	payload, err := textcode.Decode(kind, linkVersion, text)
	if err != nil {
		return header, fmt.Errorf("%w: %w", ErrMalformedLink, err)
	}
	headerSize, headerErr := binary.Decode(payload, binary.BigEndian, &header)
	bodySize, bodyErr := binary.Decode(payload[headerSize:], binary.BigEndian, body)
	switch {
	case headerErr != nil || bodyErr != nil || headerSize+bodySize != len(payload):
		return header, ErrMalformedLink
	case header.NetworkPrefix != [4]byte(c.network.ID[:]):
		return header, ErrOtherNetwork
	case header.MemberKey == c.profile.MemberKey:
		return header, ErrOwnLink
	}
	return header, nil
}

type linkRecord struct {
	ID          identifier
	GroupID     identifier // Zero for a contact link.
	Label       string
	IsSingleUse bool
	// PreKey is the X3DH prekey of a contact link.
	SealingKey, PreKey ratchet.KeyPair
	CreatedMs          int64
	RequestCount       int
	// RevokedRound is the last round whose requests are shown, if this copy revoked the link.
	RevokedRound uint64 `cbor:",omitzero"`
	// Offer is set if only one member may use the link.
	Offer *offerRecord `cbor:",omitempty"`
	// IsPaused is set until ConfirmRestore. IsRevoked is set while a revoked link is still being read.
	IsPaused, IsRevoked bool `cbor:",omitzero"`

	// sampler is nil unless the link has a long backlog.
	sampler *reminderSampler
}

func (r *linkRecord) getKey() []byte { return tableLinks.buildKey(r.ID[:]) }

func (r *linkRecord) openRequest(sealed []byte) ([]byte, error) {
	return openSealed(r.SealingKey, labelLinkRequest, sealed)
}

// CreateLink returns a new contact link, or a new invitation to a group in which this member is an
// admin. Requests arrive at this member, who must accept each.
func (c *Client) CreateLink(options LinkOptions) (Link, error) {
	return evaluateTransaction(c, func() (Link, error) {
		link, err := c.addLink(options)
		if err != nil {
			return Link{}, err
		}
		return c.presentLink(link), nil
	})
}

func (c *Client) addLink(options LinkOptions) (_ *linkRecord, err error) {
	if len(c.links) >= MaxLinkCount {
		return nil, fmt.Errorf("%w: the profile has %d links; revoke one first", ErrLimitExceeded, len(c.links))
	}
	if options.Label != "" {
		if options.Label, err = normalizeName(options.Label); err != nil {
			return nil, err
		}
	}
	if options.GroupID != "" {
		if _, err := c.getAdministeredGroup(options.GroupID); err != nil {
			return nil, err
		}
	}
	link := &linkRecord{
		ID: generateIdentifier(), GroupID: parseIdentifier(options.GroupID), Label: options.Label, IsSingleUse: options.IsSingleUse,
		SealingKey: ratchet.GenerateKeyPair(), PreKey: ratchet.GenerateKeyPair(), CreatedMs: c.getNetworkTime().UnixMilli(),
	}
	c.watchLink(link)
	c.saveRecord(link)
	c.emitEvent(Event{Kind: EventLinks})
	return link, nil
}

// ListLinks returns the unrevoked links, oldest first.
func (c *Client) ListLinks() ([]Link, error) {
	return evaluateTransaction(c, func() ([]Link, error) {
		links := []Link{}
		for _, link := range c.links {
			if !link.IsRevoked {
				links = append(links, c.presentLink(link))
			}
		}
		slices.SortFunc(links, func(a, b Link) int { return cmp.Or(a.CreatedAt.Compare(b.CreatedAt), cmp.Compare(a.ID, b.ID)) })
		return links, nil
	})
}

// RevokeLink refuses a link's later requests. Its private keys are erased once the requests that the client
// knows of have been read, so ending a flood loses none. Existing contacts stay.
func (c *Client) RevokeLink(linkID string) error {
	return c.runTransaction(func() error {
		link := c.links[parseIdentifier(linkID)]
		if link == nil || link.IsRevoked {
			return fmt.Errorf("link %.16q %w", linkID, ErrNotFound)
		}
		if len(c.findLinkReader(link).cursors) == 0 || link.Offer != nil {
			c.revokeLink(link)
			return nil
		}
		link.IsRevoked, link.IsPaused, link.RevokedRound, c.recovery.hasRevokedLinks = true, false, c.getCurrentRound(), true
		c.saveRecord(link)
		c.emitEvent(Event{Kind: EventLinks})
		return nil
	})
}

func (c *Client) watchLink(link *linkRecord) {
	c.links[link.ID] = link
	c.setWatches(link.ID, watch{channelLink, c.buildLinkHeader(link).deriveChannelKey()})
}

func (c *Client) findLinkReader(link *linkRecord) *reader {
	return c.findReader(link.ID, c.buildLinkHeader(link).deriveChannelKey())
}

func (c *Client) revokeLink(link *linkRecord) {
	delete(c.links, link.ID)
	c.setWatches(link.ID)
	c.deleteRecord(link)
	c.emitEvent(Event{Kind: EventLinks})
}

func (c *Client) buildLinkHeader(link *linkRecord) linkHeader {
	return linkHeader{[4]byte(c.network.ID[:]), c.profile.MemberKey, c.profile.BucketValue, link.SealingKey.Public}
}

// encodeLink returns the payload of the link's text code.
func (c *Client) encodeLink(link *linkRecord) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, c.buildLinkHeader(link)) // A fixed-size value always encodes.
	if link.GroupID.isZero() {
		return slices.Concat(header, c.profile.Identity.Public[:], link.PreKey.Public[:])
	}
	return append(header, link.GroupID[:]...)
}

func (c *Client) presentLink(link *linkRecord) Link {
	kind := textcode.GroupLink
	if link.GroupID.isZero() {
		kind = textcode.ContactLink
	}
	presented := Link{
		ID: link.ID.String(), Code: textcode.Encode(kind, linkVersion, c.encodeLink(link)),
		LinkOptions: LinkOptions{link.GroupID.String(), link.Label, link.IsSingleUse},
		CreatedAt:   time.UnixMilli(link.CreatedMs), RequestCount: link.RequestCount, IsPaused: link.IsPaused,
	}
	if link.Offer != nil {
		presented.Member, presented.MemberName = franking.FormatFingerprint(link.Offer.MemberKey), link.Offer.Name
	}
	return presented
}
