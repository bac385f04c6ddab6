package session

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const testRoundInterval = 500 * time.Millisecond

func TestCatchUpFollowsTheTimeOffline(t *testing.T) {
	for absence, expected := range map[time.Duration]int{0: 12, 10 * time.Minute: 12, time.Hour: 30, 8 * time.Hour: 104, 7 * 24 * time.Hour: 512} {
		returned, offlineRounds := newSchedule(defaultRates, testRoundInterval, false), uint64(absence/testRoundInterval)
		if returned.startCatchUp(0, returnRound-offlineRounds, returnRound-1); returned.catchUp.pageCount != expected {
			t.Errorf("the catch-up after %v has %d pages, expected %d", absence, returned.catchUp.pageCount, expected)
		}
	}
}

// runCatchUp returns each round's wave. The indexes arrive in indexRound, and each wave's outcome 1.5 rounds after it.
func runCatchUp(absence, waveGap time.Duration, indexRound int, countAnswers func(pageCount int) int) (waves []int) {
	var tested catchUp
	tested.start(0, absence, time.Second, 1)
	tested.waveGap = waveGap
	for round := 0; (tested.pageCount > 0 || tested.pendingCount > 0) && round < 100; round++ {
		sendAt := time.Duration(round) * testRoundInterval
		pageCount := tested.planWave(sendAt)
		if round == indexRound {
			tested.recordIndex(sendAt-testRoundInterval/2, 1)
		}
		if round >= 2 && waves[round-2] > 0 {
			tested.finishWave(sendAt-testRoundInterval/2, waves[round-2], countAnswers(waves[round-2]))
		}
		if !tested.isWaveReady(sendAt) {
			pageCount = 0
		} else if pageCount > 0 {
			tested.recordWave(sendAt, pageCount)
		}
		waves = append(waves, pageCount)
	}
	return waves
}

func TestWavesWaitForTheIndexesAndForEarlierPages(t *testing.T) {
	answerAll := func(pageCount int) int { return pageCount }
	for name, test := range map[string]struct{ actual, expected []int }{
		"an hour":      {runCatchUp(time.Hour, 0, 1, answerAll), []int{0, 20, 0, 10, 0, 0}},
		"late indexes": {runCatchUp(0, 0, 3, answerAll), []int{0, 0, 0, 8, 0, 4, 0, 0}},
		"a day":        {runCatchUp(24*time.Hour, 0, 1, answerAll), []int{0, 40, 0, 40, 40, 40, 40, 2, 0, 0}},
		"a day on low": {runCatchUp(24*time.Hour, lowDataWaveGap, 1, answerAll), []int{0, 40, 0, 40, 0, 40, 0, 40, 0, 40, 0, 2, 0, 0}},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("%s: the waves are %v, expected %v", name, test.actual, test.expected)
		}
	}
}

func TestSecondWaveIsPreparedForTheFirstRoundAfterSlowPages(t *testing.T) {
	for _, pagesAt := range []time.Duration{800 * time.Millisecond, 1250 * time.Millisecond, 1700 * time.Millisecond} {
		var tested catchUp
		tested.start(0, time.Hour, 0, 1)
		tested.recordWave(0, 20)
		sendAt := (pagesAt + waveDelay).Truncate(testRoundInterval) + testRoundInterval
		// The previous round's send precedes the pages, or follows them too closely.
		pageCount := tested.planWave(sendAt)
		if !tested.mayBecomeReady(pagesAt, sendAt) || tested.mayBecomeReady(sendAt-waveDelay/2, sendAt) {
			t.Errorf("mayBecomeReady is wrong for pages at %v", pagesAt)
		}
		if tested.finishWave(pagesAt, 20, 20); pageCount != 10 || !tested.isWaveReady(sendAt) {
			t.Errorf("after pages at %v, the wave at %v has %d prepared pages, expected 10", pagesAt, sendAt, pageCount)
		}
	}
}

func TestLateWaveLeavesItsRegularSlots(t *testing.T) {
	for filledCount, expectedCount := range map[int]int{0: 0, 1: 1, 5: 0} {
		wave := &readSubmission{slotCount: 8, filledCount: filledCount, isWave: true, message: &hushpb.LaneSubmission{Onions: []byte("aabbccddeeffgghh")}}
		if actual := wave.truncateWave(1); actual.isWave || actual.slotCount != 1 || string(actual.message.Onions) != "aa" || actual.filledCount != expectedCount {
			t.Errorf("with %d filled slots, the result is %+v", filledCount, actual)
		}
	}
}

func TestCappedCatchUpKeepsItsPagesAndSlowsDown(t *testing.T) {
	const maxAnswerCount = 5
	var sentCount, answeredCount int
	for _, pageCount := range runCatchUp(8*time.Hour, 0, 1, func(pageCount int) int { return min(pageCount, maxAnswerCount) }) {
		sentCount, answeredCount = sentCount+pageCount, answeredCount+min(pageCount, maxAnswerCount)
	}
	if answeredCount != 104 || sentCount > 3*answeredCount {
		t.Errorf("%d of %d slots were answered, expected 104 of at most 312", answeredCount, sentCount)
	}
}

func TestUnansweredWavesBackOffUntilOneIsAnswered(t *testing.T) {
	countWaves := func(waves []int) int {
		return len(slices.DeleteFunc(waves, func(pageCount int) bool { return pageCount == 0 }))
	}
	if count := countWaves(runCatchUp(time.Hour, 0, 1, func(int) int { return 0 })); count < 6 || count > 10 {
		t.Errorf("%d waves were sent in 50 s without an answer, expected 6 to 10", count)
	}
	// Every fourth wave has one answer, which ends the backoff.
	waveCount := 0
	if count := countWaves(runCatchUp(time.Hour, 0, 1, func(int) int { waveCount++; return waveCount % 4 / 3 })); count < 25 {
		t.Errorf("%d waves were sent in 50 s, expected at least 25", count)
	}
}

func TestFillOvertakesLongIndexes(t *testing.T) {
	d, order := dispatcher{workers: NewShared().handlerWorkers}, ""
	record := func(name string) func() error { return func() error { order += name; return nil } }
	isStarted, isQueued := make(chan struct{}), make(chan struct{})
	d.enqueueBulkCall(func() error { close(isStarted); <-isQueued; return nil }, true)
	<-isStarted
	d.enqueueBulkCall(record("1"), true)
	d.enqueueBulkCall(record("2"), false)
	d.enqueueCall(record("f"))
	close(isQueued)
	if err := d.drainCalls(); err != nil || order != "f12" {
		t.Fatalf("the order is %q with error %v, expected f12", order, err)
	}
}
