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

func TestTimeoutThrottlesAtOnceIfLoadIsItsCause(t *testing.T) {
	for name, samples := range map[string][]roundSample{
		"a larger round":      {{20_000, modelTimeout, false}},
		"after a slow commit": {{10_000, modelTimeout * 3 / 4, true}, {10_000, modelTimeout, false}},
		"after a probe":       {{10_000, modelTimeout, false}, {minCapacity, time.Second, true}, {10_000, modelTimeout, false}},
	} {
		g := newSteadyGovernor(100 * time.Millisecond)
		for _, sample := range samples {
			g.observeRound(sample)
		}
		size := samples[len(samples)-1].onionCount
		if quota, allowance := g.planRound(modelMaxCapacity, demand{size, size}); float64(quota) > size/5 || allowance == directory.MaxSlotAllowance {
			t.Errorf("%s: quota is %d and allowance %d, expected at most %v and a reduced one", name, quota, allowance, size/5)
		}
	}
}

func TestOutageLimitsOnlyItsProbes(t *testing.T) {
	for name, g := range map[string]*governor{
		"steady": newSteadyGovernor(100 * time.Millisecond), "restarted": newGovernor(modelSchedule, modelInterval, modelTimeout),
	} {
		var probeIndexes []int
		for index := range 10 {
			g.observeRound(roundSample{10_000, modelTimeout, false})
			quota, allowance := g.planRound(modelMaxCapacity, demand{10_000, 10_000})
			if allowance != directory.MaxSlotAllowance || g.getLoadSignal(0).IsOverloaded {
				t.Fatalf("%s: after %d timeouts, the allowance is %d, expected no limit", name, index+1, allowance)
			} else if quota < 10_000 {
				probeIndexes = append(probeIndexes, index)
			}
		}
		if expected := []int{3, 6, 9}; !slices.Equal(probeIndexes, expected) {
			t.Errorf("%s: the quota limits rounds %v, expected %v", name, probeIndexes, expected)
		}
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

// observeRounds repeats sample, and plans a round for slotDemand after each.
func observeRounds(g *governor, roundCount int, sample roundSample, slotDemand float64) {
	for range roundCount {
		g.observeRound(sample)
		g.planRound(modelMaxCapacity, demand{slotDemand, slotDemand})
	}
}

func TestRoundThatAbortedEarlyIsNoSample(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	before := *g
	if g.observeRound(roundSample{10, time.Millisecond, false}); *g != before {
		t.Errorf("the governor changed from %+v to %+v", before, *g)
	}
}

func TestWrongClockMakesNoNegativeBaseDelay(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	if observeRounds(g, 1, roundSample{10_000, -time.Minute, true}, 10_000); g.baseDelay != 0 {
		t.Errorf("baseDelay is %v, expected 0", g.baseDelay)
	}
}

func TestOnlyCongestedRoundsShowADeficit(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{100 * time.Millisecond: false, time.Second: true} {
		g := newSteadyGovernor(100 * time.Millisecond)
		observeRounds(g, 2*failoverRoundCount, roundSample{10_000, delay, true}, 100_000)
		if observeRounds(g, 1, roundSample{10_000, time.Second, true}, 100_000); g.isThrottling != expected {
			t.Errorf("after rounds of %v, isThrottling is %t, expected %t", delay, g.isThrottling, expected)
		}
	}
}

func TestSitesRotateForThrottlingAndNotForSmallRounds(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	if observeRounds(g, 10, roundSample{minCapacity - 1, 1500 * time.Millisecond, true}, 1); g.needsAllSites() {
		t.Error("slow rounds below minCapacity made the sites rotate")
	}
	if observeRounds(g, 1, roundSample{20_000, modelTimeout, false}, 20_000); !g.needsAllSites() {
		t.Error("a throttled network keeps its rounds in one site")
	}
}

func TestBurstLimitKeepsTheCapacity(t *testing.T) {
	g := newSteadyGovernor(100 * time.Millisecond)
	g.planRound(modelMaxCapacity, demand{})
	g.observeSkippedRounds(1)
	if quota, _ := g.planRound(modelMaxCapacity, demand{}); float64(quota) > 1.3*g.capacity.Value {
		t.Errorf("after an empty and a skipped round, the quota is %d, expected about the capacity of %.0f", quota, g.capacity.Value)
	}
	g.burstLimit.Value = 1
	if quota, _ := g.planRound(modelMaxCapacity, demand{}); float64(quota) < g.capacity.Value {
		t.Errorf("the quota is %d, expected at least the capacity of %.0f", quota, g.capacity.Value)
	}
}

func TestQuotaIsAtLeastMinCapacity(t *testing.T) {
	for _, isThrottling := range []bool{false, true} {
		g := newSteadyGovernor(100 * time.Millisecond)
		g.capacity.Value, g.burstLimit.Value, g.isThrottling = 1, 1, isThrottling
		if quota, _ := g.planRound(modelMaxCapacity, demand{10_000, 10_000}); quota < minCapacity {
			t.Errorf("with isThrottling = %t, the quota is %d, expected at least %d", isThrottling, quota, minCapacity)
		}
	}
}

func TestThrottlingEndsOnceTheCapacityCoversDemandOrConfiguration(t *testing.T) {
	for _, test := range []struct{ maxCapacity, slotDemand uint32 }{{modelMaxCapacity, 100}, {100, 10_000}} {
		g := newSteadyGovernor(2 * time.Second)
		for range 2 {
			g.planRound(test.maxCapacity, demand{float64(test.slotDemand), float64(test.slotDemand)})
		}
		if g.isThrottling {
			t.Errorf("%+v: a capacity of %.0f still throttles", test, g.capacity.Value)
		}
	}
}

func TestLongBaseDelayLeavesTheWholeDelayBudget(t *testing.T) {
	g := newSteadyGovernor(2 * time.Second)
	if g.baseDelay = 2 * time.Second; g.computeDelayBudget() != g.delayBudget {
		t.Errorf("the budget is %v, expected %v", g.computeDelayBudget(), g.delayBudget)
	}
}

func TestBaseDelayRisesOnlyAfterSmallSlowCommittedRounds(t *testing.T) {
	const baseDelay = 100 * time.Millisecond
	for _, test := range []struct {
		provenSize float64
		sample     roundSample
		expected   time.Duration
	}{
		{10_000, roundSample{1000, 2 * time.Second, true}, 2 * time.Second},
		{0, roundSample{minCapacity, 2 * time.Second, true}, 2 * time.Second},
		{10_000, roundSample{1000, modelTimeout * 9 / 10, true}, modelTimeout / 3},
		{10_000, roundSample{1000, modelTimeout, false}, baseDelay},
		{10_000, roundSample{1000, 400 * time.Millisecond, true}, baseDelay},
	} {
		g := newSteadyGovernor(baseDelay)
		g.provenSize.Value = test.provenSize
		if observeRounds(g, maxFutileRoundCount, test.sample, 10_000); g.baseDelay != test.expected {
			t.Errorf("%+v: baseDelay is %v", test, g.baseDelay)
		}
	}
}

func TestAllowanceChangesInSteps(t *testing.T) {
	allowances := map[uint32]bool{}
	for capacity := 40_000.0; capacity < 80_000; capacity += 100 {
		allowances[computeAllowance(modelSchedule, demand{80_000, 10_000}, capacity)] = true
	}
	if len(allowances) > allowanceStepCount+1 {
		t.Errorf("a doubling has %d allowances, expected at most %d", len(allowances), allowanceStepCount+1)
	}
}

func TestShortRoundsCountAsMinCongestionInterval(t *testing.T) {
	short, least := newGovernor(modelSchedule, minCongestionInterval/2, modelTimeout), newGovernor(modelSchedule, minCongestionInterval, modelTimeout)
	if *short != *least {
		t.Errorf("the governor is %+v, expected %+v", *short, *least)
	}
}
