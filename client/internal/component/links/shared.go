package links

import (
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// A group's version holds its shared links. The table has a Link for each epoch that this admin reads, which no register holds.

const sharedLinkVersion = 2

// sharedCode is the payload of a group link of sharedLinkVersion. The fields are encoded in order.
type sharedCode struct {
	NetworkPrefix [4]byte
	Root          linkstatus.Root
	GroupID       schema.ID
}

func (t *Table) formatSharedCode(link *schema.Link) string {
	code := sharedCode{[4]byte(t.Network.ID[:]), linkstatus.DeriveRoot(link.Shared.SharedLink), link.GroupID}
	payload, _ := binary.Append(nil, binary.BigEndian, code) // A fixed-size value always encodes.
	return textcode.Encode(textcode.GroupLink, sharedLinkVersion, payload)
}

// ParseGroupLink decodes a pasted group link of either version. Its result is complete with schema.ErrOwnLink too.
func (t *Table) ParseGroupLink(text string) (link schema.GroupLink, err error) {
	payload, err := textcode.Decode(textcode.GroupLink, sharedLinkVersion, text)
	if err != nil {
		link.Header, err = t.ParseLink(textcode.GroupLink, text, &link.GroupID)
		return link, err
	}
	var code sharedCode
	switch size, err := binary.Decode(payload, binary.BigEndian, &code); {
	case err != nil || size != len(payload) || franking.ValidatePublicKey(code.Root.PublicKey) != nil:
		return link, schema.ErrMalformedLink
	case code.NetworkPrefix != [4]byte(t.Network.ID[:]):
		return link, schema.ErrOtherNetwork
	}
	return schema.GroupLink{GroupID: code.GroupID, Root: &code.Root}.SelectEpoch(code.Root.PublicKey), nil
}

// FindLink returns the unrevoked link that the API lists as linkID.
func (t *Table) FindLink(linkID string) (*schema.Link, error) {
	for _, link := range t.ListLinks() {
		if link.GetPublicID() == schema.ParseID(linkID) {
			return link, nil
		}
	}
	return nil, fmt.Errorf("link %.16q %w", linkID, schema.ErrNotFound)
}

// ListEpochs returns the epochs of the group's shared links that this admin reads.
func (t *Table) ListEpochs(conversation *schema.Conversation) (epochs []*schema.Link) {
	for _, link := range t.ByID {
		if link.Shared != nil && link.GroupID == conversation.ID {
			epochs = append(epochs, link)
		}
	}
	slices.SortFunc(epochs, compareLinkIDs)
	return epochs
}

// WatchEpoch reads the requests to the last epoch of shared from firstRound on. previous is nil, or the epoch that it replaces.
func (t *Table) WatchEpoch(conversation *schema.Conversation, shared group.SharedLink, firstRound uint64, previous *schema.Link) {
	epoch := &schema.SharedEpoch{SharedLink: shared, FirstRound: firstRound}
	key := epoch.GetKeyPair()
	link := &schema.Link{
		ID: schema.DeriveEpochID(shared.Seeds[len(shared.Seeds)-1]), GroupID: conversation.ID, Shared: epoch, PreKey: ratchet.GenerateKeyPair(),
		SealingKey: ratchet.KeyPair{Private: deniable.DeriveExchangeKey(key.Seed), Public: deniable.ConvertPublicKey(key.Public)},
		CreatedMs:  t.Network.OpenTime(shared.CreatedRound).UnixMilli(), IsPaused: t.Profile.Restoration != nil,
	}
	if previous != nil {
		link.Label, link.RequestCount = previous.Label, previous.RequestCount
	}
	t.WatchLink(link)
	t.SaveLink(link)
	t.readers.ProbeChannel(t.readers.FindLinkReader(link), firstRound, t.Clock.BroadcastRound)
}

// RetireEpoch follows a change of round. A requester who has just read the previous status may still write to link.
func (t *Table) RetireEpoch(link *schema.Link, round uint64) {
	link.IsRevoked, link.RevokedRound = true, round+2*t.Network.CountRoundsCeil(schema.MaxGroupLag)
	t.SetLinkPaused(link, false)
	t.SaveLink(link)
}

// ListAdmittingLinks returns the unpaused epochs whose admission limit is not used up.
func (t *Table) ListAdmittingLinks() (admitting []*schema.Link) {
	for _, link := range t.ByID {
		if link.Shared != nil && !link.IsRevoked && !link.IsPaused && link.Shared.AdmittedCount < link.Shared.AdmissionLimit {
			admitting = append(admitting, link)
		}
	}
	slices.SortFunc(admitting, compareLinkIDs)
	return admitting
}

func compareLinkIDs(a, b *schema.Link) int { return slices.Compare(a.ID[:], b.ID[:]) }
