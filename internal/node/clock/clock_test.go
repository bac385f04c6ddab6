package clock

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Wrong clocks may agree with each other, and may report in any order.
func TestMinorityCannotMoveAgreedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		voters := make([]string, rapid.SampledFrom([]int{3, 5}).Draw(t, "voterCount"))
		for index := range voters {
			voters[index] = fmt.Sprint(index)
		}
		skews := rapid.SampledFrom([]time.Duration{-31 * 24 * time.Hour, -time.Hour, time.Minute, 31 * 24 * time.Hour})
		clock := New()
		clock.SetWallOffset(skews.Draw(t, "localSkew"))
		for _, voter := range rapid.Permutation(voters).Draw(t, "order") {
			var skew time.Duration
			if voter < voters[len(voters)/2] {
				skew = skews.Draw(t, "skew")
			}
			now := time.Now()
			clock.AddSample(voters, voter, now.Add(skew), now)
			if drift := time.Until(clock.Now()).Abs(); clock.IsAgreed() && drift > 10*time.Second {
				t.Fatalf("agreed time is off by %v", drift)
			}
		}
		if !clock.IsAgreed() {
			t.Fatal("a quorum of correct clocks did not agree")
		}
	})
}

func TestAgreedTimeFollowsQuorumStep(t *testing.T) {
	voters, clock := []string{"a", "b", "c"}, New()
	for _, step := range []time.Duration{0, 24 * time.Hour} {
		for _, voter := range voters {
			now := time.Now()
			clock.AddSample(voters, voter, now.Add(step), now)
		}
		if drift := (time.Until(clock.Now()) - step).Abs(); drift > 10*time.Second {
			t.Fatalf("after a step of %v, agreed time is off by %v", step, drift)
		}
	}
}
