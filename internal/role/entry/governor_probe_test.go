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
