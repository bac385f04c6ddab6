package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// SharedEpoch is the part of a Link that reads one epoch of a group's shared link. That epoch is the last of Seeds.
type SharedEpoch struct {
	group.SharedLink
	// FirstRound is the first round whose requests this admin takes. Earlier admins have answered the others.
	FirstRound uint64
}

func (e *SharedEpoch) GetKeyPair() deniable.KeyPair {
	return linkstatus.DeriveKeyPair(e.Seeds[len(e.Seeds)-1])
}

// DeriveEpochID returns the ID of the Link that reads the epoch with seed.
func DeriveEpochID(seed group.LinkSeed) ID {
	return DeriveID(append([]byte("shared link\x00"), seed[:]...))
}

// GetPublicID returns the ID under which the API lists r. It is the same for every epoch and admin of a shared link.
func (r *Link) GetPublicID() ID {
	if r.Shared != nil {
		return DeriveEpochID(r.Shared.Seeds[0])
	}
	return r.ID
}

// DeriveApprovalSecret returns zeros unless r is shared.
func (r *Link) DeriveApprovalSecret() (secret onion.GuardSecret) {
	if r.Shared != nil {
		secret = linkstatus.DeriveGuardSecret(r.Shared.SharedLink)
	}
	return secret
}

// GroupLink is a parsed code. The Header of a shared link is that of one epoch, whose key stands for the owner's member key.
type GroupLink struct {
	Header  LinkHeader
	GroupID ID
	// Root is nil unless the link is shared.
	Root *linkstatus.Root
}

// SelectEpoch returns the shared link l for the epoch with publicKey.
func (l GroupLink) SelectEpoch(publicKey [32]byte) GroupLink {
	l.Header.MemberKey, l.Header.SealingKey = publicKey, deniable.ConvertPublicKey(publicKey)
	return l
}

// StatusLookup is a requester's reading of a shared link's status. It is not stored.
type StatusLookup struct {
	// Round is that of the last read of the current mailbox.
	Round    uint64
	Reads    []*StatusRead
	Statuses [][]byte
	// IsConfirmed means that the statuses name the key to which the request is sealed.
	IsConfirmed bool
	ServedRound uint64
}

// IsRecent reports whether l, which may be nil, lets its request be written in round.
func (l *StatusLookup) IsRecent(network *directory.Network, round uint64) bool {
	return l != nil && l.IsConfirmed && round <= l.Round+network.CountRoundsCeil(MaxGroupLag)
}

// StatusRead is the progress in one mailbox.
type StatusRead struct {
	Mailbox            channel.Mailbox
	NextIndex          uint64
	IsInFlight, IsDone bool
}

type sharedLinkRecord struct {
	// SharedWithdrawalKeys is WithdrawalKeys for the shared links, whose hints are broadcast.
	SharedWithdrawalKeys []channel.Key `cbor:",omitempty"`
	// DueDeclines holds the declines that wait for room in the outbox, oldest first.
	DueDeclines []Decline `cbor:",omitempty"`
	// StatusID identifies the statuses that this admin has last queued, and their period.
	StatusID ID `cbor:",omitzero"`
	// AdminRound created the version that made this member an admin, or the snapshot that it has adopted since.
	AdminRound uint64 `cbor:",omitzero"`

	// OpenedState is the version whose links OpenedLinks caches.
	OpenedState *group.State       `cbor:"-"`
	OpenedLinks []group.SharedLink `cbor:"-"`
}

// ListSharedLinks returns the current version's links, which the caller must not modify. Only an admin has any.
func (g *Group) ListSharedLinks(memberKey [32]byte) []group.SharedLink {
	if g.OpenedState != g.State {
		g.OpenedState, g.OpenedLinks = g.State, nil
		if g.State != nil {
			g.OpenedLinks = g.State.OpenLinks(memberKey, g.AuthorSeed)
		}
	}
	return g.OpenedLinks
}

// SharedRequest is the part of an OutboxEntry that is a request to a shared link.
type SharedRequest struct {
	Link GroupLink
	// WelcomeKey is that of the request's Joining.
	WelcomeKey channel.Key
	Lookup     *StatusLookup `cbor:"-"`
}

// Decline is the record that ends a request for every admin of a shared link, and the key of that link's channel of withdrawals.
type Decline struct {
	Key    channel.Key
	Record []byte
}
