package group

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// In these tests, member i has the member key and the author seed {i}. Members 0 to 2 start as admins.
const testMemberCount, testRootRound = 7, 10

func newTestMember(index byte, isAdmin bool) Member {
	return Member{[32]byte{index}, franking.DerivePublicKey([32]byte{index}), isAdmin}
}

func newTestHistory() History {
	var roster []Member
	for index := range byte(5) {
		roster = append(roster, newTestMember(index, index < 3))
	}
	return History{GroupID: []byte("group"), Root: NewState(roster...), RootRound: testRootRound, WindowRoundCount: 20}
}

func (h History) resolveAs(index byte) *Resolution {
	h.MemberKey, h.AuthorSeed = [32]byte{index}, [32]byte{index}
	return ResolveState(h)
}

// addChange stores a change of parent by author in round, with a valid trailer. It returns nil if the change is invalid.
func (h *History) addChange(parent *State, author byte, round uint64, updated []Member, removed ...byte) *State {
	var removedKeys [][32]byte
	for _, index := range removed {
		removedKeys = append(removedKeys, [32]byte{index})
	}
	change, err := parent.BuildChange(updated, removedKeys, parent.IsAnnouncementOnly != (len(updated)+len(removed) == 0))
	if err != nil {
		return nil
	}
	payload := hushpb.Marshal(&hushpb.Payload{Sequence: round, Control: &hushpb.Payload_GroupChange{GroupChange: change}})
	envelope := SignPost(h.GroupID, [32]byte{author}, [32]byte{author}, payload)
	h.Changes = append(h.Changes, Change{
		ForkKey: DeriveForkKey(parent.Key), Envelope: envelope, StoredRound: round, Round: round, TrailerRound: round,
	})
	signer, _ := parent.FindMember([32]byte{author})
	for _, member := range parent.Roster {
		if next, err := parent.ApplyChange(signer, change, envelope, member.MemberKey, member.MemberKey); err == nil {
			return next
		}
	}
	return nil
}

// drawChange adds a random change of parent, whose author need not be an admin or a member.
func (h *History) drawChange(t *rapid.T, parent *State, round uint64) *State {
	author, target := rapid.ByteMax(4).Draw(t, "author"), rapid.ByteMax(testMemberCount-1).Draw(t, "target")
	switch rapid.IntRange(0, 2).Draw(t, "action") {
	case 0:
		return h.addChange(parent, author, round, nil, target)
	case 1:
		return h.addChange(parent, author, round, []Member{newTestMember(target, rapid.Bool().Draw(t, "isAdmin"))})
	}
	return h.addChange(parent, author, round, nil)
}

// drawHistory returns a tree of changes with losses and retransmissions, all of its versions, and its last round.
func drawHistory(t *rapid.T) (h History, states []*State, round uint64) {
	h, round = newTestHistory(), testRootRound
	states = []*State{h.Root}
	for range rapid.IntRange(1, 14).Draw(t, "stepCount") {
		round += rapid.Uint64Max(3).Draw(t, "delay")
		switch step := rapid.IntRange(0, 5).Draw(t, "step"); {
		case step == 0:
			h.Losses = append(h.Losses, RoundRange{round - rapid.Uint64Max(6).Draw(t, "lostCount"), round})
		case step == 1 && len(h.Changes) > 0:
			copied := rapid.SampledFrom(h.Changes).Draw(t, "retransmitted")
			copied.StoredRound, copied.IsRetransmitted = round, true
			copied.TrailerRound *= rapid.Uint64Max(1).Draw(t, "hasTrailer")
			h.Changes = append(h.Changes, copied)
		default:
			if next := h.drawChange(t, rapid.SampledFrom(states).Draw(t, "parent"), round); next != nil {
				states = append(states, next)
			}
		}
	}
	return h, states, round
}

func listKeys(versions []*Version) (keys []channel.Key) {
	for _, version := range versions {
		keys = append(keys, version.Key)
	}
	return keys
}

// describeResolution formats everything that a client uses.
func describeResolution(h History, r *Resolution) (description string) {
	for _, version := range slices.Concat(r.Chain, r.Discarded) {
		description += fmt.Sprintf("%x %d %d %t\n", version.EncodeSnapshot(), version.Round, version.StoredRound, version.IsDiscarded)
	}
	return description + fmt.Sprint(r.FindReproposal(), r.ListRetainedChannels(h.Losses, 2))
}

func drawShuffled[T any](t *rapid.T, values []T) []T {
	if len(values) > 0 {
		values = slices.Concat(values, rapid.SliceOfN(rapid.SampledFrom(values), 0, 6).Draw(t, "repeated"))
	}
	return rapid.Permutation(values).Draw(t, "shuffled")
}

func TestResolutionIgnoresOrderAndRepetition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, _, _ := drawHistory(t)
		shuffled, self := h, rapid.ByteMax(4).Draw(t, "self")
		shuffled.Changes, shuffled.Losses = drawShuffled(t, h.Changes), drawShuffled(t, h.Losses)
		actual, expected := describeResolution(shuffled, shuffled.resolveAs(self)), describeResolution(h, h.resolveAs(self))
		if actual != expected {
			t.Fatalf("the resolution is\n%s\nexpected\n%s", actual, expected)
		}
	})
}

func TestMembersResolveOneChain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, _, _ := drawHistory(t)
		first, second := h.resolveAs(rapid.ByteMax(4).Draw(t, "first")).Chain, h.resolveAs(rapid.ByteMax(4).Draw(t, "second")).Chain
		if len(first) > len(second) {
			first, second = second, first
		}
		for index, version := range first {
			other := second[index]
			if !bytes.Equal(version.Envelope, other.Envelope) || version.Key != other.Key && !version.RemovesSelf && !other.RemovesSelf {
				t.Fatalf("the chains differ at index %d", index)
			}
		}
		if len(first) < len(second) && !first[len(first)-1].RemovesSelf {
			t.Fatalf("a member's chain has %d versions, expected %d", len(first), len(second))
		}
	})
}

func TestRemovedMemberDerivesNoLaterKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, states, _ := drawHistory(t)
		self := rapid.ByteMax(4).Draw(t, "self")
		resolution := h.resolveAs(self)
		derivedKeys := listKeys(slices.Concat(resolution.Chain, resolution.Discarded))
		for _, state := range states {
			if _, isMember := state.FindMember([32]byte{self}); !isMember && slices.Contains(derivedKeys, state.Key) {
				t.Fatalf("member %d derives the key of version %d, which lacks it", self, state.Version)
			}
		}
		// A modified client can apply its removal under any remaining member's key, but has only its own seed.
		for _, version := range slices.Concat(resolution.Chain, resolution.Discarded) {
			if !version.RemovesSelf {
				continue
			}
			recipients := listRecipients(version.Roster, nil)
			for index := range recipients {
				secret := unwrapSecret(version.Change.EphemeralKey, version.Change.WrappedSecrets, recipients, index, [32]byte{self})
				for _, guess := range [][]byte{secret, make([]byte, secretSize)} {
					key := deriveNextKey(version.Parent.Key, guess, version.Envelope)
					if slices.ContainsFunc(states, func(state *State) bool { return state.Key == key }) {
						t.Fatalf("member %d computes the key that follows its removal", self)
					}
				}
			}
		}
	})
}

// The later changes may branch from any version, and claim any round. A trailer is from any round that was not lost.
func TestNoAdminRewritesThePast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, states, round := drawHistory(t)
		self := rapid.ByteMax(4).Draw(t, "self")
		settled := h.resolveAs(self).Chain
		if index := slices.IndexFunc(settled, func(version *Version) bool { return version.CertifiedRound == noRound }); index >= 0 {
			settled = settled[:index] // Its only copy is lost, and has no trailer.
		}
		for range rapid.IntRange(1, 4).Draw(t, "laterCount") {
			changeCount := len(h.Changes)
			if round++; h.drawChange(t, rapid.SampledFrom(states).Draw(t, "parent"), round) == nil && len(h.Changes) == changeCount {
				continue
			}
			later := &h.Changes[changeCount]
			later.IsRetransmitted, later.Round = rapid.Bool().Draw(t, "isRetransmitted"), rapid.Uint64Max(round).Draw(t, "claimedRound")
			if trailerRound := rapid.Uint64Max(round).Draw(t, "trailerRound"); !h.Losses.ContainsRound(trailerRound) {
				later.TrailerRound = trailerRound
			}
		}
		if keys := listKeys(h.resolveAs(self).Chain); len(keys) < len(settled) || !slices.Equal(keys[:len(settled)], listKeys(settled)) {
			t.Fatalf("later changes replace some of the %d settled versions", len(settled))
		}
	})
}

func TestReproposalIsValidAndAppliedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, _, round := drawHistory(t)
		resolution := h.resolveAs(4)
		tip, pending := resolution.GetTip(), resolution.FindReproposal()
		if tip.RemovesSelf || pending.IsEmpty() {
			return
		}
		isAnnouncementOnly := tip.IsAnnouncementOnly != pending.TogglesRestriction
		change := testutil.RequireValue(tip.BuildChange(pending.Updated, pending.RemovedKeys, isAnnouncementOnly))
		admin := listAdmins(tip.Roster)[0].MemberKey
		envelope := SignPost(h.GroupID, admin, admin, hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}))
		h.Changes = append(h.Changes, Change{ForkKey: DeriveForkKey(tip.Key), Envelope: envelope, StoredRound: round + 1, Round: round + 1})
		remaining := h.resolveAs(4).FindReproposal()
		for _, removedKey := range remaining.RemovedKeys {
			if slices.Contains(pending.RemovedKeys, removedKey) {
				t.Fatalf("the removal of member %d is pending after its reproposal", removedKey[0])
			}
		}
		for _, member := range remaining.Updated {
			if slices.Contains(pending.Updated, member) {
				t.Fatalf("the entry of member %d is pending after its reproposal", member.MemberKey[0])
			}
		}
	})
}

func TestLostChangePrevailsOnlyWithItsTrailer(t *testing.T) {
	for _, hasTrailer := range []bool{false, true} {
		witness := newTestHistory()
		witness.Losses = Losses{{15, 25}}
		expected := witness.addChange(witness.Root, 0, 20, nil, 1)
		if rival := witness.addChange(witness.Root, 1, 30, nil, 0); !hasTrailer {
			expected, witness.Changes[0].TrailerRound = rival, 0
		}
		retransmission := witness.Changes[0]
		retransmission.StoredRound, retransmission.IsRetransmitted = 40, true
		witness.Changes = append(witness.Changes, retransmission)
		absent := witness
		absent.Changes = witness.Changes[1:]
		for _, h := range []History{witness, absent} {
			if resolution := h.resolveAs(4); resolution.GetTip().Key != expected.Key || len(resolution.Discarded) != 1 {
				t.Errorf("with hasTrailer %t and %d copies, the tip has the roster %v", hasTrailer, len(h.Changes), resolution.GetTip().Roster)
			}
		}
	}
}

func TestDiscardedRemovalIsPendingIfItsAuthorWasAnAdmin(t *testing.T) {
	for _, test := range []struct {
		demotionRound uint64
		expectedCount int
	}{{21, 0}, {35, 1}} {
		h := newTestHistory()
		h.Losses = Losses{{15, 25}}
		h.addChange(h.addChange(h.Root, 0, 20, nil), 0, test.demotionRound, []Member{newTestMember(1, false)})
		h.addChange(h.Root, 1, 30, nil, 3)
		if removedKeys := h.resolveAs(4).FindReproposal().RemovedKeys; len(removedKeys) != test.expectedCount {
			t.Errorf("with demotionRound %d, %d removals are pending, expected %d", test.demotionRound, len(removedKeys), test.expectedCount)
		}
	}
}

func TestFormerAdminCannotBackdateAReproposal(t *testing.T) {
	h := newTestHistory()
	h.Losses = Losses{{15, 25}}
	h.addChange(h.addChange(h.Root, 0, 20, nil), 0, 35, nil, 1)
	h.addChange(h.Root, 1, 22, nil, 3)
	h.Changes[2].StoredRound, h.Changes[2].IsRetransmitted = 40, true
	if pending := h.resolveAs(4).FindReproposal(); !pending.IsEmpty() {
		t.Fatalf("the reproposal is %+v, expected none", pending)
	}
}

func TestChangeCannotBeReplayedOnAnotherBranch(t *testing.T) {
	h := newTestHistory()
	prevailing := h.addChange(h.Root, 0, 20, nil)
	h.addChange(h.addChange(h.Root, 1, 30, nil), 1, 31, nil, 3)
	h.Changes[2].ForkKey = DeriveForkKey(prevailing.Key)
	if tip := h.resolveAs(4).GetTip(); tip.Key != prevailing.Key {
		t.Fatalf("the tip is version %d, expected %d", tip.Version, prevailing.Version)
	}
}

func TestOnlyVersionsOfALossRetainChannels(t *testing.T) {
	h := newTestHistory()
	h.Losses = Losses{{40, 50}}
	first := h.addChange(h.Root, 0, 20, nil)
	lost := h.addChange(first, 0, 45, nil)
	h.addChange(h.addChange(lost, 0, 60, nil), 0, 70, nil)
	var actual []channel.Key
	for _, retained := range h.resolveAs(4).ListRetainedChannels(h.Losses, 2) {
		actual = append(actual, retained.Key)
	}
	expected := []channel.Key{first.Key, first.GetChangeKey(), DeriveForkKey(first.Key), lost.Key, DeriveForkKey(lost.Key)}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the retained channels are %x, expected %x", actual, expected)
	}
}

func TestLossesMergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) RoundRange {
			firstRound := rapid.Uint64Range(1, 40).Draw(t, "firstRound")
			return RoundRange{firstRound, firstRound + rapid.Uint64Max(5).Draw(t, "length")}
		}), 0, 8).Draw(t, "ranges")
		var merged, shuffled Losses
		for _, added := range ranges {
			merged = merged.AddRange(added)
		}
		for _, added := range drawShuffled(t, ranges) {
			shuffled = shuffled.AddRange(added)
		}
		for round := range uint64(50) {
			if merged.ContainsRound(round) != Losses(ranges).ContainsRound(round) || !slices.Equal(merged, shuffled) {
				t.Fatalf("%v merge to %v and %v", ranges, merged, shuffled)
			}
		}
	})
}

func FuzzRetransmission(f *testing.F) {
	f.Add(Retransmission{Round: 7, Envelope: []byte("envelope")}.Encode())
	f.Add(Retransmission{Round: 7, TrailerRound: 6, Trailer: []byte("trailer"), Envelope: []byte("envelope")}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, ok := ParseRetransmission(encoded); ok && !bytes.Equal(parsed.Encode(), encoded) {
			t.Fatalf("%x is parsed as %+v, which has another encoding", encoded, parsed)
		}
	})
}
