package projection_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
)

func TestTimerEffectsAlternateInAnyOrderOfArrival(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var changes [2][]update.Update
		var seconds [2]uint32
		for sequence := range uint64(12) {
			side := random.IntN(2)
			seconds[side] = random.Uint32N(3)
			change := update.Update{Sequence: sequence, OriginalRound: sequence + random.Uint64N(4), TimerSeconds: seconds[side]}
			changes[side] = append(changes[side], change)
		}
		expected, isAgreed := projection.ListTimerEffects(changes[0], changes[1]), false
		for _, effect := range expected {
			if effect.BeginsAgreement && isAgreed || effect.EndsAgreement && !isAgreed {
				t.Fatalf("seed %d: %+v follows isAgreed=%v", seed, effect, isAgreed)
			}
			isAgreed = effect.BeginsAgreement || isAgreed && !effect.EndsAgreement
		}
		if isAgreed != (seconds[0] != 0 && seconds[0] == seconds[1]) {
			t.Fatalf("seed %d: isAgreed=%v with the final timers %v", seed, isAgreed, seconds)
		}
		for _, list := range changes {
			random.Shuffle(len(list), reflect.Swapper(list))
		}
		actual := projection.ListTimerEffects(changes[0], changes[1])
		if !slices.EqualFunc(actual, expected, func(a, b projection.TimerEffect) bool { return reflect.DeepEqual(a, b) }) {
			t.Fatalf("seed %d: a permutation gives %+v, expected %+v", seed, actual, expected)
		}
	}
}
