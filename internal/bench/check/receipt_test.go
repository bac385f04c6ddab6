package check

import (
	"testing"
)

// The entry may refuse a boost and save the slots before it.
func TestReceiptCoversOnlyItsSlots(t *testing.T) {
	for slotCount, expectedCount := range map[int]int{1: 0, 2: 1} {
		checker := New()
		startFile(checker, "version = 1\nmembers.count = 2\nphase = [{duration = '1s'}]")
		for index, event := range buildHistory() {
			switch index {
			case attempt5:
				event.SlotIndex = 1
			case receipt5:
				event.SlotCount = slotCount
			case decision5:
				event.IsCommitted = true
			case outcome5:
				event.State = "replied"
			}
			if event.Type != "" {
				checker.AddEvent(event)
			}
		}
		checker.FinishFile()
		actualCount := 0
		if violation := checker.FinishRun().Violations["partial_round"]; violation != nil {
			actualCount = violation.Count
		}
		if actualCount != expectedCount {
			t.Errorf("a receipt for %d slots gives %d partial rounds, expected %d", slotCount, actualCount, expectedCount)
		}
	}
}
