package health

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

const (
	healthyLag     = 2 * time.Millisecond
	sampleInterval = 200 * time.Millisecond
)

// period is a number of equal samples, and the level after them.
type period struct {
	sampleCount  int
	lag, peerLag time.Duration
	expected     Level
}

func TestLevels(t *testing.T) {
	holdSampleCount := int(maxHold / sampleInterval)
	for name, periods := range map[string][]period{
		"a slow node is avoided, ejected, and restored after the hold": {
			{windowSize - toleratedSampleCount - 1, time.Second, healthyLag, LevelNormal},
			{1, time.Second, healthyLag, LevelAvoided},
			{ejectionScore - 1, time.Second, healthyLag, LevelEjected},
			{1000, time.Second, healthyLag, LevelEjected},
			{holdSampleCount, healthyLag, healthyLag, LevelAvoided},
			{windowSize, healthyLag, healthyLag, LevelNormal},
		},
		"a node that recovers without its tasks is not ejected": {
			{windowSize, time.Second, healthyLag, LevelAvoided},
			{windowSize / 2, healthyLag, healthyLag, LevelAvoided},
		},
		"a small lag makes no outlier": {{100, MinOutlierLag, 0, LevelNormal}},
		"a peer's failure restores the node at once": {
			{100, time.Second, healthyLag, LevelEjected},
			{1, time.Second, MaxLag, LevelNormal},
		},
		"the work does not return because the peer that took it lags a little": {
			{100, time.Second, healthyLag, LevelEjected},
			{2 * windowSize, MinOutlierLag, 2 * MinOutlierLag, LevelAvoided},
			{1, MinOutlierLag, MaxLag, LevelNormal},
		},
		"the last node to recover from a common stall is no outlier": {
			{100, time.Second, MaxLag, LevelNormal},
			{windowSize - 1, time.Second, healthyLag, LevelNormal},
		},
	} {
		var samples Classifier
		now, level := time.Now(), LevelNormal
		for index, next := range periods {
			for range next.sampleCount {
				now = now.Add(sampleInterval)
				level = samples.AddSample(now, next.lag, next.peerLag)
			}
			if level != next.expected {
				t.Errorf("%s: the level after period %d is %d, expected %d", name, index, level, next.expected)
			}
		}
	}
}

func TestOwnBurstsMakeNoOutlier(t *testing.T) {
	samples := Classifier{IsBursty: true}
	for index := range 100 {
		lag := time.Second
		if index%windowSize == 0 {
			lag = healthyLag
		}
		if level := samples.AddSample(time.Unix(int64(index), 0), lag, healthyLag); level != LevelNormal {
			t.Fatalf("the level after sample %d is %d, expected LevelNormal", index, level)
		}
	}
	for range windowSize - 1 {
		samples.AddSample(time.Unix(100, 0), time.Second, healthyLag)
	}
	if level := samples.AddSample(time.Unix(100, 0), time.Second, healthyLag); level == LevelNormal {
		t.Error("the level after a window of high samples is LevelNormal, expected an outlier")
	}
}

func TestNoWorkMovesToALaggingPeer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var samples Classifier
		for index, lag := range rapid.SliceOfN(rapid.Int64Range(0, int64(time.Minute)), 50, 50).Draw(t, "lags") {
			peerLag := rapid.Int64Range(int64(MinOutlierLag), int64(MaxLag)).Draw(t, "peerLag")
			if level := samples.AddSample(time.Unix(int64(index), 0), time.Minute-time.Duration(lag), time.Duration(peerLag)); level != LevelNormal {
				t.Fatalf("the level after sample %d is %d, expected LevelNormal", index, level)
			}
		}
	})
}
