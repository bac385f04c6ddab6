package entry

import (
	"testing"
	"time"

	"hushmarket.example/hush/onion"
)

// loopResult summarizes a run of networkModel.
type loopResult struct {
	// These are of the disturbance's rounds. goodput and laneRates are multiples of the alert.
	refusedShare, goodput float64
	laneRates             [onion.ClassCount]float64
	// throttledCount and timeoutCount are of all rounds from the disturbance's start.
	throttledCount, timeoutCount int
	// From the disturbance's end, writes are limited for recoveryRoundCount rounds, and chunks wait for drainTime.
	recoveryRoundCount int
	drainTime          time.Duration
}

func summarizeRecords(records []roundRecord, duration time.Duration) (result loopResult) {
	start, end := int(disturbanceTime/modelInterval), int((disturbanceTime+duration)/modelInterval)
	var offeredCount, admittedCount float64
	for _, record := range records[start:end] {
		offeredCount, admittedCount = offeredCount+record.offeredCount, admittedCount+record.admittedCount
		result.goodput += record.storedCount / alertWriteCount / float64(end-start)
		result.laneRates[onion.ClassRead] += record.laneCounts[onion.ClassRead] / (alertReadCount + alertCatchUpCount) / float64(end-start)
		result.laneRates[onion.ClassUpload] += record.laneCounts[onion.ClassUpload] / alertChunkCount / float64(end-start)
	}
	result.refusedShare = 1 - admittedCount/offeredCount
	for number, record := range records[start:] {
		if record.isThrottled {
			result.throttledCount++
		}
		if record.isTimeout {
			result.timeoutCount++
		}
		sinceEnd := max(start+number+1-end, 0)
		if record.isThrottled || record.isCapped {
			result.recoveryRoundCount = sinceEnd
		}
		if record.chunkBacklog > 2*alertChunkCount {
			result.drainTime = time.Duration(sinceEnd) * modelInterval
		}
	}
	return result
}

// checkScenarios requires isExpected of several seeds of each scenario.
func checkScenarios(t *testing.T, expectation string, isExpected func(loopResult) bool, scenarios ...disturbance) {
	t.Helper()
	for _, scenario := range scenarios {
		for seed := range uint64(3) {
			result := summarizeRecords(simulateNetwork(scenario, seed, disturbanceTime+scenario.duration+90*time.Second), scenario.duration)
			if !isExpected(result) {
				t.Errorf("%+v with seed %d: %+v, expected %s", scenario, seed, result, expectation)
			}
		}
	}
}

func TestFailoverRefusesNoWriteAndDelaysNoUpload(t *testing.T) {
	checkScenarios(t, "no refusal, no throttling, and no backlog of chunks after 5s",
		func(r loopResult) bool {
			return r.refusedShare == 0 && r.throttledCount == 0 && r.drainTime <= 5*time.Second
		},
		disturbance{duration: time.Second, isOutage: true},
		disturbance{duration: 2500 * time.Millisecond, isOutage: true},
		disturbance{duration: 2500 * time.Millisecond, isOutage: true, changesLeader: true})
}

func TestOutageThrottlesNobody(t *testing.T) {
	checkScenarios(t, "no throttling, and no backlog of chunks after 30s",
		func(r loopResult) bool { return r.throttledCount == 0 && r.drainTime <= 30*time.Second },
		disturbance{duration: 8 * time.Second, isOutage: true},
		disturbance{duration: 15 * time.Second, isOutage: true},
		disturbance{duration: 70 * time.Second, isOutage: true})
}

func TestWorkerThatIsStarvedForSecondsThrottlesNobody(t *testing.T) {
	checkScenarios(t, "no throttling, and no backlog of chunks after 15s",
		func(r loopResult) bool { return r.throttledCount == 0 && r.drainTime <= 15*time.Second },
		disturbance{duration: 6 * time.Second, addedWork: 9, slowsOneHop: true},
		disturbance{duration: 8 * time.Second, addedWork: 15, slowsOneHop: true},
		disturbance{duration: 10 * time.Second, addedWork: 4, slowsOneHop: true})
}

func TestUploadsDrainAfterARestartOfEveryServer(t *testing.T) {
	checkScenarios(t, "no limit on writes after 5 rounds, and no backlog of chunks after 45s",
		func(r loopResult) bool { return r.recoveryRoundCount <= 5 && r.drainTime <= 45*time.Second },
		disturbance{duration: 15 * time.Second, isOutage: true, losesState: true},
		disturbance{duration: time.Minute, isOutage: true, losesState: true})
}

func TestStallsBelowThreeIntervalsOnAverageRefuseFewWrites(t *testing.T) {
	checkScenarios(t, "at most 2.5% refused, no throttling, and all chunks",
		func(r loopResult) bool {
			return r.refusedShare < 0.025 && r.throttledCount == 0 && r.laneRates[onion.ClassUpload] > 0.98
		},
		disturbance{duration: 2 * time.Minute, addedWork: 0.11, sealJitter: 150 * time.Millisecond},
		disturbance{duration: 2 * time.Minute, addedDelay: 600 * time.Millisecond})
}

func TestSlowMachinesStopNoUploadAndCapNoRead(t *testing.T) {
	checkScenarios(t, "no throttling, 95% of the reads, and all chunks",
		func(r loopResult) bool {
			return r.throttledCount == 0 && r.laneRates[onion.ClassRead] > 0.95 && r.laneRates[onion.ClassUpload] > 0.98
		},
		disturbance{duration: 2 * time.Minute, addedWork: 0.11, sealJitter: 350 * time.Millisecond},
		disturbance{duration: 2 * time.Minute, addedDelay: 900 * time.Millisecond},
		disturbance{duration: 2 * time.Minute, addedDelay: 1300 * time.Millisecond})
	checkScenarios(t, "at most 45 throttled rounds, 75% of the reads, and 90% of the chunks",
		func(r loopResult) bool {
			return r.throttledCount <= 45 && r.laneRates[onion.ClassRead] > 0.75 && r.laneRates[onion.ClassUpload] > 0.9
		},
		disturbance{duration: 2 * time.Minute, addedDelay: 2 * time.Second})
}

// The hops are saturated at 2.5 times the alert.
func TestOverloadOfEveryClassKeepsGoodputAndRecovers(t *testing.T) {
	checkScenarios(t, "a goodput of 2, some of every class, no timeout, and a recovery within 5 rounds",
		func(r loopResult) bool {
			return r.goodput >= 1.99 && r.laneRates[onion.ClassRead] > 1.25 && r.laneRates[onion.ClassUpload] > 0.5 && r.timeoutCount == 0 && r.recoveryRoundCount <= 5
		},
		disturbance{duration: 2 * time.Minute, addedLoad: 1},
		disturbance{duration: 2 * time.Minute, addedLoad: 2},
		disturbance{duration: 2 * time.Minute, addedLoad: 3, rampDuration: time.Minute},
		disturbance{duration: 30 * time.Second, addedLoad: 6.5})
}

func TestCoresThatReturnLeaveNoThrottle(t *testing.T) {
	checkScenarios(t, "some of every class, a recovery within 5 rounds, and no backlog of chunks after 30s",
		func(r loopResult) bool {
			return r.goodput > 0 && r.laneRates[onion.ClassRead] > 0 && r.laneRates[onion.ClassUpload] > 0 && r.recoveryRoundCount <= 5 && r.drainTime <= 30*time.Second
		},
		disturbance{duration: time.Minute, addedWork: 2},
		disturbance{duration: time.Minute, addedWork: 7},
		disturbance{duration: time.Minute, addedWork: 31})
}
