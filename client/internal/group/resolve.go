package group

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// noRound orders after every round.
const noRound = math.MaxUint64

// Change is one copy of a change, as a member has read it. Only its trailer and its departures have been verified.
type Change struct {
	// ForkKey is DeriveForkKey of the version to which the change applies.
	ForkKey  channel.Key
	Envelope []byte
	// StoredRound completed this copy.
	StoredRound uint64
	// Round is StoredRound for an original. For a retransmission it is the claimed round of the original, and never orders rivals.
	Round uint64
	// TrailerRound is the round of a valid trailer that commits to the change, or 0.
	TrailerRound uint64 `cbor:",omitzero"`
	// IsRetransmitted means that the copy is from the fork channel.
	IsRetransmitted bool `cbor:",omitzero"`
	// IsRenewal means that the copy is retransmitted, and that the version's first change may have expired before this member could read it.
	IsRenewal bool `cbor:",omitzero"`
	// IsSuccession means that the member has verified the change's departures and State.IsSuccession. Its author need not be an admin.
	IsSuccession bool `cbor:",omitzero"`
}

// History holds the facts from which a member computes its versions of a group.
type History struct {
	GroupID               []byte
	MemberKey, AuthorSeed [32]byte
	// Root is the oldest version that the member retains, and RootRound created it.
	Root      *State
	RootRound uint64
	Changes   []Change
	Losses    Losses
	// WindowRoundCount is the number of rounds after a loss in which a copy must be stored for its trailer of that loss to count.
	WindowRoundCount uint64
}

// Version is a State with the change that created it. The root has only State and Round.
type Version struct {
	*State
	Parent   *Version
	Author   Member
	Change   *hushpb.GroupChange
	Envelope []byte
	// Round is the earliest claimed round of the change. Members may have posted on this version since then.
	Round uint64
	// EnforcedRound is the round after which this version can forbid a post. It precedes StoredRound only with evidence for Round.
	EnforcedRound uint64
	// CertifiedRound orders rivals. It is the greatest uint64 if every copy is lost and has no trailer of a lost round.
	CertifiedRound uint64
	// StoredRound completed the first copy that is not lost, or else the first copy.
	StoredRound uint64
	// RemovesSelf means that the roster lacks the resolving member. Key is then zero, and the version has no successor.
	RemovesSelf bool
	IsDiscarded bool

	id [sha256.Size]byte
	// trailerRound is the least lost round that has a trailer, or 0. No claim makes Round precede it.
	trailerRound uint64
	// provisionalRound is the least timely trailer round of a lost copy, or noRound. It counts unless hasSurvivingTrailer.
	provisionalRound uint64
	// provenRound is the least round of a trailer that is lost or is an original's, or 0. Without one, any member may have
	// replayed the change, with any Round.
	provenRound uint64
	// hasSurvivingCopy and hasSurvivingOriginal mean that the StoredRound of such a copy is not lost.
	hasSurvivingCopy, hasSurvivingOriginal bool
	// hasSurvivingTrailer means that such a copy has a trailer of a lost round, timely or not.
	hasSurvivingTrailer bool
	hasRenewal          bool
	// children is in order of precedence.
	children []*Version
}

// Resolution holds every version that a member derives from a History.
type Resolution struct {
	// Chain starts at the root, and each element is the successor of the previous one.
	Chain []*Version
	// Discarded holds the other versions, each after its parent.
	Discarded []*Version
}

// ResolveState makes each version's successor its valid change with the least certified round, and then the least ID.
// The result depends neither on the order of h.Changes and h.Losses, nor on repetitions in them.
func ResolveState(h History) *Resolution {
	copies := map[channel.Key][]Change{}
	for _, change := range h.Changes {
		copies[change.ForkKey] = append(copies[change.ForkKey], change)
	}
	resolution := new(Resolution)
	for queue := []*Version{{State: h.Root, Round: h.RootRound, EnforcedRound: h.RootRound}}; len(queue) > 0; queue = queue[1:] {
		version := queue[0]
		if version.IsDiscarded {
			resolution.Discarded = append(resolution.Discarded, version)
		} else {
			resolution.Chain = append(resolution.Chain, version)
		}
		if !version.RemovesSelf {
			version.children = h.deriveChildren(version, copies[DeriveForkKey(version.Key)])
			queue = append(queue, version.children...)
		}
	}
	return resolution
}

// deriveChildren returns a version for each valid change among copies, in order of precedence.
func (h *History) deriveChildren(parent *Version, copies []Change) (children []*Version) {
	for _, copied := range copies {
		index := slices.IndexFunc(children, func(child *Version) bool { return bytes.Equal(child.Envelope, copied.Envelope) })
		if index >= 0 {
			children[index].addCopy(copied, h)
		} else if child := h.deriveChild(parent, copied); child != nil {
			child.addCopy(copied, h)
			children = append(children, child)
		}
	}
	for _, child := range children {
		if !child.hasSurvivingTrailer { // Its readers are about to retransmit it.
			child.CertifiedRound = min(child.CertifiedRound, child.provisionalRound)
		}
	}
	slices.SortFunc(children, func(a, b *Version) int {
		return cmp.Or(cmp.Compare(a.CertifiedRound, b.CertifiedRound), bytes.Compare(a.id[:], b.id[:]))
	})
	for index, child := range children {
		child.Round = max(child.Round, child.trailerRound)
		child.EnforcedRound = max(child.EnforcedRound, child.Round)
		child.IsDiscarded = parent.IsDiscarded || index > 0
	}
	return children
}

// deriveChild returns nil unless copied is a valid change of parent.
func (h *History) deriveChild(parent *Version, copied Change) *Version {
	envelope := copied.Envelope
	author, encoded, ok := parent.VerifyPost(h.GroupID, envelope)
	payload, err := payloads.ParsePayload(encoded)
	if !ok || err != nil || payload.GetGroupChange() == nil {
		return nil
	}
	author.IsAdmin = author.IsAdmin || copied.IsSuccession
	state, err := parent.ApplyChange(author, payload.GetGroupChange(), envelope, h.MemberKey, h.AuthorSeed)
	if err != nil && !errors.Is(err, ErrRemoved) {
		return nil
	}
	return &Version{
		State: state, Parent: parent, Author: author, Change: payload.GetGroupChange(), Envelope: envelope, RemovesSelf: err != nil,
		Round: noRound, EnforcedRound: noRound, CertifiedRound: noRound, StoredRound: noRound, provisionalRound: noRound,
		id: sha256.Sum256(envelope),
	}
}

// addCopy is commutative and idempotent. The round of a lost copy does not count, because only its readers know it.
func (v *Version) addCopy(copied Change, h *History) {
	v.Round, v.hasRenewal = min(v.Round, max(copied.Round, v.Parent.Round)), v.hasRenewal || copied.IsRenewal
	hasLostTrailer, timelyRound := copied.TrailerRound != 0 && h.Losses.ContainsRound(copied.TrailerRound), h.findTimelyRound(copied)
	if hasLostTrailer {
		v.trailerRound = min(cmp.Or(v.trailerRound, noRound), copied.TrailerRound)
	}
	if hasLostTrailer || copied.TrailerRound != 0 && !copied.IsRetransmitted {
		v.provenRound = min(cmp.Or(v.provenRound, noRound), copied.TrailerRound)
	}
	if v.EnforcedRound = min(v.EnforcedRound, copied.StoredRound); timelyRound != noRound || copied.IsRenewal {
		v.EnforcedRound = min(v.EnforcedRound, copied.Round)
	}
	if h.Losses.ContainsRound(copied.StoredRound) {
		if v.provisionalRound = min(v.provisionalRound, timelyRound); !v.hasSurvivingCopy {
			v.StoredRound = min(v.StoredRound, copied.StoredRound)
		}
		return
	}
	if !v.hasSurvivingCopy || copied.StoredRound < v.StoredRound {
		v.StoredRound = copied.StoredRound
	}
	v.CertifiedRound, v.hasSurvivingTrailer = min(v.CertifiedRound, copied.StoredRound, timelyRound), v.hasSurvivingTrailer || hasLostTrailer
	v.hasSurvivingCopy, v.hasSurvivingOriginal = true, v.hasSurvivingOriginal || !copied.IsRetransmitted
}

// findTimelyRound returns the TrailerRound of copied if that is in a loss whose window stored the copy, and otherwise noRound.
// A trailer names no address, so a later copy may be of a change that its author has hidden until its own removal.
func (h *History) findTimelyRound(copied Change) uint64 {
	isTimely := copied.TrailerRound != 0 && slices.ContainsFunc(h.Losses, func(lost RoundRange) bool {
		return lost.ContainsRound(copied.TrailerRound) && copied.StoredRound <= lost.LastRound+h.WindowRoundCount
	})
	if !isTimely {
		return noRound
	}
	return copied.TrailerRound
}

// IsContested reports whether a version of the chain has a renewed change and a rival. Expiry has erased the evidence of
// their order, so either may be by an admin whom the other branch has removed.
func (r *Resolution) IsContested() bool {
	return slices.ContainsFunc(r.Chain, func(version *Version) bool {
		return len(version.children) > 1 && slices.ContainsFunc(version.children, func(child *Version) bool { return child.hasRenewal })
	})
}

// FindRoleInRound returns the role of author for a post of round. A change that is not yet enforced can only raise it.
func (r *Resolution) FindRoleInRound(author Member, round uint64) Role {
	index := len(r.Chain) - len(r.ListVersionsSince(round))
	role := r.Chain[index].FindRole(author)
	for ; index > 0 && r.Chain[index].EnforcedRound >= round; index-- {
		role = max(role, r.Chain[index-1].FindRole(author))
	}
	return role
}

// GetTip returns the newest version of the chain.
func (r *Resolution) GetTip() *Version { return r.Chain[len(r.Chain)-1] }

// FindVersion returns the version that has a channel with key, or nil.
func (r *Resolution) FindVersion(key channel.Key) *Version {
	for _, version := range slices.Concat(r.Chain, r.Discarded) {
		if !version.RemovesSelf && (key == version.Key || key == version.GetChangeKey() || key == DeriveForkKey(version.Key)) {
			return version
		}
	}
	return nil
}

// ListVersionsSince returns the chain from the version that judges the posts of round.
func (r *Resolution) ListVersionsSince(round uint64) []*Version {
	index := len(r.Chain) - 1
	for index > 0 && r.Chain[index].Round >= round {
		index--
	}
	return r.Chain[index:]
}

// ListVersionsOfMember returns the longest suffix of the chain whose every version has both keys of member.
func (r *Resolution) ListVersionsOfMember(member Member) []*Version {
	index := len(r.Chain)
	for index > 0 && r.Chain[index-1].FindRole(member) != RoleNone {
		index--
	}
	return r.Chain[index:]
}

// FindForkPoint returns the newest version of the chain that is v or an ancestor of v.
func (v *Version) FindForkPoint() *Version {
	for v.IsDiscarded {
		v = v.Parent
	}
	return v
}

// CountDiscarded returns the number of discarded versions that are attributed to the same admin as a child of parent by author.
func (r *Resolution) CountDiscarded(parent *Version, author Member) (count int) {
	adminKey := parent.findResponsibleKey(author)
	for _, version := range r.Discarded {
		if version.Parent.findResponsibleKey(version.Author) == adminKey {
			count++
		}
	}
	return count
}

// findResponsibleKey returns the member key of author, who has made a change of v, if it is an admin of the fork point.
// Otherwise the discarded branch has promoted author, and the result is that for the author of v.
func (v *Version) findResponsibleKey(author Member) [32]byte {
	for forkPoint := v.FindForkPoint(); v != forkPoint && forkPoint.FindRole(author) != RoleAdmin; {
		v, author = v.Parent, v.Author
	}
	return author.MemberKey
}

// FindChild returns the version that the change in envelope derives from v, or nil.
func (v *Version) FindChild(envelope []byte) *Version {
	if index := slices.IndexFunc(v.children, func(child *Version) bool { return bytes.Equal(child.Envelope, envelope) }); index >= 0 {
		return v.children[index]
	}
	return nil
}

// GetSuccessor returns the child of v that has precedence, or nil.
func (v *Version) GetSuccessor() *Version {
	if len(v.children) == 0 {
		return nil
	}
	return v.children[0]
}
