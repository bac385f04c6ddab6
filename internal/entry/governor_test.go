package entry

import (
	"slices"
	"testing"
	"time"
)

const (
	modelThroughput  = 40_000 // onions per second, at each stage
	modelMaxCapacity = 400_000
	modelRoundCount  = 200
	modelTimeout     = 10.0
	// A disturbance lasts from disturbanceStart, in seconds.
	disturbanceStart = 50
)

// chainModel is a pipeline of equal first-in-first-out stages, with 1 s rounds. Times are in seconds.
type chainModel struct {
	stageCount int
	// baseLoad and peakLoad are the demand as a multiple of modelThroughput. The peak lasts peakRounds.
	baseLoad, peakLoad float64
	peakRounds         int
	// stallDuration is how long nothing is decided.
	stallDuration  float64
	ignoresDivisor bool
	hasFixedQuota  bool
}

// modelRound is the zero value if the round was skipped.
type modelRound struct {
	sample       roundSample
	latency      float64
	refusedCount float64
	slotDivisor  uint32
}

func (m chainModel) simulateRounds() []modelRound {
	toTime := func(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }
	g, rounds := newGovernor(time.Second, modelTimeout*time.Second, modelMaxCapacity), make([]modelRound, modelRoundCount)
	busyUntil := make([]float64, m.stageCount)
	var undecided []roundSample
	var demands [modelRoundCount + 2]float64 // A round's demand is reported two rounds later.
	slotDivisor := uint32(1)
	for number := range rounds {
		// Members submit late in a round, so it is useful if it opens by then.
		opened, closed := float64(number)+0.9, float64(number+1)
		for ; len(undecided) > 0 && undecided[0].decided.Before(toTime(opened)); undecided = undecided[1:] {
			if !m.hasFixedQuota {
				g.observeRound(undecided[0])
			}
		}
		isOpen, capacity := len(undecided) < 3, uint32(0)
		if isOpen {
			capacity, slotDivisor = g.planRound(modelMaxCapacity, demands[number])
		}
		offered := m.baseLoad * modelThroughput
		if number >= disturbanceStart && number < disturbanceStart+m.peakRounds {
			offered = m.peakLoad * modelThroughput
		}
		if !m.ignoresDivisor {
			offered /= float64(slotDivisor)
		}
		demands[number+2] = offered * float64(slotDivisor)
		if !isOpen {
			continue
		}
		size, done := min(offered, float64(capacity)), closed
		if closed >= disturbanceStart {
			done = max(done, disturbanceStart+m.stallDuration)
		}
		for stage := range busyUntil {
			done = min(max(done, busyUntil[stage])+size/modelThroughput, closed+modelTimeout)
			busyUntil[stage] = done
		}
		latency := min(done+0.1-closed, modelTimeout)
		sample := roundSample{toTime(opened), toTime(closed), toTime(closed + latency), size, latency < modelTimeout}
		undecided, rounds[number] = append(undecided, sample), modelRound{sample, latency, offered - size, slotDivisor}
	}
	return rounds
}

func computeGoodput(rounds []modelRound) (goodput float64) {
	for _, round := range rounds {
		if round.sample.committed {
			goodput += round.sample.onionCount / float64(len(rounds))
		}
	}
	return goodput
}

// findPeakLoad returns the highest goodput at any constant load, as a multiple of modelThroughput.
func findPeakLoad(stageCount int) (peak float64) {
	for load := 0.1; load < 2; load += 0.01 {
		rounds := chainModel{stageCount: stageCount, baseLoad: load, hasFixedQuota: true}.simulateRounds()
		peak = max(peak, computeGoodput(rounds[disturbanceStart:])/modelThroughput)
	}
	return peak
}

// countRecoveryRounds returns how many rounds from start pass before all are like those before the disturbance.
func countRecoveryRounds(rounds []modelRound, start int) int {
	for index, round := range slices.Backward(rounds[start:]) {
		if round.slotDivisor != 1 || round.refusedCount > 0 || round.latency > 1.1*rounds[disturbanceStart-10].latency {
			return index + 1
		}
	}
	return 0
}

// Goodput counts from the first round of the overload.
func TestGovernorKeepsGoodputUnderOverload(t *testing.T) {
	for stageCount := 1; stageCount <= 12; stageCount++ {
		peak := findPeakLoad(stageCount)
		lowestShare, longestRecovery := 2.0, 0
		for _, utilization := range []float64{0.1, 0.2, 0.4, 0.5, 0.6} {
			for duration := 30; duration <= 60; duration++ {
				model := chainModel{stageCount: stageCount, baseLoad: utilization * peak, peakLoad: 3 * peak, peakRounds: duration}
				rounds := model.simulateRounds()
				overloaded := rounds[disturbanceStart:][:duration]
				lowestShare = min(lowestShare, computeGoodput(overloaded)/modelThroughput/peak)
				longestRecovery = max(longestRecovery, countRecoveryRounds(rounds, disturbanceStart+duration))
				if !slices.ContainsFunc(overloaded, func(round modelRound) bool { return round.slotDivisor > 1 }) {
					t.Fatalf("%+v: the slot divisor did not rise", model)
				}
				if slices.ContainsFunc(rounds, func(round modelRound) bool { return round.latency >= modelTimeout }) {
					t.Fatalf("%+v: a round timed out, expected only refusals before the receipt", model)
				}
			}
		}
		t.Logf("%d stages: goodput is at least %.0f%% of the peak, and recovery takes at most %d rounds", stageCount, 100*lowestShare, longestRecovery)
		if lowestShare < 0.8 || longestRecovery > 5 {
			t.Error("expected at least 80% and at most 5 rounds")
		}
	}
}

// A member's slot count can rise eightfold at once.
func TestGovernorAdmitsASuddenBurst(t *testing.T) {
	for _, stageCount := range []int{1, 2, 6} {
		peak := findPeakLoad(stageCount)
		for _, load := range [][2]float64{{0.001, 0.8}, {0.03, 0.24}, {0.1, 0.8}, {0.5, 0.9}} {
			for number, round := range (chainModel{stageCount: stageCount, baseLoad: load[0] * peak, peakLoad: load[1] * peak, peakRounds: 30}).simulateRounds() {
				if round.slotDivisor > 1 || round.refusedCount > 0 {
					t.Fatalf("%d stages, utilization from %v to %v: round %d is throttled: %+v", stageCount, load[0], load[1], number, round)
				}
			}
		}
	}
}

func TestGovernorEndsCongestionCollapse(t *testing.T) {
	for _, ignoresDivisor := range []bool{false, true} {
		model := chainModel{stageCount: 1, baseLoad: 0.5, peakLoad: 10, peakRounds: modelRoundCount, ignoresDivisor: ignoresDivisor}
		governed := computeGoodput(model.simulateRounds()[2*disturbanceStart:]) / modelThroughput
		model.hasFixedQuota = true
		fixed := computeGoodput(model.simulateRounds()[2*disturbanceStart:]) / modelThroughput
		t.Logf("ignoresDivisor=%v: goodput at 10x is %.2f, and %.2f with a fixed quota", ignoresDivisor, governed, fixed)
		if governed < 0.8 {
			t.Error("expected a goodput of at least 0.8")
		}
	}
}

func TestGovernorIgnoresFailover(t *testing.T) {
	for _, stageCount := range []int{1, 2, 6} {
		peak := findPeakLoad(stageCount)
		for _, utilization := range []float64{0.01, 0.3, 0.6} {
			for stall := 0.5; stall <= 3; stall += 0.25 {
				for number, round := range (chainModel{stageCount: stageCount, baseLoad: utilization * peak, stallDuration: stall}).simulateRounds() {
					if round.slotDivisor > 1 || round.refusedCount > 0 {
						t.Fatalf("%d stages at utilization %v, stall of %v s: round %d is throttled: %+v", stageCount, utilization, stall, number, round)
					}
				}
			}
		}
	}
}

func TestGovernorRecoversFromOutage(t *testing.T) {
	for _, stageCount := range []int{1, 6} {
		for _, outage := range []int{8, 15, 30, 90} {
			rounds := chainModel{stageCount: stageCount, baseLoad: findPeakLoad(stageCount) / 2, stallDuration: float64(outage)}.simulateRounds()
			recovery := countRecoveryRounds(rounds, disturbanceStart+outage)
			t.Logf("%d stages, outage of %d s: recovery takes %d rounds", stageCount, outage, recovery)
			if recovery > 10 {
				t.Error("expected at most 10 rounds")
			}
		}
	}
}

// Rounds that share cores are decided almost together, and a fast round omits the work of its reply
// pass. Both overstate the throughput.
func TestGovernorDoesNotRenewAnOverload(t *testing.T) {
	const demand = 30_000
	g := newGovernor(time.Second, modelTimeout*time.Second, 10_000)
	g.planRound(modelMaxCapacity, demand)
	for _, round := range []struct{ closedMs, decidedMs int64 }{{1000, 6000}, {2000, 6100}, {3000, 6200}, {7000, 9900}, {12_000, 12_500}} {
		before, _ := g.planRound(modelMaxCapacity, demand)
		g.observeRound(roundSample{time.UnixMilli(round.closedMs - 1000), time.UnixMilli(round.closedMs), time.UnixMilli(round.decidedMs), 20_000, true})
		if after, _ := g.planRound(modelMaxCapacity, demand); float64(after) > (1+growthStep)*float64(before) {
			t.Fatalf("round %+v raised the capacity from %d to %d, expected at most one growth step", round, before, after)
		}
	}
}
