package summary

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/testutil"
)

func buildUpload(number uint64, start, end time.Duration) []history.Event {
	started := history.Event{Time: start, Type: history.TypeTransfer, Kind: history.TransferUpload, Message: number, State: history.StageStarted}
	if end == never {
		return []history.Event{started}
	}
	finished := started
	finished.Time, finished.State = end, history.StageFinished
	return []history.Event{started, finished}
}

func TestPeriodSelectsUploadsAndRefusals(t *testing.T) {
	paths := []string{writeHistory(t, 0, 1, slices.Concat(
		buildUpload(1, time.Second, 20*time.Second),
		buildUpload(2, 2*time.Second, 3*time.Second),
		buildUpload(3, 4*time.Second, 7*time.Second),
		buildUpload(4, 8*time.Second, never),
		[]history.Event{
			{Time: time.Second, Type: history.TypeOutcome, State: "replied"},
			{Time: 3 * time.Second, Type: history.TypeOutcome, State: "replied"},
			{Time: 4 * time.Second, Type: history.TypeOutcome, State: stateRefused},
		},
	)...)}
	summary := testutil.RequireValue(SummarizePeriod(paths, 2*time.Second, 6*time.Second, 5*time.Second, 9*time.Second))
	if expected := (Uploads{Count: 2, FinishedShare: 1, FinishedInPeriodShare: 0.5, LastEnd: Latency(7 * time.Second)}); *summary.Uploads != expected {
		t.Errorf("uploads are %+v, expected %+v", *summary.Uploads, expected)
	}
	if summary.RefusedShare != 0.5 || summary.DurationSeconds != 4 {
		t.Errorf("refused_share is %v in %v s, expected 0.5 in 4 s", summary.RefusedShare, summary.DurationSeconds)
	}
	for index, expected := range []Latency{Latency(15 * time.Second), Infinite} {
		if queued := summary.Faults[index].QueuedUploads; queued.Count != 2 || queued.Max != expected {
			t.Errorf("the queued uploads of fault %d are %+v, expected 2 with a maximum of %v", index, queued, expected)
		}
	}
	if uploads := testutil.RequireValue(SummarizeFiles(paths)).Uploads; uploads.FinishedShare != 0.75 || uploads.LastEnd != Infinite {
		t.Errorf("all uploads are %+v, expected a finished share of 0.75 and no last end", *uploads)
	}
	if _, err := SummarizePeriod(paths, 10*time.Second, 0); err == nil {
		t.Error("a period after the phases was accepted")
	}
}

func TestAlwaysOnlineOmitsAPhoneThatCloses(t *testing.T) {
	summary := summarizePhone(t, slices.Concat(
		[]history.Event{buildOpen(0, 2*time.Second, workload.AbsenceShort), buildOpen(8*time.Second, workload.Forever, workload.AbsenceShort)},
		buildDelivery(1, phoneNumber, time.Second, 9*time.Second),
		buildDelivery(2, 2, time.Second, 2*time.Second),
		buildDelivery(3, phoneNumber, 9*time.Second, 12*time.Second),
	)...)
	if latency := summary.Latencies[SendToReadAlwaysOnline]; latency.Count != 2 || latency.Max != Latency(3*time.Second) {
		t.Errorf("%s is %+v, expected 2 deliveries with a maximum of 3 s", SendToReadAlwaysOnline, latency)
	}
}

func TestFloodStagesAddUpAndCountEveryReport(t *testing.T) {
	summary := summarizePhone(t,
		history.Event{Time: time.Second, Type: history.TypeReport, Report: 1, Kind: history.ReportForged},
		history.Event{Time: time.Second, Type: history.TypeReport, Report: 2, Kind: history.ReportForged},
		history.Event{Time: 8 * time.Second, Type: history.TypeVerdict, Report: 1, State: "rejected", Latency: 2 * time.Second},
	)
	for name, expected := range map[string]time.Duration{FloodVerdict: 7 * time.Second, FloodSlotWait: 5 * time.Second, FloodWriteToVerdict: 2 * time.Second} {
		if latency := summary.Latencies[name]; latency.Count != 2 || latency.P50 != Latency(expected) || latency.Max != Infinite {
			t.Errorf("%s is %+v, expected one sample of %v and one that is infinite", name, latency, expected)
		}
	}
}
