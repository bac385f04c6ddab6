package session

import "testing"

func TestUploadSendsAboutAsManySlotsAsTheEntryAdmits(t *testing.T) {
	const roundLimit = 6
	var pacer uploadPacer
	for index, step := range []struct{ expectedCount, admittedCount int }{{6, 6}, {6, 0}, {1, 0}, {1, 1}, {2, 2}, {4, 3}, {3, 3}, {6, 6}} {
		sentCount := pacer.countSlots(roundLimit)
		if sentCount != step.expectedCount {
			t.Fatalf("submission %d has %d slots, expected %d", index, sentCount, step.expectedCount)
		}
		pacer.recordAdmission(sentCount, step.admittedCount)
	}
}
