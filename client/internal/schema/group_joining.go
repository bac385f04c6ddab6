package schema

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/onion"
)

// maxJoiningCount bounds the requests to one group whose answers a member awaits.
const maxJoiningCount = 8

// Joining is a request that awaits its answer. All of a member's requests to a group have one author key.
type Joining struct {
	AdminKey   [32]byte
	WelcomeKey channel.Key
	// ApprovalKey is that of the link's channel of approvals. It is zero for a version check.
	ApprovalKey channel.Key `cbor:",omitzero"`
	// RequestRound is an estimate, as Profile.FirstProofRound is. It is 0 for a request from before proofs.
	RequestRound uint64 `cbor:",omitzero"`
	// SnapshotKey, Round and SkipsVersions are set by the welcome.
	SnapshotKey   channel.Key
	Round         uint64
	SkipsVersions bool `cbor:",omitzero"`
	// MissedRound and AdditionRound are those of the welcome too, and WelcomeRound stored the welcome.
	MissedRound, AdditionRound, WelcomeRound uint64 `cbor:",omitzero"`
	// IsConfirmed means that the admin has posted on this member's version since this version check.
	IsConfirmed bool `cbor:",omitzero"`
	// IsWithdrawn means that the member has withdrawn this request, or deleted the chat since.
	IsWithdrawn bool `cbor:",omitzero"`
	// ApprovalCommitment guards the approvals of a shared link. AdminKey is then the link's key, until an admin has answered.
	ApprovalCommitment onion.GuardCommitment `cbor:",omitzero"`
	// AdminBucketValue is that of the link.
	AdminBucketValue uint32 `cbor:",omitzero"`
	// MayLackAnswer means that an answer may have expired unread. QueryRound is when this member last asked for it again, or 0.
	MayLackAnswer bool   `cbor:",omitzero"`
	QueryRound    uint64 `cbor:",omitzero"`
}

func (j *Joining) IsShared() bool { return j.ApprovalCommitment != onion.GuardCommitment{} }

func (j *Joining) IsCheck() bool { return j.ApprovalKey == channel.Key{} }

func (j *Joining) GetWatch() Watch {
	if j.SnapshotKey == (channel.Key{}) {
		return Watch{Kind: ChannelWelcome, Key: j.WelcomeKey}
	}
	return Watch{Kind: ChannelSnapshot, Key: j.SnapshotKey}
}

// ListJoinings returns a new slice, oldest first.
func (g *Group) ListJoinings() []*Joining {
	if g.Joining == nil {
		return nil
	}
	return append(slices.Clip(g.EarlierJoinings), g.Joining)
}

func (g *Group) SetJoinings(joinings []*Joining) {
	joinings = LimitJoinings(joinings)
	g.Joining, g.EarlierJoinings = nil, nil
	if len(joinings) > 0 {
		last := len(joinings) - 1
		g.Joining, g.EarlierJoinings = joinings[last], joinings[:last]
	}
}

// LimitJoinings drops the oldest beyond maxJoiningCount, first those whose link has had a later request.
func LimitJoinings(joinings []*Joining) []*Joining {
	for len(joinings) > maxJoiningCount {
		index := slices.IndexFunc(joinings, func(joining *Joining) bool {
			return !joining.HasWelcome() && slices.ContainsFunc(joinings[slices.Index(joinings, joining)+1:], joining.HasSameLink)
		})
		joinings = slices.Delete(joinings, max(index, 0), max(index, 0)+1)
	}
	return joinings
}

func (j *Joining) HasSameLink(other *Joining) bool {
	return j.ApprovalKey == other.ApprovalKey
}

// FindJoining returns the request that awaits an envelope on the channel with key.
func (g *Group) FindJoining(key channel.Key) *Joining {
	joinings := g.ListJoinings()
	return joinings[slices.IndexFunc(joinings, func(joining *Joining) bool { return joining.GetWatch().Key == key })]
}

func (j *Joining) AwaitsApproval() bool {
	return j.ApprovalKey != channel.Key{} && j.SnapshotKey == channel.Key{}
}

func (j *Joining) HasWelcome() bool { return j.SnapshotKey != channel.Key{} }
