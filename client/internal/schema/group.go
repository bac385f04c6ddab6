package schema

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// MaxGroupLag is how far behind in a group's channel a member may be when it posts. So a
// superseded channel gets its last honest post within that time of the change. It exceeds
// the time between two background slots.
const MaxGroupLag = 72 * time.Second

type Group struct {
	// AuthorSeed is the private half of this member's group.Member.AuthorKey, in all of its requests and memberships.
	AuthorSeed [32]byte
	// Joining is the newest request that awaits a welcome or a snapshot, and EarlierJoinings holds the others.
	Joining         *Joining
	EarlierJoinings []*Joining `cbor:",omitempty"`
	// WelcomerKey is the member key of the admin who wrote the newest snapshot, and so chose Conversation.OpenedRound.
	WelcomerKey [32]byte `cbor:",omitzero"`
	// WelcomeRound stored the welcome that led to that snapshot.
	WelcomeRound uint64 `cbor:",omitzero"`
	// VersionRound is the round of the change that created the current version, or 0 if unknown.
	VersionRound uint64
	// Retired holds the channels of earlier versions that may still have unread posts.
	Retired []RetiredChannel
	// Removal is set from the change that removes this member, or from its departure, until the retired channels are read up to it.
	Removal *Removal `cbor:",omitempty"`
	// Departed holds the members of the roster who have asked to leave.
	Departed [][32]byte
	// Intents holds this member's changes until they have an outcome. ProposalID identifies the
	// envelope that proposes some of them for the current version, if there is one.
	Intents    []Intent
	ProposalID ID
	// DiscardedIntents holds the intents of a restored backup until they have an outcome.
	DiscardedIntents []Intent `cbor:",omitempty"`
	// IsChangeExpected means that the current version has had a change marker.
	IsChangeExpected bool `cbor:",omitzero"`
	// LastUnmarkedRound is the last round in which a background admin may write a change whose marker an interruption has erased.
	LastUnmarkedRound uint64 `cbor:"LastNoticelessRound,omitzero"`
	// MarkerRound stored the first marker of this member's proposal, or precedes that. It is 0 once the marker is repeated.
	MarkerRound uint64 `cbor:"NoticeRound,omitzero"`
	// WithdrawalKeys holds the channels on which this admin's requesters withdraw their requests.
	WithdrawalKeys []channel.Key `cbor:",omitempty"`
	// NameRound is the round of the post that named the group.
	NameRound uint64 `cbor:",omitzero"`
	Departure
	Announcement
	splitRecord
	forkRecord
	EarlierFork
	renewalRecord
	openRequestRecord
	sharedLinkRecord

	// State is set in ConversationActive, and in ConversationLeft until the group has accepted the departure.
	State *group.State `cbor:"-"`
}

type RetiredChannel struct {
	Key       channel.Key
	LastRound uint64
	// OriginalRound is the successor's group.Version.EnforcedRound.
	OriginalRound uint64 `cbor:",omitzero"`

	// State is the channel's version, and successor the next. Both are nil if they were not stored.
	State, Successor *group.State `cbor:"-"`
}

// RetiredStates holds the snapshots of RetiredChannel.State and successor.
type RetiredStates struct{ State, Successor []byte }

func BuildRetiredKey(conversation *Conversation, key channel.Key) []byte {
	return TableGroupStates.BuildKey(conversation.ID[:], key[:])
}

// FindRetired returns nil unless key is that of a retired channel.
func (g *Group) FindRetired(key channel.Key) *RetiredChannel {
	if index := slices.IndexFunc(g.Retired, func(retired RetiredChannel) bool { return retired.Key == key }); index >= 0 {
		return &g.Retired[index]
	}
	return nil
}

// IsChannelClosed reports whether round is too late for an honest write to the channel with key.
func (g *Group) IsChannelClosed(key channel.Key, round uint64) bool {
	if g.Removal != nil && (key == g.State.GetChangeKey() || round > g.Removal.Deadline.Round) {
		return true
	}
	retired := g.FindRetired(key)
	return !g.IsCurrentChannel(key) && (retired == nil || round > retired.LastRound) && !g.IsLatePost(key, round)
}

// IsLatePost reports whether a record of round on the channel of posts with key counts only because of a loss.
func (g *Group) IsLatePost(key channel.Key, round uint64) bool {
	retained, retired := g.FindRetainedChannel(key), g.FindRetired(key)
	return retained != nil && round >= retained.FirstRound && !g.IsCurrentChannel(key) && (retired == nil || round > retired.LastRound)
}

func (g *Group) IsCurrentFork(key channel.Key) bool {
	return g.State != nil && key == group.DeriveForkKey(g.State.Key)
}

func (g *Group) HasMember(memberKey [32]byte) bool {
	if g.State == nil {
		return false
	}
	_, isInRoster := g.State.FindMember(memberKey)
	return isInRoster
}

// ListMembers returns the roster without the departed.
func (g *Group) ListMembers() []group.Member {
	return slices.DeleteFunc(slices.Clone(g.State.Roster), func(member group.Member) bool {
		return slices.Contains(g.Departed, member.MemberKey)
	})
}

// LacksAdmin reports whether every admin of the current version has left.
func (g *Group) LacksAdmin() bool {
	return g.State != nil && len(g.Departed) > 0 &&
		!slices.ContainsFunc(g.ListMembers(), func(member group.Member) bool { return member.IsAdmin })
}

// FindGuard returns the address form of the group's channel with key.
func (g *Group) FindGuard(key channel.Key) channel.Guard {
	if retired := g.FindRetired(key); retired != nil && retired.State != nil {
		return retired.State.FindGuard(key)
	}
	if g.IsCurrentChannel(key) {
		return g.State.FindGuard(key)
	}
	if retained := g.FindRetainedChannel(key); retained != nil {
		return retained.Guard
	}
	for _, joining := range g.ListJoinings() {
		if joining.IsShared() && joining.ApprovalKey == key {
			return channel.Guard{IsGuarded: true, Commitment: joining.ApprovalCommitment}
		}
	}
	return channel.Guard{}
}

func (g *Group) IsCurrentChannel(key channel.Key) bool {
	return g.State != nil && (key == g.State.Key || key == g.State.GetChangeKey())
}

func (g *Group) GetAuthorKeyPair() deniable.KeyPair {
	return deniable.KeyPair{Seed: g.AuthorSeed, Public: franking.DerivePublicKey(g.AuthorSeed)}
}

// IsPostValid reports whether the current version has the author key that signed entry. A new membership has a new key.
func (r *Conversation) IsPostValid(entry *OutboxEntry) bool {
	_, _, ok := r.Group.State.VerifyPost(r.ID[:], entry.JoinFragments())
	return ok
}

// HasMembership reports whether conversation, which may be nil, has the keys of a group or awaits them.
func HasMembership(conversation *Conversation) bool {
	return conversation != nil && conversation.Group != nil && (conversation.Group.State != nil || conversation.State == ConversationPending)
}

// GetMembershipID is constant from the first request to the end, and differs for each membership.
func GetMembershipID(conversation *Conversation) ID {
	g := conversation.Group
	return account.DeriveMembershipID(conversation.ID, DeriveID(g.AuthorSeed[:]), g.SettingKeySuffix)
}

// MinInterruption is less than the time for which a restore of servers, or a loss of disks, stops all rounds.
const MinInterruption = 30 * time.Second

// DeriveCheckLink returns the link on which this member, as an admin, receives checks. Its sealing key is the author key.
func DeriveCheckLink(conversation *Conversation) *Link {
	key := conversation.Group.GetAuthorKeyPair()
	return &Link{
		GroupID: conversation.ID, SealingKey: ratchet.KeyPair{
			Private: deniable.DeriveExchangeKey(key.Seed), Public: deniable.ConvertPublicKey(key.Public),
		},
	}
}

const labelPrivateChannel = "hush/v1/group/private-channel\x00"

func (g *Group) DerivePrivateKey() channel.Key {
	return symmetric.ComputeMAC(g.AuthorSeed[:], []byte(labelPrivateChannel))
}

func (g *Group) GetRoster() []group.Member { return g.State.Roster }

// ListRemovableMembers returns the roster, followed by the entries of this admin's pending additions.
func (g *Group) ListRemovableMembers() []group.Member {
	members := slices.Clone(g.State.Roster)
	for _, i := range g.Intents {
		if i.Kind == IntentAdd {
			members = append(members, i.Member)
		}
	}
	return members
}

func (g *Group) IsReadingBacklog() bool { return g.Removal != nil && g.Removal.IsDeparture }

// FindRetainedChannel returns nil unless this member reads the channel with key because of a loss or a long absence.
func (g *Group) FindRetainedChannel(key channel.Key) *group.RetainedChannel {
	if index := slices.IndexFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool { return retained.Key == key }); index >= 0 {
		return &g.RetainedChannels[index]
	}
	return nil
}

// IsRetainedChannel reports whether members read the channel with key only because of a loss.
func (g *Group) IsRetainedChannel(key channel.Key) bool {
	return g.FindRetainedChannel(key) != nil && !g.IsCurrentChannel(key) && g.FindRetired(key) == nil
}

// ListRetainedWatches omits the current version's posts and changes. A superseded channel of changes is read like a fork channel.
func (g *Group) ListRetainedWatches() (watches []Watch) {
	for _, retained := range g.RetainedChannels {
		if kind := ChannelFork; !g.IsCurrentChannel(retained.Key) {
			if retained.Kind == group.ChannelPosts {
				kind = ChannelGroup
			}
			watches = append(watches, Watch{Kind: kind, Key: retained.Key})
		}
	}
	return watches
}

func (g *Group) HasIntent(kind IntentKind) bool {
	return slices.ContainsFunc(g.Intents, func(i Intent) bool { return i.Kind == kind })
}
