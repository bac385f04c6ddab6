package session

import (
	"testing"
	"time"
)

func TestSendLeadRecoversWithinFiveRoundsOfAnOverload(t *testing.T) {
	timing := timing{roundInterval: time.Second, answerDelay: delayEstimate(4 * time.Second)}
	for range 5 {
		timing.answerDelay.addSample(20 * time.Millisecond)
	}
	if lead := timing.computeSendLead(0); lead > timing.roundInterval/2 {
		t.Errorf("the send lead is %v, expected at most half a round", lead)
	}
}

func TestDelayEstimateHalvesWhileFarAboveItsSamples(t *testing.T) {
	estimate := delayEstimate(time.Second)
	for range 3 {
		estimate.addSample(20 * time.Millisecond)
	}
	if time.Duration(estimate) > 150*time.Millisecond {
		t.Errorf("the estimate is %v after 3 samples of 20ms, expected at most 150ms", time.Duration(estimate))
	}
}
