package entry

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// newSteadyGovernor returns a governor that has observed rounds of 10,000 onions with a base delay of 100 ms, and then with delay.
func newSteadyGovernor(delay time.Duration) *governor {
	g := newGovernor(modelSchedule, modelInterval, modelTimeout)
	for _, sampled := range append([]time.Duration{100 * time.Millisecond}, slices.Repeat([]time.Duration{delay}, 30)...) {
		g.observeRound(roundSample{10_000, sampled, true})
		g.planRound(modelMaxCapacity, demand{10_000, 10_000})
	}
	return g
}

func TestSitesRotateFromSkippedRoundsUntilTheLoadIsLight(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	for _, step := range []struct {
		milliseconds time.Duration
		expected     bool
	}{{1300, false}, {1400, true}, {800, true}, {600, false}, {800, false}} {
		for range 20 {
			g.observeRound(roundSample{10_000, step.milliseconds * time.Millisecond, true})
			g.planRound(modelMaxCapacity, demand{5000, 5000})
		}
		if g.needsAllSites() != step.expected {
			t.Errorf("after rounds of %d ms, expected needsAllSites to be %t", step.milliseconds, step.expected)
		}
	}
}

func TestFailoverNeedsNoOtherSite(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	for range failoverRoundCount {
		if g.observeRound(roundSample{10_000, 2 * time.Second, true}); g.needsAllSites() {
			t.Fatal("the rounds that a failover delays made the sites rotate")
		}
	}
}

func TestTimeoutThrottlesAtOnce(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	g.observeRound(roundSample{10_000, modelTimeout, false})
	if quota, allowance := g.planRound(modelMaxCapacity, demand{10_000, 10_000}); quota > 2000 || allowance == directory.MaxSlotAllowance {
		t.Errorf("quota is %d and allowance %d, expected at most 2000 and a reduced one", quota, allowance)
	}
}

func TestRoundThatOpenedLateBarelyLowersTheCapacity(t *testing.T) {
	g := newSteadyGovernor(2 * time.Second)
	before := g.capacity.Value
	if g.observeRound(roundSample{1, time.Second, true}); !g.isThrottling || g.capacity.Value < 0.87*before {
		t.Errorf("the capacity fell from %.0f to %.0f with isThrottling = %t, expected a fall of an eighth", before, g.capacity.Value, g.isThrottling)
	}
}

func TestCongestedRoundsLeaveNoRoomForABurst(t *testing.T) {
	if g := newSteadyGovernor(2 * time.Second); g.burstLimit.Value > 1.01*quotaMargin*g.capacity.Value {
		t.Errorf("burstLimit is %.0f, expected about %v times the capacity of %.0f", g.burstLimit.Value, quotaMargin, g.capacity.Value)
	}
}
