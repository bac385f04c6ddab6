package entry

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestDistanceSkipsNoRound(t *testing.T) {
	for _, delayMs := range []time.Duration{400, 800, 1200} {
		model := chainModel{stageCount: 3, baseLoad: 0.6, fixedDelay: delayMs * time.Millisecond, hasSites: true}
		requireNoThrottling(t, model)
		if number := slices.IndexFunc(model.simulateRounds()[:2*disturbanceStart], func(round modelRound) bool { return !round.isCommitted }); number >= 0 {
			t.Errorf("with a fixed delay of %d ms, round %d is skipped", delayMs, number)
		}
	}
}

func TestGovernorKeepsGoodputAcrossSites(t *testing.T) {
	for _, model := range listChains(1, 6) {
		model.fixedDelay = 500 * time.Millisecond
		peak, _ := model.findPeakLoads()
		model.hasSites, model.baseLoad, model.burstLoad, model.burstRoundCount = true, peak/2, 3*peak, 100
		rounds := model.simulateRounds()
		goodput, recovery := computeGoodput(rounds[disturbanceStart:][:100])/peak, countRecoveryRounds(rounds, disturbanceStart+100)
		if goodput < 0.8 || recovery > 10 {
			t.Errorf("%+v: goodput is %.2f of the peak and recovery takes %d rounds, expected at least 0.8 and at most 10", model, goodput, recovery)
		}
	}
}

// newSteadyGovernor returns a governor that has observed rounds of 10,000 onions with a base delay of 100 ms, and then with delay.
func newSteadyGovernor(delay time.Duration) *governor {
	g := newGovernor(modelSchedule, modelInterval, modelTimeout)
	for _, sampled := range append([]time.Duration{100 * time.Millisecond}, slices.Repeat([]time.Duration{delay}, 30)...) {
		g.observeRound(roundSample{10_000, sampled, true})
		g.planRound(modelMaxCapacity, demand{10_000, 10_000})
	}
	return g
}

func TestOnlyLoadNeedsAllSites(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{100 * time.Millisecond: false, 500 * time.Millisecond: false, 900 * time.Millisecond: true} {
		if actual := newSteadyGovernor(delay).needsAllSites(); actual != expected {
			t.Errorf("at a delay of %v, needsAllSites is %t", delay, actual)
		}
	}
}

func TestFailoverNeedsNoOtherSite(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	for range g.countPipelineRounds() + 1 {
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
