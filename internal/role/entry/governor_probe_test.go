package entry

import (
	"slices"
	"testing"
	"time"
)

// The chain keeps a quarter to 1/32 of its throughput, under an unchanged demand.
func TestGovernorSettlesAfterALossOfThroughput(t *testing.T) {
	const settlingRoundCount = 80
	for _, model := range []chainModel{{stageCount: 1, baseLoad: 0.6}, {stageCount: 1, baseLoad: 0.6, sharesCores: true}, {stageCount: 3, baseLoad: 0.3}} {
		for _, model.addedWork = range []float64{3, 7, 15, 31} {
			rounds := model.simulateRounds()[disturbanceStart+settlingRoundCount : modelRoundCount-modelTimeout/modelInterval]
			maxDelay := slices.MaxFunc(rounds, func(a, b modelRound) int { return int((a.delay - b.delay).Milliseconds()) }).delay
			if goodput := computeGoodput(rounds) * (1 + model.addedWork); maxDelay > 2500*time.Millisecond || goodput < 0.7 {
				t.Errorf("%+v: the longest delay is %v and the goodput %.2f, expected at most 2.5s and at least 0.7", model, maxDelay, goodput)
			}
		}
	}
}

// Starved machines delay every round, whatever its size, from the start of a burst. So no round of that size has been fast.
func TestGovernorAcceptsAFixedDelayThatRisesWithTheDemand(t *testing.T) {
	const settlingRoundCount = 120
	for _, baseLoad := range []float64{0.02, 0.1, 0.3} {
		for _, delayMs := range []time.Duration{1500, 1800} {
			for _, jitterMs := range []time.Duration{0, 500} {
				model := chainModel{
					stageCount: 1, baseLoad: baseLoad, burstLoad: 0.5, burstRoundCount: modelRoundCount,
					addedDelay: delayMs * time.Millisecond, delayJitter: jitterMs * time.Millisecond,
				}
				governed := computeGoodput(model.simulateRounds()[disturbanceStart:][:settlingRoundCount])
				model.hasFixedQuota = true
				if fixed := computeGoodput(model.simulateRounds()[disturbanceStart:][:settlingRoundCount]); governed < fixed/2 {
					t.Errorf("%+v: goodput is %.2f, expected at least half of the %.2f without the governor", model, governed, fixed)
				}
			}
		}
	}
}
