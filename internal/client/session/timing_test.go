package session

import (
	"testing"
	"time"
)

func TestSendLeadRecoversWithinFiveRoundsOfAnOverload(t *testing.T) {
	timing := timing{roundInterval: time.Second, transitDelay: delayEstimate{Value: 4 * time.Second}}
	for range 5 {
		addDelaySample(&timing.transitDelay, 20*time.Millisecond)
	}
	if lead := timing.computeSendLead(0); lead > timing.roundInterval/2 {
		t.Errorf("the send lead is %v, expected at most half a round", lead)
	}
}

func TestSlowReceiptsMoveOnlyTheSendsThatWouldBeLate(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		spreadPosition                    float64
		roundTrip, transitDelay, expected time.Duration
	}{
		{1, 0, 20 * ms, 180 * ms}, {1, 0, 150 * ms, 180 * ms}, {1, 0, 300 * ms, 305 * ms},
		{0, 0, 20 * ms, 25 * ms}, {0, 0, 150 * ms, 155 * ms}, {1, 300 * ms, 320 * ms, 480 * ms},
	} {
		steps := timing{roundInterval: 500 * ms, spreadPosition: test.spreadPosition, transitDelay: delayEstimate{Value: test.transitDelay}}
		if actual := steps.computeSendLead(test.roundTrip); actual != test.expected {
			t.Errorf("%+v: send lead is %v", test, actual)
		}
	}
}

func TestDelayEstimateHalvesWhileFarAboveItsSamples(t *testing.T) {
	estimate := delayEstimate{Value: time.Second}
	for range 3 {
		addDelaySample(&estimate, 20*time.Millisecond)
	}
	if estimate.Value > 150*time.Millisecond {
		t.Errorf("the estimate is %v after 3 samples of 20ms, expected at most 150ms", estimate.Value)
	}
}

func TestIndexDelayLeavesTimeForQueues(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ roundTrip, transitDelay, expected time.Duration }{
		{5 * ms, 20 * ms, 400 * ms}, {5 * ms, 255 * ms, 175 * ms}, {150 * ms, 50 * ms, 275 * ms}, {5 * ms, 450 * ms, 0},
	} {
		steps := timing{roundInterval: 500 * ms, transitDelay: delayEstimate{Value: test.transitDelay}}
		if actual := steps.computeIndexDelay(500*ms, test.roundTrip); actual != test.expected {
			t.Errorf("%+v: index delay is %v", test, actual)
		}
	}
}

func TestReplicaMovesTheWholeSpreadByAtMostAQuarterRound(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		spreadPosition        float64
		replicaLead, expected time.Duration
	}{{0, 40 * ms, 45 * ms}, {1, 40 * ms, 220 * ms}, {0, time.Hour, 130 * ms}} {
		steps := timing{roundInterval: 500 * ms, spreadPosition: test.spreadPosition, replicaLead: test.replicaLead}
		if actual := steps.computeSendLead(0); actual != test.expected {
			t.Errorf("%+v: send lead is %v", test, actual)
		}
	}
}

func TestOnlyALastingUplinkDelayCounts(t *testing.T) {
	const delay = 5 * time.Second
	for pingInterval, expected := range map[time.Duration]time.Duration{delay / 10: 0, delay: delay} {
		var clock entryClock
		clock.addSample(0, 0, 0)
		for sent := pingInterval; sent <= 8*pingInterval; sent += pingInterval {
			clock.addSample(int64(sent+delay), sent, sent+delay)
		}
		if actual := clock.estimateUplinkDelay().Round(time.Second); actual != expected {
			t.Errorf("with a ping every %v, the estimate is %v, expected %v", pingInterval, actual, expected)
		}
	}
}

func TestLowDataHasANarrowerSpread(t *testing.T) {
	steps := timing{roundInterval: 500 * time.Millisecond, spreadPosition: 1, hasLowDataSpread: true}
	if actual, expected := steps.computeSendLead(0), 105*time.Millisecond; actual != expected {
		t.Errorf("send lead is %v, expected %v", actual, expected)
	}
}
