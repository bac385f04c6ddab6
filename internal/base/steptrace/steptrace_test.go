package steptrace

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeAfterTheCloseCountsForTheLeastConcurrentActivity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		ctx, endStep := recorder.StartStep(t.Context(), Key{Name: "peel"}, time.Now().Add(100*time.Second))
		endInput := StartActivity(ctx, WaitForInput)
		time.Sleep(101 * time.Second)
		endTransfer := StartActivity(ctx, Transfer)
		time.Sleep(2 * time.Second)
		endCompute := StartActivity(ctx, Compute)
		AddInput(ctx, 3, 300)
		time.Sleep(4 * time.Second)
		endCompute()
		endTransfer()
		endInput()
		time.Sleep(8 * time.Second)
		endStep(errors.New("refused"))

		expected := Record{Key: Key{Name: "peel"}, Sequence: 1, End: 15 * time.Second, ElementCount: 3, InputSize: 300, HasFailed: true}
		expected.Durations[WaitForInput], expected.Durations[Transfer], expected.Durations[Compute] = time.Second, 2*time.Second, 12*time.Second
		if records := recorder.ListRecords(0); len(records) != 1 || records[0] != expected {
			t.Errorf("records are %+v, expected %+v", records, expected)
		}
	})
}

func TestRecorderListsItsNewestRecordsAfterASequenceNumber(t *testing.T) {
	const stepCount = maxRecordCount + 10
	var recorder Recorder
	for range stepCount {
		_, endStep := recorder.StartStep(t.Context(), Key{}, time.Now())
		endStep(nil)
	}
	for afterSequence, expectedCount := range map[uint64]int{0: maxRecordCount, stepCount - 3: 3, stepCount: 0, stepCount + 1: maxRecordCount} {
		records := recorder.ListRecords(afterSequence)
		if len(records) != expectedCount || expectedCount > 0 && records[expectedCount-1].Sequence != stepCount {
			t.Errorf("ListRecords(%d) has %d records, expected the newest %d", afterSequence, len(records), expectedCount)
		}
	}
}
