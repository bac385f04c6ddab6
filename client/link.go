package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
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
	// RevokedRound is the last round whose requests are shown, or 0 if only the logged requests are.
	RevokedRound uint64 `cbor:",omitzero"`
	// Offer is set if only one member may use the link.
	Offer *offerRecord `cbor:",omitempty"`
	// IsPaused is set until ConfirmRestore. IsRevoked is set while a revoked link is still being read.
	IsPaused, IsRevoked bool `cbor:",omitzero"`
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
	t.events.emitChange(EventLinks, identifier{})
}

// listLinks returns the unrevoked links, oldest first.
func (t *linkTable) listLinks() (links []*linkRecord) {
	for _, link := range scanByID(t.byID) {
		if !link.IsRevoked {
			links = append(links, link)
		}
	}
	slices.SortStableFunc(links, func(a, b *linkRecord) int { return cmp.Compare(a.CreatedMs, b.CreatedMs) })
	return links
}

// addLink makes a contact link if groupID is empty.
func (t *linkTable) addLink(groupID, label string, isSingleUse bool) (_ *linkRecord, err error) {
	if len(t.listLinks()) >= MaxLinkCount || len(t.byID) >= 2*MaxLinkCount {
		return nil, fmt.Errorf("%w: the profile has %d links; revoke one first, and go online", ErrLimitExceeded, len(t.byID))
	}
	if label != "" {
		if label, err = normalizeName(label); err != nil {
			return nil, err
		}
	}
	if groupID != "" {
		if _, err := t.conversations.getAdministeredGroup(groupID); err != nil {
			return nil, err
		}
	}
	link := &linkRecord{
		ID: generateIdentifier(), GroupID: parseIdentifier(groupID), Label: label, IsSingleUse: isSingleUse,
		SealingKey: ratchet.GenerateKeyPair(), PreKey: ratchet.GenerateKeyPair(), CreatedMs: t.clock.getNetworkTime().UnixMilli(),
	}
	t.recordLink(link)
	return t.byID[link.ID], nil
}

// exportLink returns the value of the link's register.
func (r *linkRecord) exportLink() linkRecord {
	return linkRecord{
		ID: r.ID, GroupID: r.GroupID, Label: r.Label, IsSingleUse: r.IsSingleUse,
		SealingKey: r.SealingKey, PreKey: r.PreKey, CreatedMs: r.CreatedMs, Offer: r.Offer,
	}
}

// recordLink follows the member's choice of a new link, or of a link's offer.
func (t *linkTable) recordLink(link *linkRecord) {
	t.account.writeChoice(link.ID.buildRegisterKey(account.KindLink), link.exportLink())
}

// applyLink adds, changes or revokes a link. A revoked link stays until the requests before its revocation have been read.
func (a *accountApplier) applyLink(id identifier) (isApplied bool) {
	record := a.account.Find(id.buildRegisterKey(account.KindLink))
	value, ok := account.Decode[linkRecord](record)
	link := a.links.byID[id]
	switch {
	case !ok || value.ID != id:
		return true
	case link != nil:
	case record.IsUnapplied && a.awaitGroup(value.GroupID, record.LoggedRound):
		return false
	case !value.GroupID.isZero() && a.conversations.byID[value.GroupID] == nil:
		a.account.Evict(record.Key)
		return true
	default:
		link = &value
		link.IsPaused = record.IsForeign && a.profile.Restoration != nil
		a.links.watchLink(link)
	}
	link.Offer = value.Offer
	if revocations := a.account.ListSeries(id.buildRegisterKey(account.KindRevocation)); len(revocations) > 0 {
		link.IsRevoked, link.RevokedRound = true, 0
		if first, _ := account.Decode[account.Revocation](revocations[0]); first.KeepsEarlierRequests {
			link.RevokedRound = max(a.account.getRound(revocations[0].Timestamp), 1) - 1
		}
		a.links.setLinkPaused(link, false)
	}
	a.links.saveLink(link)
	return true
}

// probeLink reads the requests from firstRound on, for a link of another copy.
func (t *linkTable) probeLink(link *linkRecord, firstRound uint64) {
	firstRound = max(firstRound, t.network.RoundAt(time.UnixMilli(link.CreatedMs)))
	t.readers.probeChannel(t.readers.findLinkReader(link), firstRound, t.clock.IndexRound)
}

func (t *linkTable) requestRevocation(linkID string) error {
	link := t.byID[parseIdentifier(linkID)]
	if link == nil || link.IsRevoked {
		return fmt.Errorf("link %.16q %w", linkID, ErrNotFound)
	}
	if link.Offer != nil {
		t.revokeLink(link)
	} else { // The client may have been offline since requests were stored.
		t.account.appendChoice(link.ID.buildRegisterKey(account.KindRevocation), account.Revocation{KeepsEarlierRequests: true})
	}
	return nil
}

func (t *linkTable) watchLink(link *linkRecord) {
	t.byID[link.ID] = link
	t.readers.setWatches(link.ID, watch{channelLink, link.deriveChannelKey()})
}

// revokeLink erases link at once.
func (t *linkTable) revokeLink(link *linkRecord) {
	if key := link.ID.buildRegisterKey(account.KindRevocation); len(t.account.ListSeries(key)) == 0 {
		t.account.recordFact(key, account.Revocation{})
	}
	t.account.Evict(link.ID.buildRegisterKey(account.KindLink))
	delete(t.byID, link.ID)
	t.readers.setWatches(link.ID)
	t.db.DeleteRecord(link)
	t.events.emitChange(EventLinks, identifier{})
}

// setLinksPaused sets IsPaused on every unrevoked link.
func (t *linkTable) setLinksPaused(isPaused bool) {
	for _, link := range scanByID(t.byID) {
		t.setLinkPaused(link, isPaused && !link.IsRevoked)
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
