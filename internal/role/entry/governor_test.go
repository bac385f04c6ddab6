package entry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// listChains returns chains without load.
func listChains(stageCounts ...int) (chains []chainModel) {
	for _, stageCount := range stageCounts {
		chains = append(chains, chainModel{stageCount: stageCount}, chainModel{stageCount: stageCount, isBoosted: true})
	}
	return append(chains, chainModel{stageCount: 1, sharesCores: true}, chainModel{stageCount: 1, sharesCores: true, isBoosted: true})
}

func findLastThrottledRound(rounds []modelRound) int {
	for number, round := range slices.Backward(rounds) {
		if round.isThrottled {
			return number
		}
	}
	return 0
}

func requireNoThrottling(t *testing.T, model chainModel) {
	t.Helper()
	if number := findLastThrottledRound(model.simulateRounds()); number != 0 {
		t.Errorf("%+v: round %d is throttled", model, number)
	}
}

// Goodput counts from the first round of the overload.
func TestGovernorKeepsGoodputUnderOverload(t *testing.T) {
	for _, model := range listChains(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12) {
		t.Run(fmt.Sprintf("stages=%d,sharesCores=%v,isBoosted=%v", model.stageCount, model.sharesCores, model.isBoosted), func(t *testing.T) {
			t.Parallel()
			peak, losslessPeak := model.findPeakLoads()
			lowestShare, longestRecovery := 2.0, 0
			for _, utilization := range []float64{0.1, 0.2, 0.4, 0.5, 0.6} {
				for duration := 60; duration <= 120; duration += 2 {
					model.baseLoad, model.burstLoad, model.burstRoundCount = utilization*peak, 3*peak, duration
					rounds := model.simulateRounds()
					overloaded := rounds[disturbanceStart:][:duration]
					lowestShare = min(lowestShare, computeGoodput(overloaded)/peak)
					longestRecovery = max(longestRecovery, countRecoveryRounds(rounds, disturbanceStart+duration))
					if !overloaded[duration-1].isThrottled {
						t.Fatalf("%+v: the last round of the overload is not throttled", model)
					}
					if slices.ContainsFunc(rounds, func(round modelRound) bool { return round.delay >= modelTimeout }) {
						t.Fatalf("%+v: a round timed out, expected only refusals before the receipt", model)
					}
				}
			}
			t.Logf("goodput is at least %.0f%% of the peak and %.0f%% of the lossless peak, and recovery takes at most %d rounds",
				100*lowestShare, 100*lowestShare*peak/losslessPeak, longestRecovery)
			if lowestShare < 0.8 || lowestShare*peak < 0.8*losslessPeak || longestRecovery > 5 {
				t.Error("expected at least 80% and at most 5 rounds")
			}
		})
	}
}

// A member's slot count can rise eightfold at once.
func TestGovernorAdmitsASuddenBurst(t *testing.T) {
	for _, model := range listChains(1, 2, 6) {
		peak, _ := model.findPeakLoads()
		for _, load := range [][2]float64{{0.001, 0.8}, {0.03, 0.24}, {0.1, 0.8}, {0.5, 0.9}} {
			model.baseLoad, model.burstLoad, model.burstRoundCount = load[0]*peak, load[1]*peak, 60
			requireNoThrottling(t, model)
		}
	}
}

func TestGovernorEndsCongestionCollapse(t *testing.T) {
	for _, ignoresAllowance := range []bool{false, true} {
		model := chainModel{stageCount: 1, sharesCores: true, baseLoad: 0.01, burstLoad: 10, burstRoundCount: modelRoundCount, ignoresAllowance: ignoresAllowance}
		governed := computeGoodput(model.simulateRounds()[2*disturbanceStart:])
		model.hasFixedQuota = true
		fixed := computeGoodput(model.simulateRounds()[2*disturbanceStart:])
		t.Logf("ignoresAllowance=%v: goodput at 10x is %.2f, and %.2f with a fixed quota", ignoresAllowance, governed, fixed)
		if governed < 0.8 {
			t.Error("expected a goodput of at least 0.8")
		}
	}
}

func TestGovernorIgnoresFailover(t *testing.T) {
	for _, model := range listChains(1, 2, 6) {
		peak, _ := model.findPeakLoads()
		for _, utilization := range []float64{0.01, 0.3, 0.6} {
			for stall := 500 * time.Millisecond; stall <= 3*time.Second; stall += 250 * time.Millisecond {
				model.baseLoad, model.stallDuration = utilization*peak, stall
				requireNoThrottling(t, model)
			}
		}
	}
}

func TestGovernorIgnoresFixedDelay(t *testing.T) {
	for _, model := range listChains(1, 6) {
		for _, delayMs := range []time.Duration{300, 1000, 2000} {
			model.baseLoad, model.fixedDelay = 0.8/float64(model.stageCount), delayMs*time.Millisecond
			requireNoThrottling(t, model)
		}
	}
}

func TestGovernorAcceptsAnIncreasedFixedDelay(t *testing.T) {
	for _, delayMs := range []time.Duration{500, 1000, 1250, 1500, 2000, 3000} {
		rounds := chainModel{stageCount: 1, baseLoad: 0.5, addedDelay: delayMs * time.Millisecond}.simulateRounds()
		throttledCount := max(findLastThrottledRound(rounds)-disturbanceStart, 0)
		t.Logf("after %d ms are added, throttling ends within %d rounds", delayMs, throttledCount)
		if throttledCount > 120 {
			t.Error("expected at most 120 rounds")
		}
	}
}

func TestGovernorRecoversFromOutage(t *testing.T) {
	for _, model := range listChains(1, 6) {
		peak, _ := model.findPeakLoads()
		model.baseLoad = peak / 2
		for _, seconds := range []time.Duration{8, 15, 30, 90} {
			model.stallDuration = seconds * time.Second
			recovery := countRecoveryRounds(model.simulateRounds(), disturbanceStart+int(model.stallDuration/modelInterval))
			t.Logf("%d stages, outage of %v: recovery takes %d rounds", model.stageCount, model.stallDuration, recovery)
			if recovery > 10 {
				t.Error("expected at most 10 rounds")
			}
		}
	}
}

// Members who connect together all catch up together, on a network that has shown no throughput yet.
func TestGovernorReleasesAfterAConnectionStorm(t *testing.T) {
	for _, model := range listChains(1, 6) {
		model.fixedDelay = 300 * time.Millisecond
		peak, _ := model.findPeakLoads()
		model.baseLoad, model.burstLoad, model.burstRoundCount, model.isIdleBeforeBurst = peak/2, 20*peak, 44, true
		throttledCount := findLastThrottledRound(model.simulateRounds()) + 1 - disturbanceStart - model.burstRoundCount
		t.Logf("%d stages: throttling ends %d rounds after the storm", model.stageCount, throttledCount)
		if throttledCount > 10 {
			t.Error("expected at most 10 rounds")
		}
	}
}

func TestGovernorAppliesTheConfiguredCapacity(t *testing.T) {
	g := newGovernor(modelSchedule, modelInterval, modelTimeout)
	for _, step := range []struct {
		offered           demand
		expectedAllowance uint32
	}{
		{demand{400, 400}, directory.MaxSlotAllowance}, // One round is not a sustained demand.
		{demand{400, 400}, 16},
		{demand{400, 100}, 64},
		{demand{400, 50}, 128},
		{demand{140, 70}, 256}, // 10 members are at the slot limit, and 60 keep their slot.
		{demand{1e6, 1e6}, 256},
		{demand{1e6, 1e6}, 1},
		{demand{100, 100}, directory.MaxSlotAllowance},
	} {
		if quota, allowance := g.planRound(100, step.offered); quota != 100 || allowance != step.expectedAllowance {
			t.Errorf("demand %+v gives quota %d and allowance %d, expected 100 and %d", step.offered, quota, allowance, step.expectedAllowance)
		}
	}
}

func TestEstimateDemandBoundsAMembersStatements(t *testing.T) {
	for _, test := range []struct {
		statedAllowance, statedCount, publishedAllowance uint32
		expected                                         demand
	}{
		{0, 0, 4, demand{1, 1}},
		{80, 8, 80, demand{8, 1}},
		{16, 1, 20, demand{4, 4}},
		{16, 8, 16, demand{32, 4}},
		{1, 1000, directory.MaxSlotAllowance, demand{8, 1}},
	} {
		request := &hushpb.Submission{SlotAllowance: test.statedAllowance, ScheduledSlotCount: test.statedCount}
		if actual := estimateDemand(request, 1, modelSchedule.SlotLimit, test.publishedAllowance); actual != test.expected {
			t.Errorf("%+v: demand is %+v", test, actual)
		}
	}
}

func TestSampleRoundIgnoresOneSlowReplica(t *testing.T) {
	const round = 7
	reports, decided := shardReports{}, &hushpb.Decision{Round: round, Committed: true}
	for index := range uint32(6) {
		reports[index%2] = append(reports[index%2], &hushpb.ShardReport{SealedSizes: map[uint64]uint32{round: 100}})
	}
	for index, delay := range []time.Duration{time.Minute, time.Second, time.Second, time.Second} {
		if _, isFinished := reports.sampleRound(decided); isFinished {
			t.Fatalf("the round is finished after %d of 6 replicas", index)
		}
		reports[uint32(index%2)][index/2].DelaysNs = map[uint64]int64{round: int64(delay)}
	}
	if sample, _ := reports.sampleRound(decided); sample != (roundSample{200, time.Second, true}) {
		t.Fatalf("sample is %+v, expected 200 committed onions after 1 s", sample)
	}
}
