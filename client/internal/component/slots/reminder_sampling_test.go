package slots

import (
	"math/rand/v2"
	"testing"
)

// A requester writes one reminder a round, at a random offset among the writes of three boosted flooders.
func TestSamplesAlwaysFindAnOnlineRequester(t *testing.T) {
	const floodWriteCount = 3 * 8
	const roundSize, earlierRecordCount = floodWriteCount + 1, 1_000_000
	const maxRoundCount = (sampleCycleLength + 2*reminderScanLength) * backlogTurnRounds / (backlogTurnRounds - 1)
	generator := rand.New(rand.NewPCG(1, 2))
	for trial := range uint64(20 * sampleCycleLength) {
		samples := reminderSamples{recordCount: earlierRecordCount, scanEnd: earlierRecordCount, sampleCount: trial}
		isReminder, isFound := map[uint64]bool{}, false
		for round := 1; round <= maxRoundCount+1 && !isFound; round++ {
			if round <= ReminderCount {
				isReminder[samples.recordCount+generator.Uint64N(roundSize)] = true
			}
			samples.recordCount += roundSize
			isFound = round%backlogTurnRounds != 0 && isReminder[samples.chooseIndex()]
		}
		if !isFound {
			t.Fatalf("trial %d: no sample of %d rounds was a reminder", trial, maxRoundCount+1)
		}
	}
}

func TestSamplesCoverExactlyTheMailbox(t *testing.T) {
	for _, recordCount := range []uint64{0, 1, reminderScanLength - 1, 2 * recentReminderCount} {
		samples, isSampled := reminderSamples{recordCount: recordCount}, map[uint64]bool{}
		for range 200 * sampleCycleLength {
			index := samples.chooseIndex()
			if isSampled[index] = true; index >= max(recordCount, 1) {
				t.Fatalf("index = %d in a mailbox of %d records", index, recordCount)
			}
		}
		if expected := max(recordCount, 1); uint64(len(isSampled)) != expected {
			t.Fatalf("%d indexes were sampled, expected %d", len(isSampled), expected)
		}
	}
}
