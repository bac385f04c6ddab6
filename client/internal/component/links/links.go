package links

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
)

// Table holds this member's links, and reads their channels.
type Table struct {
	*environment.Environment
	conversations *conversations.Table
	readers       *readers.Table

	ByID map[schema.ID]*schema.Link
	// hasRevokedLinks is set if a link may have IsRevoked.
	hasRevokedLinks bool
}

func (t *Table) LoadLinks() {
	for _, link := range database.ListValues[schema.Link](&t.DB, schema.TableLinks.BuildKey()) {
		t.WatchLink(link)
	}
	t.hasRevokedLinks = len(t.ByID) > 0
}

// SaveLink stores link and tells the subscribers.
func (t *Table) SaveLink(link *schema.Link) {
	t.hasRevokedLinks = t.hasRevokedLinks || link.IsRevoked
	t.DB.SaveRecord(link)
	t.Events.EmitChange(schema.EventLinks, schema.ID{})
}

// ListLinks returns the unrevoked links, oldest first.
func (t *Table) ListLinks() (links []*schema.Link) {
	for _, link := range schema.ScanByID(t.ByID) {
		if !link.IsRevoked {
			links = append(links, link)
		}
	}
	slices.SortStableFunc(links, func(a, b *schema.Link) int { return cmp.Compare(a.CreatedMs, b.CreatedMs) })
	return links
}

// CheckNewLink returns the normal form of label, which may be empty, if the profile has room for a link.
func (t *Table) CheckNewLink(label string) (string, error) {
	if len(t.ListLinks()) >= schema.MaxLinkCount || len(t.ByID) >= 2*schema.MaxLinkCount {
		return "", fmt.Errorf("%w: the profile has %d links; revoke one first, and go online", schema.ErrLimitExceeded, len(t.ByID))
	}
	if label == "" {
		return "", nil
	}
	return schema.NormalizeName(label)
}

// AddLink makes a contact link if groupID is empty.
func (t *Table) AddLink(groupID, label string, isSingleUse bool) (_ *schema.Link, err error) {
	if label, err = t.CheckNewLink(label); err != nil {
		return nil, err
	}
	if groupID != "" {
		if _, err := t.conversations.GetAdministeredGroup(groupID); err != nil {
			return nil, err
		}
	}
	link := &schema.Link{
		ID: schema.GenerateID(), GroupID: schema.ParseID(groupID), Label: label, IsSingleUse: isSingleUse,
		SealingKey: ratchet.GenerateKeyPair(), PreKey: ratchet.GenerateKeyPair(), CreatedMs: t.Clock.GetNetworkTime().UnixMilli(),
	}
	t.RecordLink(link)
	return t.ByID[link.ID], nil
}

// RecordLink follows the member's choice of a new link, or of a link's offer.
func (t *Table) RecordLink(link *schema.Link) {
	if link.Shared == nil {
		t.Account.WriteChoice(link.ID.BuildRegisterKey(account.KindLink), link.ExportLink())
	}
}

// ProbeLink reads the requests from firstRound on, for a link of another copy.
func (t *Table) ProbeLink(link *schema.Link, firstRound uint64) {
	firstRound = max(firstRound, t.Network.RoundAt(time.UnixMilli(link.CreatedMs)))
	t.readers.ProbeChannel(t.readers.FindLinkReader(link), firstRound, t.Clock.IndexRound)
}

func (t *Table) RequestRevocation(link *schema.Link) {
	if link.Offer != nil {
		t.RevokeLink(link)
	} else { // The client may have been offline since requests were stored.
		t.Account.AppendChoice(link.ID.BuildRegisterKey(account.KindRevocation), account.Revocation{KeepsEarlierRequests: true})
	}
}

func (t *Table) WatchLink(link *schema.Link) {
	t.ByID[link.ID] = link
	t.readers.SetWatches(link.ID, schema.Watch{Kind: schema.ChannelLink, Key: link.DeriveChannelKey(), IsShared: link.Shared != nil})
}

// RevokeLink erases link at once.
func (t *Table) RevokeLink(link *schema.Link) {
	if key := link.ID.BuildRegisterKey(account.KindRevocation); len(t.Account.ListSeries(key)) == 0 && link.Shared == nil {
		t.Account.RecordFact(key, account.Revocation{})
	}
	t.Account.Evict(link.ID.BuildRegisterKey(account.KindLink))
	delete(t.ByID, link.ID)
	t.readers.SetWatches(link.ID)
	t.DB.DeleteRecord(link)
	t.Events.EmitChange(schema.EventLinks, schema.ID{})
}

// SetLinksPaused sets IsPaused on every unrevoked link.
func (t *Table) SetLinksPaused(isPaused bool) {
	for _, link := range schema.ScanByID(t.ByID) {
		t.SetLinkPaused(link, isPaused && !link.IsRevoked)
		t.DB.SaveRecord(link)
	}
}

func (t *Table) FindOfferLink(memberKey [32]byte) *schema.Link {
	for _, link := range schema.ScanByID(t.ByID) {
		if link.Offer != nil && !link.IsRevoked && link.Offer.MemberKey == memberKey {
			return link
		}
	}
	return nil
}

func (t *Table) HasGroupLink(conversation *schema.Conversation) bool {
	for _, link := range schema.ScanByID(t.ByID) {
		if link.GroupID == conversation.ID {
			return true
		}
	}
	return false
}

// EraseRevokedLinks finishes the revocations that waited for unread requests.
func (t *Table) EraseRevokedLinks() {
	if !t.hasRevokedLinks {
		return
	}
	t.hasRevokedLinks = false
	for _, link := range schema.ScanByID(t.ByID) {
		if !link.IsRevoked {
			continue
		}
		if r := t.readers.FindLinkReader(link); readers.GetIndexedRound(&t.Clock, r) < link.RevokedRound ||
			r.HasPendingRecord(cmp.Or(link.RevokedRound, math.MaxUint64)) {
			t.hasRevokedLinks = true
		} else {
			t.RevokeLink(link)
		}
	}
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment, conversations *conversations.Components, readers *readers.Components) {
	*t = Table{Environment: env, conversations: &conversations.Table, readers: &readers.Table, ByID: map[schema.ID]*schema.Link{}}
}
