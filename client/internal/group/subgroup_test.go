package group

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// newMembers returns members whose member key is also their author seed.
func newMembers(count int) (members []Member) {
	for range count {
		seed, authorKey := franking.GenerateKey()
		members = append(members, Member{MemberKey: seed, AuthorKey: authorKey})
	}
	return members
}

func newStateOfSize(memberCount int) *State {
	roster := newMembers(memberCount)
	roster[0].IsAdmin = true
	return NewState(roster...)
}

func applyAs(state *State, author Member, change *hushpb.GroupChange, member Member) (*State, error) {
	return state.ApplyChange(author, change, nil, member.MemberKey, member.MemberKey)
}

// The test follows who knows each subgroup's private key, from the members and the author of the change that created it.
func TestRandomChangesKeepEverySecretFromRemovedMembers(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 0)), newStateOfSize(300)
	holders := map[string][]Member{}
	recordHolders := func(author Member) {
		roster := state.Roster
		for _, subgroup := range state.subgroups {
			size := countSubgroupMembers(subgroup)
			if holders[string(subgroup.PublicKey)] == nil {
				holders[string(subgroup.PublicKey)] = append(slices.Clone(roster[:size]), author)
			}
			roster = roster[size:]
		}
	}
	recordHolders(state.Roster[0])
	pickMember := func(members []Member) Member { return members[random.IntN(len(members))] }
	for step := range 80 {
		author, updated := pickMember(listAdmins(state.Roster)), newMembers(random.IntN(2)*random.IntN(30))
		var removedKeys [][32]byte
		start := random.IntN(len(state.Roster))
		removed := append(slices.Clone(state.Roster[start:min(start+random.IntN(2)*random.IntN(25), len(state.Roster))]),
			pickMember(listAdmins(state.Roster)))
		for _, member := range removed {
			if member != author && (!member.IsAdmin || step%4 == 0) {
				removedKeys = append(removedKeys, member.MemberKey)
			}
		}
		if toggled := pickMember(state.Roster); toggled != author && !slices.Contains(removedKeys, toggled.MemberKey) {
			toggled.IsAdmin = !toggled.IsAdmin
			updated = append(updated, toggled)
		}
		change := testutil.RequireValue(state.BuildChange(updated, removedKeys, false))
		next := testutil.RequireValue(applyAs(state, author, change, author))
		for _, member := range []Member{next.Roster[0], pickMember(next.Roster), pickMember(next.Roster), next.Roster[len(next.Roster)-1]} {
			if other := testutil.RequireValue(applyAs(state, author, change, member)); other.Key != next.Key {
				t.Fatalf("step %d: two members derive different keys", step)
			}
		}
		state = testutil.RequireValue(ParseSnapshot(next.EncodeSnapshot()))
		recordHolders(author)
		for _, subgroup := range state.subgroups {
			if slices.ContainsFunc(holders[string(subgroup.PublicKey)], func(holder Member) bool { return state.FindRole(holder) == RoleNone }) {
				t.Fatalf("step %d: a removed member knows a subgroup's key", step)
			}
		}
		if ungroupedCount := len(listRecipients(state.Roster, state.subgroups)) - len(state.subgroups); ungroupedCount > maxUngroupedCount {
			t.Fatalf("step %d: %d members have no subgroup, expected at most %d", step, ungroupedCount, maxUngroupedCount)
		}
	}
}

func TestChangeAfterADemotionReplacesThatAdminsSubgroups(t *testing.T) {
	state := newStateOfSize(200)
	first, second := state.Roster[0], state.Roster[1]
	first.IsAdmin, second.IsAdmin = false, true
	state = testutil.RequireValue(applyAs(state, state.Roster[0],
		testutil.RequireValue(state.BuildChange([]Member{first, second}, nil, false)), second))
	state = testutil.RequireValue(applyAs(state, second, testutil.RequireValue(state.BuildChange(nil, nil, true)), second))
	if len(state.subgroups) == 0 ||
		slices.ContainsFunc(state.subgroups, func(s *hushpb.Subgroup) bool { return !bytes.Equal(s.CreatorKey, second.AuthorKey[:]) }) {
		t.Fatal("expected only subgroups of the remaining admin")
	}
}

func TestChangeWithOtherSubgroupsThanPlannedIsInvalid(t *testing.T) {
	state := newStateOfSize(200)
	genuine := testutil.RequireValue(state.BuildChange(nil, [][32]byte{state.Roster[5].MemberKey}, false))
	for name, alterChange := range map[string]func(*hushpb.GroupChange){
		"missing":    func(c *hushpb.GroupChange) { c.Subgroups = nil },
		"additional": func(c *hushpb.GroupChange) { c.Subgroups = append(c.Subgroups, c.Subgroups[0]) },
		"short": func(c *hushpb.GroupChange) {
			c.Subgroups[0].WrappedSecrets = c.Subgroups[0].WrappedSecrets[secretSize:]
		},
		"invalid key": func(c *hushpb.GroupChange) { c.Subgroups[0].PublicKey = make([]byte, 32) },
	} {
		change := proto.CloneOf(genuine)
		alterChange(change)
		if _, err := applyAs(state, state.Roster[0], change, state.Roster[1]); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: the error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestLargestSnapshotFitsAnEnvelope(t *testing.T) {
	state := newStateOfSize(MaxSize)
	for index := range state.Roster {
		state.Roster[index].IsAdmin = true
	}
	state.guard, state.subgroups = generateGuard(state.Roster), nil
	for members := range slices.Chunk(state.Roster, minSubgroupSize) {
		subgroup := createSubgroups([]plannedSubgroup{{members: members}})[0]
		subgroup.CreatorKey, state.subgroups = subgroup.PublicKey, append(state.subgroups, subgroup)
	}
	if size := len(state.EncodeSnapshot()); size > channel.MaxEnvelopeSize {
		t.Fatalf("the snapshot has %d bytes, expected at most %d", size, channel.MaxEnvelopeSize)
	}
}
