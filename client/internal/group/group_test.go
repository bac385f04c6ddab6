package group

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// newTestState returns a group of three in which member i has the member key and the author seed {i}.
func newTestState() *State {
	var roster []Member
	for i := range byte(3) {
		roster = append(roster, Member{[32]byte{i}, franking.DerivePublicKey([32]byte{i}), i == 0})
	}
	return NewState(roster...)
}

func TestRemovalGivesTheKeyToRemainingMembersOnly(t *testing.T) {
	state := newTestState()
	change, err := state.BuildChange(nil, [][32]byte{{1}}, false)
	if err != nil {
		t.Fatal(err)
	}
	applyAs := func(i byte) (*State, error) {
		return state.ApplyChange(state.Roster[0], change, nil, [32]byte{i}, [32]byte{i})
	}
	first, _ := applyAs(0)
	if last, err := applyAs(2); err != nil || !reflect.DeepEqual(first, last) || first.Key == state.Key {
		t.Fatalf("the remaining members do not share a new state: %v", err)
	}
	if _, err := applyAs(1); !errors.Is(err, ErrRemoved) {
		t.Fatalf("the removed member got %v", err)
	}
	// The key must depend on the wrapped secret, since the removed member knows every other input.
	change, _ = state.BuildChange(nil, [][32]byte{{1}}, false)
	if second, _ := applyAs(0); second.Key == first.Key {
		t.Fatal("two secrets gave the same key")
	}
}

func FuzzSnapshotAndChange(f *testing.F) {
	state := newTestState()
	change, _ := state.BuildChange(state.Roster[:1], [][32]byte{{1}}, true)
	f.Add(state.EncodeSnapshot())
	f.Add(hushpb.Marshal(change))
	f.Add(newStateOfSize(maxUngroupedCount + 1).EncodeSnapshot())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, _, ok := state.VerifyPost(nil, encoded); ok {
			t.Fatal("an unsigned post verified")
		}
		next, _ := ParseSnapshot(encoded)
		if change, err := hushpb.Unmarshal[hushpb.GroupChange](encoded); next == nil && err == nil {
			next, _ = state.ApplyChange(state.Roster[0], change, encoded, [32]byte{2}, [32]byte{2})
		}
		if next == nil {
			return
		}
		if parsed, err := ParseSnapshot(next.EncodeSnapshot()); err != nil || !areStatesEqual(parsed, next) {
			t.Fatalf("an accepted state does not survive a snapshot: %v", err)
		}
	})
}

// areStatesEqual compares every field, and clears the subgroups, whose messages hold caches that reflect.DeepEqual would see.
func areStatesEqual(a, b *State) bool {
	areSubgroupsEqual := slices.EqualFunc(a.subgroups, b.subgroups, func(x, y *hushpb.Subgroup) bool { return proto.Equal(x, y) })
	a.subgroups, b.subgroups = nil, nil
	return areSubgroupsEqual && reflect.DeepEqual(a, b)
}
