package lane

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

func sumValues[T int | uint32](values []T) (sum T) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func TestCapFillsTheQuotaAndIsEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offered, quota := rapid.SliceOfN(rapid.IntRange(0, 40), 0, 30).Draw(t, "offered"), rapid.IntRange(0, 300).Draw(t, "quota")
		kept := slices.Clone(offered)
		if isCapped := capEqually(kept, quota); isCapped != (sumValues(offered) > quota) || sumValues(kept) != min(sumValues(offered), quota) {
			t.Fatalf("kept %v, and isCapped is %v", kept, isCapped)
		}
		for index, count := range kept {
			if count > offered[index] || count < offered[index] && count+1 < slices.Max(kept) {
				t.Fatalf("member %d keeps %d of %d slots, in %v", index, count, offered[index], kept)
			}
		}
	})
}

func TestQuotasFitTheCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.Uint32Max(directory.RoundSizeLimit).Draw(t, "capacity")
		counts := rapid.SliceOfN(rapid.Uint32(), 1, 50).Draw(t, "submissionCounts")
		quotas, laneCount := divideCapacity(capacity, counts), uint32(len(counts))
		if sum := sumValues(quotas); sum > capacity || sum+2*laneCount < capacity || slices.Min(quotas) < capacity/laneCount/2 {
			t.Fatalf("quotas are %v", quotas)
		}
	})
}

func TestBudgetRefillsAndIsForgotten(t *testing.T) {
	class, now := directory.Class{MaxRoundSlots: 6, BurstSlots: 10, SlotInterval: time.Second}, time.Unix(1000, 0)
	budgets, member := budgetTable{}, MemberKey{1}
	for _, step := range []struct {
		delay    time.Duration
		expected int
	}{{0, 6}, {0, 4}, {0, 0}, {2500 * time.Millisecond, 2}, {500 * time.Millisecond, 1}} {
		now = now.Add(step.delay)
		budgets.deleteFullBuckets(now)
		if actual := budgets.countSlots(member, class, now); actual != step.expected || budgets.countSlots(MemberKey{2}, class, now) != 6 {
			t.Fatalf("the member has %d slots, expected %d, and 6 for another member", actual, step.expected)
		}
		budgets.chargeSlots(member, class, now, step.expected)
	}
	if budgets.deleteFullBuckets(now.Add(10 * time.Second)); len(budgets) != 0 {
		t.Error("a full bucket is still in memory")
	}
}

const (
	modelInterval    = 500 * time.Millisecond
	modelMaxDuration = 4 * modelInterval
	// A stall of one machine delays the rounds that are in the chain.
	stallPeriod, stalledRoundCount = 20, 3
)

var idleSignal = LoadSignal{Headroom: maxGrowth}

// chainModel offers demand onions in each round, from half as many members, to a queue that serves throughput onions in each.
type chainModel struct {
	demand, throughput int
	// stragglerDelay lengthens the forward pass of every class, whatever its size.
	stragglerDelay time.Duration
	// overloadPeriod, if not 0, is the number of rounds from one throttled write round to the next.
	overloadPeriod int
	// skipPeriod, if not 0, is the number of rounds from one skipped write round of an unthrottled network to the next.
	skipPeriod int
	// stallDelay lengthens the passes of the first stalledRoundCount rounds in every stallPeriod.
	stallDelay time.Duration
}

func (m chainModel) buildSignal(index int, fixedDelay time.Duration) LoadSignal {
	if m.skipPeriod > 0 && index%m.skipPeriod == 0 {
		return LoadSignal{Headroom: 1, IsSkipping: true, PeakDelay: fixedDelay + modelInterval}
	}
	return LoadSignal{IsOverloaded: m.overloadPeriod > 0 && index%m.overloadPeriod == 0, Headroom: maxGrowth, PeakDelay: fixedDelay}
}

// simulateChain returns the sizes and durations of the rounds. The controller sees a round only once it has finished or is
// the oldest running one.
func simulateChain(roundCount int, model chainModel) (samples []*hushpb.LaneSample) {
	const firstRound = 100
	demand, throughput, fixedDelay := model.demand, model.throughput, 400*time.Millisecond+model.stragglerDelay
	controller, backlog := NewCapacityController(onion.ClassRead, modelMaxDuration), 0
	for index := range roundCount {
		var seen *hushpb.LaneSample
		runningCount := 0
		for earlier, sample := range samples {
			age := time.Duration(index-earlier) * modelInterval
			if sample.OnionCount == 0 {
				continue
			} else if int64(age) >= sample.DurationNs {
				seen = sample
			} else if runningCount++; int64(age) > seen.GetDurationNs() {
				seen = &hushpb.LaneSample{Round: sample.Round, OnionCount: sample.OnionCount, DurationNs: int64(age), Running: true}
			}
		}
		sample := &hushpb.LaneSample{Round: firstRound + uint64(index)}
		if runningCount >= maxRunningRounds {
			backlog, samples = max(backlog-throughput, 0), append(samples, sample)
			continue
		}
		capacity := controller.PlanCapacity(RoundLoad{
			Round: sample.Round, Samples: []*hushpb.LaneSample{seen}, SubmissionCount: uint64(demand / 2),
			Signal: model.buildSignal(index, fixedDelay),
		}, directory.RoundSizeLimit)
		if sample.OnionCount = min(uint32(demand), capacity); sample.OnionCount == capacity {
			sample.ReachedCapacity = capacity
		}
		backlog = max(backlog-throughput, 0) + int(sample.OnionCount)
		sample.DurationNs = int64(fixedDelay) + int64(modelInterval)*int64(backlog)/int64(throughput)
		if index%stallPeriod < stalledRoundCount {
			sample.DurationNs += int64(model.stallDelay)
		}
		samples = append(samples, sample)
	}
	return samples
}

func TestCapacityReachesADemandThatTheChainCanServe(t *testing.T) {
	if last := simulateChain(10, chainModel{demand: 48_000, throughput: 60_000})[9]; last.OnionCount != 48_000 {
		t.Errorf("the tenth round has %d onions, expected the demand of 48000", last.OnionCount)
	}
}

func TestCapacityFollowsTheThroughputUnderOverload(t *testing.T) {
	const throughput = 20_000
	samples, onionCount := simulateChain(400, chainModel{demand: 10 * throughput, throughput: throughput}), 0
	for _, sample := range samples {
		if onionCount += int(sample.OnionCount); time.Duration(sample.DurationNs) > 5*time.Second {
			t.Fatalf("round %d took %v, which exceeds the default timeout", sample.Round, time.Duration(sample.DurationNs))
		}
	}
	if mean := onionCount / len(samples); mean < throughput*8/10 {
		t.Errorf("the mean round has %d onions, expected at least 80%% of %d", mean, throughput)
	}
}

func TestSlowMachineLeavesEveryMemberItsPage(t *testing.T) {
	const demand = 48_000
	for overloadPeriod, expected := range map[int]uint32{0: demand, 1: demand / 2, 6: demand / 2} {
		model := chainModel{demand: demand, throughput: 100_000, stragglerDelay: 800 * time.Millisecond, overloadPeriod: overloadPeriod}
		for _, sample := range simulateChain(400, model)[200:] {
			if sample.OnionCount < expected {
				t.Fatalf("with overloadPeriod %d, round %d has %d onions, expected at least %d", overloadPeriod, sample.Round, sample.OnionCount, expected)
			}
		}
	}
}

func TestSkippedWriteRoundsCapNoRead(t *testing.T) {
	const demand = 48_000
	for _, skipPeriod := range []int{12, 6} {
		model := chainModel{demand: demand, throughput: 100_000, stragglerDelay: 800 * time.Millisecond, skipPeriod: skipPeriod}
		for _, sample := range simulateChain(400, model)[200:] {
			if sample.OnionCount != demand {
				t.Fatalf("with skipPeriod %d, round %d has %d onions, expected the demand of %d", skipPeriod, sample.Round, sample.OnionCount, demand)
			}
		}
	}
}

func TestStallCapsNoRead(t *testing.T) {
	const demand = 48_000
	model := chainModel{demand: demand, throughput: 100_000, stragglerDelay: 500 * time.Millisecond, stallDelay: 1500 * time.Millisecond}
	for _, sample := range simulateChain(400, model)[200:] {
		if sample.OnionCount != demand {
			t.Fatalf("round %d has %d onions, expected the demand of %d", sample.Round, sample.OnionCount, demand)
		}
	}
}

func TestDemandJustAboveTheThroughputStaysWithinTheTimeout(t *testing.T) {
	for _, demand := range []int{21_000, 25_000, 30_000, 40_000} {
		for _, sample := range simulateChain(400, chainModel{demand: demand, throughput: 20_000}) {
			if duration := time.Duration(sample.DurationNs); duration > 5*time.Second {
				t.Fatalf("with demand %d, round %d took %v, which exceeds the default timeout", demand, sample.Round, duration)
			}
		}
	}
}

// A lane with maxRunningRounds does not join, so the first plan of an overload may have only an almost empty lane's sample.
func TestCutStartsFromTheSizeOfAllLanes(t *testing.T) {
	controller, sample := NewCapacityController(onion.ClassRead, modelMaxDuration), &hushpb.LaneSample{Round: 8, OnionCount: 2000, DurationNs: int64(modelInterval)}
	controller.PlanCapacity(RoundLoad{Round: 8, Samples: []*hushpb.LaneSample{nil}, Signal: idleSignal}, 1<<20)
	controller.PlanCapacity(RoundLoad{Round: 10, Samples: slices.Repeat([]*hushpb.LaneSample{sample}, 12), Signal: idleSignal}, 1<<20)
	slow := &hushpb.LaneSample{Round: 9, OnionCount: 2000, DurationNs: int64(2 * modelMaxDuration)}
	if actual := controller.PlanCapacity(RoundLoad{Round: 11, Samples: []*hushpb.LaneSample{slow}, Signal: idleSignal}, 1<<20); actual != 18_000 {
		t.Errorf("capacity is %d, expected 18000: three quarters of 12 lanes of 2000 onions", actual)
	}
}

func TestPassIsComparedWithTheWriteRoundsOfItsTime(t *testing.T) {
	controller := NewCapacityController(onion.ClassRead, modelMaxDuration)
	controller.PlanCapacity(RoundLoad{Round: 10, Samples: []*hushpb.LaneSample{nil}, Signal: LoadSignal{Headroom: 1, PeakDelay: 3 * modelInterval}}, 1<<20)
	slow := &hushpb.LaneSample{Round: 10, OnionCount: initialCapacity, ReachedCapacity: initialCapacity, DurationNs: int64(5 * modelInterval)}
	if actual := controller.PlanCapacity(RoundLoad{Round: 15, Samples: []*hushpb.LaneSample{slow}, Signal: LoadSignal{Headroom: 1, PeakDelay: modelInterval}}, 1<<20); actual != initialCapacity {
		t.Errorf("capacity is %d, expected %d, because the write rounds were as slow as round 10", actual, initialCapacity)
	}
}

func TestOnlyALargeRoundCountsAsOverload(t *testing.T) {
	buildSample := func(onionCount uint32, duration time.Duration) *hushpb.LaneSample {
		return &hushpb.LaneSample{Round: 9, OnionCount: onionCount, DurationNs: int64(duration)}
	}
	fast, slow := buildSample(1000, modelInterval), buildSample(1000, 2*modelMaxDuration)
	allFast, allSlow := []*hushpb.LaneSample{fast, fast, fast}, []*hushpb.LaneSample{slow, slow, slow}
	for name, test := range map[string]struct {
		load     RoundLoad
		expected uint32
	}{
		"slow pass at low load": {RoundLoad{Samples: []*hushpb.LaneSample{slow}, Signal: idleSignal}, initialCapacity},
		"one slow lane":         {RoundLoad{Samples: []*hushpb.LaneSample{fast, fast, slow}, Signal: idleSignal}, initialCapacity},
		"slow lanes":            {RoundLoad{Samples: []*hushpb.LaneSample{fast, slow, slow}, SubmissionCount: 3000, Signal: idleSignal}, 2250},
		"outage":                {RoundLoad{Samples: allSlow, Signal: LoadSignal{Headroom: 1, PeakDelay: 3 * time.Second}}, initialCapacity},
		"overloaded writes":     {RoundLoad{Samples: allFast, Signal: LoadSignal{Headroom: 1, IsOverloaded: true}}, minCapacity},
		"congested writes":      {RoundLoad{Samples: allFast, SubmissionCount: 3000, Signal: LoadSignal{Headroom: 0.9}}, 4500},
		"a new leader":          {RoundLoad{Samples: slices.Repeat(allSlow, 10), Signal: idleSignal}, 45_000},
	} {
		controller := NewCapacityController(onion.ClassRead, modelMaxDuration)
		if test.load.Round = 10; name != "a new leader" {
			controller.PlanCapacity(RoundLoad{Round: 8, Samples: []*hushpb.LaneSample{nil}, Signal: idleSignal}, 1<<20)
		}
		if actual := controller.PlanCapacity(test.load, 1<<20); actual != test.expected {
			t.Errorf("%s: capacity is %d, expected %d", name, actual, test.expected)
		}
	}
}
