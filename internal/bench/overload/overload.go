// Package overload measures a cluster's peak goodput, and then its goodput under three times that load and its recovery.
//
// It ramps the load to find the peak, and repeats that with another member count until the members' own slots are 38% to
// 60% of the peak. Then enough members boost to offer 3 times the peak for 30 s, and all send 0.3 messages/s instead of
// 0.1.
//
//   - The peak is the highest rate of onions with replies over any 6 s of the ramp. It varies by about 10% between runs.
//   - The goodput is the rate of onions whose replies arrived within the 30 s, onset included.
//   - The bottleneck's speed is in X25519 operations per second. The goodput at equal CPU speed is the goodput times the
//     speed at the peak over that in the overload. The target applies to the uncorrected figure.
//   - The recovery is the number of rounds until the messages of each of 10 consecutive rounds are within 1.25 times the
//     earlier send-to-read percentile.
//   - The count of onions with a receipt and no reply is exact for aborted rounds, and otherwise extrapolated from the
//     submissions with real slots.
//
// On a shared host, a MaxSpeed limits each of the bottleneck's CPUs with a thread that consumes the excess. That needs
// real-time priority (ulimit -r 1).
package overload

import (
	"fmt"
	"time"

	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/directory"
)

// ActiveMemberFactor is the number of active members for which the cluster has buckets, for each of the benchmark's. Those
// send five times as much as in a burst, and the bucket count is rounded down by up to half. With fewer buckets, the overload
// raises the padding level above a segment's limit, and the mix reads most records for minutes. See journal/overload-signal.md.
const ActiveMemberFactor = 10

const (
	overloadFactor = 3
	// messageRate is per member and second. The overload multiplies it by overloadFactor.
	messageRate = 0.1
	// maxUtilization bounds the load before and after the overload, as a share of the peak.
	maxUtilization = 0.6
	maxRampCount   = 6

	// A ramp ends at maxRampFactor times the load of members who are not boosted.
	maxRampFactor    = 3.5
	rampStepCount    = 12
	rampStepDuration = 3 * time.Second

	baselineDuration = 8 * time.Second
	overloadDuration = 30 * time.Second
	recoveryDuration = 12 * time.Second
)

// Runner runs a workload on the cluster under test, and returns the path of its history.
type Runner func(*workload.Workload) (historyPath string, err error)

// memberSearch bisects the member counts. A member costs several times as much as a boost's two slots, so the peak falls
// steeply with the count, and the count that one ramp's peak suggests is too far on the other side.
type memberSearch struct {
	// These are 0 until a ramp has had too few or too many members.
	tooFewCount, tooManyCount int
}

// selectNextCount follows a ramp with triedCount members, whose peak was twice the load of suggestedCount.
func (s *memberSearch) selectNextCount(triedCount, suggestedCount int, isTooFew bool) int {
	if isTooFew {
		s.tooFewCount = triedCount
	} else {
		s.tooManyCount = triedCount
	}
	if s.tooFewCount == 0 || s.tooManyCount == 0 {
		return suggestedCount
	}
	return (s.tooFewCount + s.tooManyCount) / 2
}

// Measure starts with memberCount members. It repeats the ramp with another count until their
// unboosted load is about half of the peak, so that the peak and the overload have the same members.
func Measure(network *directory.Network, memberCount int, bottleneck *Bottleneck, run Runner) (*Result, error) {
	slots := network.Schedule
	maxFactor := float64(slots.SlotLimit) / float64(slots.ForegroundSlots)
	memberRate := float64(slots.ForegroundSlots) / network.RoundInterval.Seconds()
	result := new(Result)
	buildPhase := func(duration time.Duration, slotFactor, messageFactor float64) workload.Phase {
		return workload.Phase{Duration: workload.Duration(duration), Rate: messageFactor * messageRate * float64(memberCount), BoostedShare: (slotFactor - 1) / (maxFactor - 1)}
	}
	runPhases := func(phases ...workload.Phase) (*recording, error) {
		load, err := workload.Parse(fmt.Sprintf("version = %d\nmembers.count = %d\nphase = [{duration = '1s'}]", workload.Version, memberCount))
		if err != nil {
			return nil, err
		}
		load.Phases = phases
		historyPath, err := run(load)
		if err != nil {
			return nil, err
		}
		recorded, checked, err := readRecording(network, bottleneck, historyPath)
		if err != nil {
			return nil, err
		}
		result.ViolationCount += checked.ViolationCount
		for kind, violation := range checked.Violations {
			result.Violations = append(result.Violations, fmt.Sprintf("%s: %d, for example: %s", kind, violation.Count, violation.Example))
		}
		return recorded, nil
	}

	var search memberSearch
	for range maxRampCount {
		var steps []workload.Phase
		for step := 1.0; step <= rampStepCount; step++ {
			steps = append(steps, buildPhase(rampStepDuration, 1+(maxRampFactor-1)*step/rampStepCount, 1))
		}
		ramp, err := runPhases(steps...)
		if err != nil {
			return nil, err
		}
		result.MemberCount, result.BaseRate, result.RampRounds = memberCount, float64(memberCount)*memberRate, ramp.describeRounds(0)
		result.PeakRate, result.PeakCPU = ramp.findPeak()
		slotFactor := overloadFactor * result.PeakRate / result.BaseRate
		if isTooFew := slotFactor > maxFactor; isTooFew || result.BaseRate > maxUtilization*result.PeakRate {
			memberCount = search.selectNextCount(memberCount, int(result.PeakRate/2/memberRate), isTooFew)
			continue
		}
		recorded, err := runPhases(buildPhase(baselineDuration, 1, 1), buildPhase(overloadDuration, slotFactor, overloadFactor), buildPhase(recoveryDuration, 1, 1))
		if err != nil {
			return nil, err
		}
		result.describeOverload(recorded, baselineDuration, baselineDuration+overloadDuration)
		return result, nil
	}
	return nil, fmt.Errorf("after %d ramps, %d members offer %.0f onions/s, expected about half of the peak of %.0f",
		maxRampCount, result.MemberCount, result.BaseRate, result.PeakRate)
}
