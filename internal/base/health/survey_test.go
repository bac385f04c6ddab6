package health

import (
	"slices"
	"testing"
	"time"
)

func TestSiteIsDownOnlyIfNoneOfItsNodesAnswers(t *testing.T) {
	start := time.Now()
	for name, test := range map[string]struct {
		site, ownSite             string
		hasAnswer, isDownExpected bool
	}{
		"the site fails":        {"a", "b", false, true},
		"one node fails":        {"a", "b", true, false},
		"the caller's own site": {"a", "a", false, false},
		"nodes without a label": {"", "b", false, false},
	} {
		silent, other := &Detector{Site: test.site}, &Detector{Site: test.site}
		detectors := []*Detector{silent, other}
		other.RecordRead(start.Add(20 * time.Millisecond)) // It was in flight when the site failed.
		silent.StartProbe(start)
		early := TakeSurvey(detectors, test.ownSite, start.Add(ProbeInterval))
		if isProbed := slices.Contains(early.SilentSites, test.site); isProbed != (test.isDownExpected || test.hasAnswer) || len(early.DownSites) > 0 {
			t.Errorf("%s: the first survey is %+v", name, early)
		}
		if test.hasAnswer {
			other.RecordRead(start.Add(2 * ProbeInterval))
		}
		if late := TakeSurvey(detectors, test.ownSite, start.Add(MinSuspicionTimeout+confirmationMargin)); slices.Contains(late.DownSites, test.site) != test.isDownExpected {
			t.Errorf("%s: the second survey is %+v", name, late)
		}
		other.RecordRead(start.Add(time.Second))
		if last := TakeSurvey(detectors, test.ownSite, start.Add(time.Second)); len(last.SilentSites)+len(last.DownSites) > 0 {
			t.Errorf("%s: the survey after an answer is %+v", name, last)
		}
	}
}

func TestOverloadOnlyDelaysTheDetectionOfASite(t *testing.T) {
	const slowSilence = 150 * time.Millisecond
	start := time.Now()
	failed := &Detector{Site: "a"}
	failed.StartProbe(start)
	detectors := []*Detector{failed}
	for range 3 {
		detectors = append(detectors, &Detector{Site: "c", slowSilence: slowSilence, slowSilenceEnd: start})
	}
	deadline := start.Add(ConfirmationTimeout + slowSilence)
	TakeSurvey(detectors, "b", start)
	if early, late := TakeSurvey(detectors, "b", deadline.Add(-1)), TakeSurvey(detectors, "b", deadline); len(early.DownSites) > 0 || !slices.Equal(late.DownSites, []string{"a"}) {
		t.Errorf("DownSites is %v before the deadline and %v at it, expected none and [a]", early.DownSites, late.DownSites)
	}
}

func TestHandshakesAreNoOverload(t *testing.T) {
	start := time.Now()
	now, detectors := start.Add(MinSuspicionTimeout), []*Detector{{}, {}, {}, {}}
	for _, detector := range detectors {
		detector.StartProbe(start)
		detector.RecordRead(now)
	}
	if margin := TakeSurvey(detectors, "", now).OverloadMargin; margin != 0 {
		t.Errorf("OverloadMargin is %v, expected 0", margin)
	}
}

func TestReturningNodeGetsOnlyNewWork(t *testing.T) {
	var detector Detector
	returned := time.Now()
	detector.SetAvoided(returned.Add(-time.Minute), true)
	detector.SetAvoided(returned, false)
	if !detector.WasUnavailable(returned.Add(-1)) || detector.WasUnavailable(returned) {
		t.Error("expected the node to be deprioritized for exactly the work that began before its return")
	}
}

func TestNodesRecoverTogetherAfterCatchingUp(t *testing.T) {
	const roundInterval = 500 * time.Millisecond
	start := time.Now()
	for _, catchUp := range []time.Duration{time.Second, 3 * time.Second} {
		node := NewRecovery(start, roundInterval)
		expectActive := func(now time.Time, isIsolated, isCurrent, expected bool) {
			t.Helper()
			if node.AddSample(now, isIsolated, isCurrent); node.IsActive(now) != expected {
				t.Errorf("with a catch-up of %v, expected IsActive to be %t after %v", catchUp, expected, now.Sub(start))
			}
		}
		expectActive(start, true, false, false) // It has only started.
		expectActive(start, false, true, false)
		expectActive(start, true, false, true)
		expectActive(start.Add(catchUp-1), false, false, true)
		expectActive(start.Add(catchUp), false, true, true)
		end := start.Add(2*recoveryHold + roundInterval/2)
		expectActive(end.Add(-1), false, true, true)
		expectActive(end, false, true, false)
		if firstClose := end.Add(roundInterval * 3 / 2); node.MayLead(firstClose) || !node.MayLead(firstClose.Add(roundInterval/2)) {
			t.Errorf("the node may lead from %v after the close of its first round, expected 0 to %v", node.LeadStart.Sub(firstClose), roundInterval/2)
		}
	}
}

func TestEstimatorAppliesEachGain(t *testing.T) {
	estimate := Estimator[float64]{Value: 8}
	for _, step := range []struct {
		sample   float64
		gains    Gains
		expected float64
	}{{16, Mean(4), 10}, {2, Mean(4), 8}, {20, Peak(4), 20}, {0, Peak(4), 15}} {
		if estimate.AddSample(step.sample, step.gains); estimate.Value != step.expected {
			t.Errorf("%+v: the estimate is %v", step, estimate.Value)
		}
	}
}

// A caller that resumes from a pause gets one late answer from every node. Overload causes them repeatedly.
func TestOnlyRepeatedSlowAnswersMakeALongOverloadMargin(t *testing.T) {
	const silence = 900 * time.Millisecond
	now, detectors := time.Now(), []*Detector{{}, {}, {}, {}}
	for _, detector := range detectors {
		detector.isProbing, detector.probeStart, detector.lastRead = true, now, now
	}
	for index, expected := range []time.Duration{ConfirmationTimeout, 2 * ConfirmationTimeout, silence, silence} {
		now = now.Add(silence)
		for _, detector := range detectors {
			detector.RecordRead(now)
		}
		if margin := TakeSurvey(detectors, "", now).OverloadMargin; margin != expected {
			t.Errorf("after %d slow answers from each node, OverloadMargin is %v, expected %v", index+1, margin, expected)
		}
	}
}
