package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// offerRecord is the part of a link that was offered to one member.
type offerRecord struct {
	MemberKey [32]byte
	// Name is that member's display name in the group, and Note what this member wrote in Round.
	Name, Note string
	Round      uint64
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

func (r *linkRecord) GetKey() []byte { return tableLinks.buildKey(r.ID[:]) }

func (r *linkRecord) openRequest(sealed []byte) ([]byte, error) {
	return openSealed(r.SealingKey, labelLinkRequest, sealed)
}

func (r *linkRecord) deriveChannelKey() channel.Key {
	return linkHeader{SealingKey: r.SealingKey.Public}.deriveChannelKey()
}

// linkTable holds this member's links, and reads their channels.
type linkTable struct {
	*environment
	conversations *conversationTable
	readers       *readerTable

	byID map[identifier]*linkRecord
	// hasRevokedLinks is set if a link may have IsRevoked.
	hasRevokedLinks bool
}

func (t *linkTable) loadLinks() {
	for _, link := range database.ListValues[linkRecord](&t.db, tableLinks.buildKey()) {
		t.watchLink(link)
	}
	t.hasRevokedLinks = len(t.byID) > 0
}

// saveLink stores link and tells the subscribers.
func (t *linkTable) saveLink(link *linkRecord) {
	t.hasRevokedLinks = t.hasRevokedLinks || link.IsRevoked
	t.db.SaveRecord(link)
	t.events.emitEvent(Event{Kind: EventLinks})
}

func (t *linkTable) addLink(options LinkOptions) (_ *linkRecord, err error) {
	if links, _ := t.listLinks(); len(links) >= MaxLinkCount || len(t.byID) >= 2*MaxLinkCount {
		return nil, fmt.Errorf("%w: the profile has %d links; revoke one first, and go online", ErrLimitExceeded, len(t.byID))
	}
	if options.Label != "" {
		if options.Label, err = normalizeName(options.Label); err != nil {
			return nil, err
		}
	}
	if options.GroupID != "" {
		if _, err := t.conversations.getAdministeredGroup(options.GroupID); err != nil {
			return nil, err
		}
	}
	link := &linkRecord{
		ID: generateIdentifier(), GroupID: parseIdentifier(options.GroupID), Label: options.Label, IsSingleUse: options.IsSingleUse,
		SealingKey: ratchet.GenerateKeyPair(), PreKey: ratchet.GenerateKeyPair(), CreatedMs: t.clock.getNetworkTime().UnixMilli(),
	}
	t.watchLink(link)
	t.saveLink(link)
	return link, nil
}

func (t *linkTable) listLinks() ([]Link, error) {
	links := []Link{}
	for _, link := range scanByID(t.byID) {
		if !link.IsRevoked {
			links = append(links, t.presentLink(link))
		}
	}
	slices.SortFunc(links, func(a, b Link) int { return cmp.Or(a.CreatedAt.Compare(b.CreatedAt), cmp.Compare(a.ID, b.ID)) })
	return links, nil
}

func (t *linkTable) requestRevocation(linkID string) error {
	link := t.byID[parseIdentifier(linkID)]
	if link == nil || link.IsRevoked {
		return fmt.Errorf("link %.16q %w", linkID, ErrNotFound)
	}
	t.setLinkPaused(link, false)
	// The client may have been offline since requests were stored.
	round := max(t.clock.getCurrentRound(), t.network.RoundAt(t.clock.getNetworkTime())-1)
	if len(t.readers.findLinkReader(link).cursors) == 0 && t.clock.IndexRound >= round || link.Offer != nil {
		t.revokeLink(link)
		return nil
	}
	link.IsRevoked, link.RevokedRound = true, round
	t.saveLink(link)
	return nil
}

func (t *linkTable) watchLink(link *linkRecord) {
	t.byID[link.ID] = link
	t.readers.setWatches(link.ID, watch{channelLink, link.deriveChannelKey()})
}

func (t *linkTable) revokeLink(link *linkRecord) {
	delete(t.byID, link.ID)
	t.readers.setWatches(link.ID)
	t.db.DeleteRecord(link)
	t.events.emitEvent(Event{Kind: EventLinks})
}

func (t *linkTable) presentLink(link *linkRecord) Link {
	kind := textcode.GroupLink
	if link.GroupID.isZero() {
		kind = textcode.ContactLink
	}
	presented := Link{
		ID: link.ID.String(), Code: textcode.Encode(kind, linkVersion, t.encodeLink(link)),
		LinkOptions: LinkOptions{link.GroupID.String(), link.Label, link.IsSingleUse},
		CreatedAt:   time.UnixMilli(link.CreatedMs), RequestCount: link.RequestCount, IsPaused: link.IsPaused,
	}
	if link.Offer != nil {
		presented.Member, presented.MemberName = franking.FormatFingerprint(link.Offer.MemberKey), link.Offer.Name
	}
	return presented
}

// setLinksPaused sets IsPaused on every link.
func (t *linkTable) setLinksPaused(isPaused bool) {
	for _, link := range scanByID(t.byID) {
		t.setLinkPaused(link, isPaused)
		t.db.SaveRecord(link)
	}
}

func (t *linkTable) findOfferLink(memberKey [32]byte) *linkRecord {
	for _, link := range scanByID(t.byID) {
		if link.Offer != nil && !link.IsRevoked && link.Offer.MemberKey == memberKey {
			return link
		}
	}
	return nil
}

func (t *linkTable) hasGroupLink(conversation *conversationRecord) bool {
	for _, link := range scanByID(t.byID) {
		if link.GroupID == conversation.ID {
			return true
		}
	}
	return false
}

// eraseRevokedLinks finishes the revocations that waited for unread requests.
func (t *linkTable) eraseRevokedLinks() {
	if !t.hasRevokedLinks {
		return
	}
	t.hasRevokedLinks = false
	for _, link := range scanByID(t.byID) {
		if !link.IsRevoked {
			continue
		}
		if r := t.readers.findLinkReader(link); t.clock.IndexRound < link.RevokedRound || r.hasPendingRecord(cmp.Or(link.RevokedRound, math.MaxUint64)) {
			t.hasRevokedLinks = true
		} else {
			t.revokeLink(link)
		}
	}
}
