package group

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/testutil"
)

// Each later change may branch from any version, claim any round, and have a valid trailer of any round, lost or not.
func TestChainIsFinalAfterTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, states, round := drawHistory(t)
		self := rapid.ByteMax(4).Draw(t, "self")
		settled := h.resolveAs(self).Chain
		if index := slices.IndexFunc(settled[1:], func(version *Version) bool {
			return !version.hasSurvivingCopy || version.provisionalRound != noRound && !version.hasSurvivingTrailer
		}); index >= 0 {
			settled = settled[:index+1] // No witness has retransmitted it.
		}
		round += h.WindowRoundCount
		for range rapid.IntRange(1, 4).Draw(t, "laterCount") {
			changeCount := len(h.Changes)
			round++
			if h.drawChange(t, rapid.SampledFrom(states).Draw(t, "parent"), round); len(h.Changes) > changeCount {
				later := &h.Changes[changeCount]
				later.IsRetransmitted, later.Round = rapid.Bool().Draw(t, "isRetransmitted"), rapid.Uint64Max(round).Draw(t, "claimedRound")
				later.TrailerRound = rapid.Uint64Max(round-h.WindowRoundCount).Draw(t, "trailerRound")
			}
		}
		chain := h.resolveAs(self).Chain
		if len(chain) < len(settled) || !slices.Equal(listKeys(chain[:len(settled)]), listKeys(settled)) {
			t.Fatalf("changes after the window replace some of the %d settled versions", len(settled))
		}
		for _, version := range chain[1:] {
			if version.StoredRound > round-1 && version.EnforcedRound < version.StoredRound {
				t.Fatalf("a change of round %d is enforced from round %d", version.StoredRound, version.EnforcedRound)
			}
		}
	})
}

// Each lost copy is retransmitted after any delay. A witness has the lost copies too.
func TestWitnessAgreesWithAnAbsentMember(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		witness, _, round := drawHistory(t)
		absent := witness
		absent.Changes = nil
		for _, copied := range witness.Changes {
			if witness.Losses.ContainsRound(copied.StoredRound) {
				copied.StoredRound = round + rapid.Uint64Range(1, 2*witness.WindowRoundCount).Draw(t, "delay")
				copied.IsRetransmitted = true
				witness.Changes = append(witness.Changes, copied)
			}
			absent.Changes = append(absent.Changes, copied)
		}
		self := rapid.ByteMax(4).Draw(t, "self")
		if !slices.Equal(listKeys(witness.resolveAs(self).Chain), listKeys(absent.resolveAs(self).Chain)) {
			t.Fatalf("the chains of member %d differ", self)
		}
	})
}

func TestLostChangePrevailsAndIsEnforcedOnlyWithinTheWindow(t *testing.T) {
	for storedRound, isTimely := range map[uint64]bool{45: true, 46: false} {
		h := newTestHistory()
		h.Losses = Losses{{15, 25}}
		lost := h.addChange(h.Root, 0, 20, nil, 1)
		h.Changes[0].StoredRound, h.Changes[0].IsRetransmitted = storedRound, true
		if role := h.resolveAs(4).FindRoleInRound(newTestMember(1, true), 30); (role == RoleNone) != isTimely {
			t.Errorf("with storedRound %d, the removed member has role %d in round 30", storedRound, role)
		}
		h.addChange(h.Root, 1, 30, nil)
		resolution := h.resolveAs(4)
		if isTip := resolution.GetTip().Key == lost.Key; isTip != isTimely || len(resolution.FindReproposal().RemovedKeys) == 0 != isTimely {
			t.Errorf("with storedRound %d, isTip is %t, and the reproposal is %+v", storedRound, isTip, resolution.FindReproposal())
		}
	}
}

func TestSuccessionOnlyPromotesTheFirstRemainingMember(t *testing.T) {
	state, admins := newTestHistory().Root, [][32]byte{{0}, {1}, {2}}
	for name, test := range map[string]struct {
		author, promoted          byte
		departedKeys, removedKeys [][32]byte
		isRestricted, expected    bool
	}{
		"heir":             {3, 3, admins, admins, false, true},
		"next heir":        {4, 4, append(admins, [32]byte{3}), append(admins, [32]byte{3}), false, true},
		"later member":     {4, 4, admins, admins, false, false},
		"other promotion":  {3, 4, admins, admins, false, false},
		"remaining admin":  {3, 3, admins[:2], admins[:2], false, false},
		"unproven removal": {3, 3, admins, append(admins, [32]byte{4}), false, false},
		"restriction":      {3, 3, admins, admins, true, false},
	} {
		change := testutil.RequireValue(state.BuildChange([]Member{newTestMember(test.promoted, true)}, test.removedKeys, test.isRestricted))
		if actual := state.IsSuccession(newTestMember(test.author, false), change, test.departedKeys); actual != test.expected {
			t.Errorf("%s: IsSuccession is %t, expected %t", name, actual, test.expected)
		}
	}
}
