package summary

import (
	"math"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/testutil"
)

const phoneNumber = 4

func buildOpen(at, duration time.Duration, kind workload.AbsenceKind) history.Event {
	return history.Event{Time: at, Type: history.TypeOpen, Member: phoneNumber, Latency: duration, Kind: string(kind)}
}

func summarizePhone(t *testing.T, events ...history.Event) *Summary {
	phone := history.Event{Type: history.TypeMember, Member: phoneNumber, Presence: workload.PresencePhone}
	return testutil.RequireValue(SummarizeFiles([]string{writeHistory(t, 0, 1, append(events, phone)...)}))
}

func TestOpenThatEndsBeforeItsBacklogIsInfinite(t *testing.T) {
	summary := summarizePhone(t, slices.Concat(
		[]history.Event{
			buildOpen(time.Second, time.Second, workload.AbsenceNight),
			buildOpen(3*time.Second, 2*time.Second, workload.AbsenceLong),
			buildOpen(6*time.Second, 3*time.Second, workload.AbsenceShort), // Nothing waits for it.
		},
		buildDelivery(1, phoneNumber, 0, 4*time.Second),
		buildDelivery(2, phoneNumber, 2500*time.Millisecond, 3500*time.Millisecond),
		buildDelivery(3, phoneNumber, 7*time.Second, 9*time.Second),
	)...)
	for name, expected := range map[string]Percentiles{
		OpenToCurrent:        {Count: 2, P50: Latency(time.Second), P95: Infinite, P99: Infinite, Max: Infinite},
		NightToCurrent:       {Count: 1, P50: Infinite},
		LongAbsenceToCurrent: {Count: 1, P50: Latency(time.Second)},
		LongAbsenceToNewest:  {Count: 1, P50: Latency(500 * time.Millisecond)},
		SendToRead:           {Count: 1, P50: Latency(2 * time.Second)},
	} {
		if expected.Count == 1 {
			expected.P95, expected.P99, expected.Max = expected.P50, expected.P50, expected.P50
		}
		if summary.Latencies[name] != expected {
			t.Errorf("%s is %+v, expected %+v", name, summary.Latencies[name], expected)
		}
	}
}

func TestMonthlyDataCountsOpensTimeAndAbsences(t *testing.T) {
	// An open costs 100 kB and 1 kB/s, and an absence 10 bytes/s.
	summary := summarizePhone(t,
		history.Event{Type: history.TypeOpenTraffic, Size: 110_000, Latency: 10 * time.Second},
		history.Event{Type: history.TypeOpenTraffic, Size: 400_000, Latency: 300 * time.Second},
		history.Event{Type: history.TypeAbsenceTraffic, Size: 1000, Latency: 100 * time.Second},
	)
	if expected := 30 * (22*0.1 + 2.4 + 0.84); math.Abs(summary.MonthlyMegabytes-expected) > 1e-6 {
		t.Errorf("monthly_mb is %v, expected %v", summary.MonthlyMegabytes, expected)
	}
}

func TestMonthlyDataCountsUploadsOfTheRunsMeanSize(t *testing.T) {
	upload := history.Event{Type: history.TypeTransfer, Kind: history.TransferUpload, State: history.StageStarted}
	summary := summarizePhone(t, upload, upload, history.Event{Type: history.TypeUploadTraffic, Size: 400_000},
		history.Event{Type: history.TypeOpenTraffic, Latency: time.Second}, history.Event{Type: history.TypeOpenTraffic, Latency: time.Minute})
	if expected := 30 * 6.4 * 0.2; math.Abs(summary.MonthlyMegabytes-expected) > 1e-6 {
		t.Errorf("monthly_mb is %v, expected %v", summary.MonthlyMegabytes, expected)
	}
}
