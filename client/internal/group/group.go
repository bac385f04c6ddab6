// Package group is the replicated state of a group: its roster, its settings and its key.
//
// Each version of the state has its own key, and so its own channels for posts and for changes. The first
// valid change produces the next version. If the servers lose that change, a version can get a second one, and
// [ResolveState] chooses the same one for every member. A new member cannot derive earlier keys, and a removed
// member cannot derive later ones. The package does no I/O and reads no clock.
package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// MaxSize is the most members of a group.
const MaxSize = 1000

const (
	labelPost     = "hush/v1/group/post\x00"
	labelSnapshot = "hush/v1/group/snapshot\x00"
	labelNextKey  = "hush/v1/group/next-key\x00"
	labelBaseID   = "hush/v1/group/base-id\x00"
	labelWrap     = "hush/v1/group/wrap\x00"

	rosterEntrySize = 32 + 32 + 1
	// A post is a prefix of the author's member key || signature || payload.
	authorPrefixSize = 4
	// PostHeaderSize is the number of bytes that SignPost adds to a payload.
	PostHeaderSize = authorPrefixSize + ed25519.SignatureSize
)

// ErrInvalid means that a snapshot or a change is malformed, or breaks a rule of the group.
var ErrInvalid = errors.New("group: invalid snapshot or change")

// Member is an entry of the roster.
type Member struct {
	MemberKey [32]byte
	// AuthorKey is the member's Ed25519 key in this group. It verifies posts, and its Montgomery
	// form receives new secrets. Only ProveAuthor links it to the member key, so a post proves nothing to an outsider.
	AuthorKey [32]byte
	IsAdmin   bool
}

// State is one version of a group. It is immutable.
type State struct {
	Version            uint64
	Key                channel.Key
	IsAnnouncementOnly bool
	// Roster has distinct member keys and at least one admin.
	Roster []Member
	// Pins is in the order of pinning.
	Pins []Pin
	// TimerSeconds is 0 unless posts disappear. See FindPostTimer.
	TimerSeconds uint32

	guard         []byte
	addressKey    channel.Key
	hasWrongKey   bool
	sealedLinks   []byte
	hasStaleLinks bool
	subgroups     []*hushpb.Subgroup
	changeKeyOnce sync.Once
	changeKey     channel.Key
	audienceOnce  sync.Once
	audience      *deniable.Audience
}

// NewState returns the first version of a group, whose creator is the first of roster.
func NewState(roster ...Member) *State {
	state := &State{Roster: roster, guard: generateGuard(roster)}
	rand.Read(state.Key[:])
	plan := state.planSubgroups(roster, nil)
	state.subgroups, _ = mergeSubgroups(plan, createSubgroups(plan), roster[0].AuthorKey)
	return state
}

// HasWrongKey reports whether ApplyChange derived s from a subgroup key that its creator had falsified for this member.
// Key then differs from that of the other members. A snapshot does not keep the result.
func (s *State) HasWrongKey() bool { return s.hasWrongKey }

// FindMember returns the roster's entry for memberKey.
func (s *State) FindMember(memberKey [32]byte) (Member, bool) {
	if index := findIndex(s.Roster, memberKey); index >= 0 {
		return s.Roster[index], true
	}
	return Member{}, false
}

func findIndex(roster []Member, memberKey [32]byte) int {
	return slices.IndexFunc(roster, func(member Member) bool { return member.MemberKey == memberKey })
}

// SignPost returns the envelope of payload, by the member whose author key has the seed authorSeed.
func SignPost(groupID []byte, memberKey, authorSeed [32]byte, payload []byte) []byte {
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(authorSeed[:]), encodePostStatement(groupID, memberKey, payload))
	return slices.Concat(memberKey[:authorPrefixSize], signature, payload)
}

// VerifyPost returns the payload of envelope and the member who signed it.
func (s *State) VerifyPost(groupID, envelope []byte) (author Member, payload []byte, ok bool) {
	if len(envelope) < PostHeaderSize {
		return Member{}, nil, false
	}
	prefix, signature, payload := envelope[:authorPrefixSize], envelope[authorPrefixSize:PostHeaderSize], envelope[PostHeaderSize:]
	for i := range s.Roster {
		if member := &s.Roster[i]; bytes.HasPrefix(member.MemberKey[:], prefix) &&
			ed25519.Verify(member.AuthorKey[:], encodePostStatement(groupID, member.MemberKey, payload), signature) {
			return *member, payload, true
		}
	}
	return Member{}, nil, false
}

// HasAuthorPrefix reports whether envelope claims to be by the member with memberKey. It verifies no signature.
func HasAuthorPrefix(envelope []byte, memberKey [32]byte) bool {
	return bytes.HasPrefix(envelope, memberKey[:authorPrefixSize])
}

func encodePostStatement(groupID []byte, memberKey [32]byte, payload []byte) []byte {
	return slices.Concat([]byte(labelPost), groupID, memberKey[:], payload)
}

// EncodeSnapshot returns the encoding of s for new members.
func (s *State) EncodeSnapshot() []byte {
	var addressKey []byte
	if s.addressKey != (channel.Key{}) {
		addressKey = s.addressKey[:]
	}
	return hushpb.Marshal(&hushpb.GroupSnapshot{
		Version: s.Version, Key: s.Key[:], IsAnnouncementOnly: s.IsAnnouncementOnly, Roster: encodeRoster(s.Roster), Guard: s.guard,
		Subgroups: s.subgroups, Pins: EncodePins(s.Pins), TimerSeconds: s.TimerSeconds, SealedLinks: s.sealedLinks,
		HasStaleLinks: s.hasStaleLinks, AddressKey: addressKey,
	})
}

// DeriveSnapshotKey returns the key of the channel that carries snapshot. It also authenticates the snapshot.
func DeriveSnapshotKey(snapshot []byte) channel.Key {
	return sha256.Sum256(append([]byte(labelSnapshot), snapshot...))
}

// ParseSnapshot is the inverse of State.EncodeSnapshot.
func ParseSnapshot(encoded []byte) (*State, error) {
	snapshot, err := hushpb.Unmarshal[hushpb.GroupSnapshot](encoded)
	if err != nil || len(snapshot.Key) != len(channel.Key{}) || !isTimerValid(snapshot.TimerSeconds) {
		return nil, ErrInvalid
	}
	roster, err := updateRoster(nil, snapshot.Roster, nil)
	if err != nil || len(snapshot.Guard) > 0 && !isGuardValid(snapshot.Guard, roster) || !areSubgroupsValid(snapshot.Subgroups, len(roster)) {
		return nil, ErrInvalid
	}
	pins, ok := parsePins(snapshot.Pins)
	if !ok || !areSealedLinksValid(snapshot.SealedLinks, roster) {
		return nil, ErrInvalid
	}
	var addressKey channel.Key
	copy(addressKey[:], snapshot.AddressKey)
	return &State{
		Version: snapshot.Version, Key: channel.Key(snapshot.Key), IsAnnouncementOnly: snapshot.IsAnnouncementOnly, Roster: roster,
		guard: snapshot.Guard, subgroups: snapshot.Subgroups, Pins: pins, TimerSeconds: snapshot.TimerSeconds,
		sealedLinks: snapshot.SealedLinks, hasStaleLinks: snapshot.HasStaleLinks, addressKey: addressKey,
	}, nil
}

func encodeRoster(roster []Member) []byte {
	encoded := make([]byte, 0, len(roster)*rosterEntrySize)
	for _, member := range roster {
		var adminFlag byte
		if member.IsAdmin {
			adminFlag = 1
		}
		encoded = append(append(append(encoded, member.MemberKey[:]...), member.AuthorKey[:]...), adminFlag)
	}
	return encoded
}
