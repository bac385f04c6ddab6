package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// maxGroupLag is how far behind in a group's channel a member may be when it posts. So a
// superseded channel gets its last honest post within that time of the change. It exceeds
// the time between two background slots.
const maxGroupLag = 72 * time.Second

type groupRecord struct {
	// AuthorSeed is the private half of this member's group.Member.AuthorKey, in all of its requests and memberships.
	AuthorSeed [32]byte
	// Joining is the newest request that awaits a welcome or a snapshot, and EarlierJoinings holds the others.
	Joining         *joiningRecord
	EarlierJoinings []*joiningRecord `cbor:",omitempty"`
	// WelcomerKey is the member key of the admin who wrote the newest snapshot, and so chose conversationRecord.OpenedRound.
	WelcomerKey [32]byte `cbor:",omitzero"`
	// WelcomeRound stored the welcome that led to that snapshot.
	WelcomeRound uint64 `cbor:",omitzero"`
	// VersionRound is the round of the change that created the current version, or 0 if unknown.
	VersionRound uint64
	// Retired holds the channels of earlier versions that may still have unread posts.
	Retired []retiredChannel
	// Removal is set from the change that removes this member, or from its departure, until the retired channels are read up to it.
	Removal *removalRecord `cbor:",omitempty"`
	// Departed holds the members of the roster who have asked to leave.
	Departed [][32]byte
	// Intents holds this member's changes until they have an outcome. ProposalID identifies the
	// envelope that proposes some of them for the current version, if there is one.
	Intents    []intent
	ProposalID identifier
	// IsChangeExpected means that the current version has had a change notice.
	IsChangeExpected bool `cbor:",omitzero"`
	// LastNoticelessRound is the last round in which a background admin may write a change whose notice an interruption has erased.
	LastNoticelessRound uint64 `cbor:",omitzero"`
	// NoticeRound stored the first notice of this member's proposal, or precedes that. It is 0 once the notice is repeated.
	NoticeRound uint64 `cbor:",omitzero"`
	// WithdrawalKeys holds the channels on which this admin's requesters withdraw their requests.
	WithdrawalKeys []channel.Key `cbor:",omitempty"`
	// NameRound is the round of the post that named the group.
	NameRound uint64 `cbor:",omitzero"`
	departureRecord
	announcementRecord
	splitRecord
	forkRecord
	earlierForkRecord
	copyRecord
	openRequestRecord

	// state is set in ConversationActive, and in ConversationLeft until the group has accepted the departure.
	state *group.State
}

type retiredChannel struct {
	Key       channel.Key
	LastRound uint64
	// OriginalRound is the successor's group.Version.EnforcedRound.
	OriginalRound uint64 `cbor:",omitzero"`

	// state is the channel's version, and successor the next. Both are nil if they were not stored.
	state, successor *group.State
}

// retiredStates holds the snapshots of retiredChannel.state and successor.
type retiredStates struct{ State, Successor []byte }

func buildRetiredKey(conversation *conversationRecord, key channel.Key) []byte {
	return tableGroupStates.buildKey(conversation.ID[:], key[:])
}

// findRetired returns nil unless key is that of a retired channel.
func (g *groupRecord) findRetired(key channel.Key) *retiredChannel {
	if index := slices.IndexFunc(g.Retired, func(retired retiredChannel) bool { return retired.Key == key }); index >= 0 {
		return &g.Retired[index]
	}
	return nil
}

// isChannelClosed reports whether round is too late for an honest write to the channel with key.
func (g *groupRecord) isChannelClosed(key channel.Key, round uint64) bool {
	if g.Removal != nil && (key == g.state.GetChangeKey() || round > g.Removal.Deadline.Round) {
		return true
	}
	retired := g.findRetired(key)
	return !g.isCurrentChannel(key) && (retired == nil || round > retired.LastRound) && !g.isLatePost(key, round)
}

// isLatePost reports whether a record of round on the channel of posts with key counts only because of a loss.
func (g *groupRecord) isLatePost(key channel.Key, round uint64) bool {
	retained, retired := g.findRetainedChannel(key), g.findRetired(key)
	return retained != nil && round >= retained.FirstRound && !g.isCurrentChannel(key) && (retired == nil || round > retired.LastRound)
}

func (g *groupRecord) isCurrentFork(key channel.Key) bool {
	return g.state != nil && key == group.DeriveForkKey(g.state.Key)
}

func (g *groupRecord) hasMember(memberKey [32]byte) bool {
	if g.state == nil {
		return false
	}
	_, isInRoster := g.state.FindMember(memberKey)
	return isInRoster
}

// listMembers returns the roster without the departed.
func (g *groupRecord) listMembers() []group.Member {
	return slices.DeleteFunc(slices.Clone(g.state.Roster), func(member group.Member) bool { return slices.Contains(g.Departed, member.MemberKey) })
}

// findGuard returns the address form of the group's channel with key.
func (g *groupRecord) findGuard(key channel.Key) channel.Guard {
	if retired := g.findRetired(key); retired != nil && retired.state != nil {
		return retired.state.FindGuard(key)
	}
	if g.isCurrentChannel(key) {
		return g.state.FindGuard(key)
	}
	if retained := g.findRetainedChannel(key); retained != nil {
		return retained.Guard
	}
	return channel.Guard{}
}

func (g *groupRecord) isCurrentChannel(key channel.Key) bool {
	return g.state != nil && (key == g.state.Key || key == g.state.GetChangeKey())
}

func (g *groupRecord) getAuthorKeyPair() deniable.KeyPair {
	return deniable.KeyPair{Seed: g.AuthorSeed, Public: franking.DerivePublicKey(g.AuthorSeed)}
}

// isPostValid reports whether the current version has the author key that signed entry. A new membership has a new key.
func (r *conversationRecord) isPostValid(entry *outboxEntry) bool {
	_, _, ok := r.Group.state.VerifyPost(r.ID[:], newSentEnvelope(entry).joinFragments())
	return ok
}
