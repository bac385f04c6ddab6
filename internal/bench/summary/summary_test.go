package summary

import (
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

const testWorkload = "version = 1\nwarmup = '0s'\nmembers.count = 3\n[[phase]]\nduration = '10s'\n"

var testStart = time.Now().Add(time.Hour)

func writeHistory(t *testing.T, sliceIndex, sliceCount int, events ...history.Event) string {
	return writeHistoryFrom(t, testStart, sliceIndex, sliceCount, events...)
}

// writeHistoryFrom writes one of sliceCount slices. Members 1 and 2 are online, and 3 is offline.
func writeHistoryFrom(t *testing.T, start time.Time, sliceIndex, sliceCount int, events ...history.Event) string {
	network, err := directory.NewNetwork(time.Unix(0, 0), slices.Repeat([]ed25519.PublicKey{make([]byte, 32)}, 7), directory.NewDefaultParameters())
	testutil.RequireNoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "history"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	writer, err := history.NewWriter(file, history.Header{Workload: testWorkload, Genesis: network.Genesis, Slice: workload.Slice{Index: sliceIndex, Count: sliceCount}})
	testutil.RequireNoError(t, err)
	for _, event := range append([]history.Event{
		{Type: history.TypeMember, Member: 1, Presence: workload.PresenceForeground, Fingerprint: "sender"},
		{Type: history.TypeMember, Member: 2, Presence: workload.PresenceForeground},
		{Type: history.TypeMember, Member: 3, Presence: workload.PresenceOffline},
		{Type: history.TypeStart},
	}, events...) {
		writer.RecordEventAt(start.Add(event.Time), event)
	}
	testutil.RequireNoError(t, writer.Close())
	return file.Name()
}

// buildDelivery returns the send, the acknowledgement and the read of a message.
func buildDelivery(number uint64, recipient int, sentAt, readAt time.Duration) []history.Event {
	return []history.Event{
		{Time: sentAt, Type: history.TypeSend, Member: 1, Message: number, Recipients: []int{recipient}, Hash: "hash"},
		{Time: readAt, Type: history.TypeState, Member: 1, Message: number, State: "delivered", Round: 5, Tag: "tag"},
		{Time: readAt, Type: history.TypeRead, Member: recipient, Message: number, Hash: "hash", Fingerprint: "sender", Round: 5, Tag: "tag"},
	}
}

func TestFiguresOfMergedSlices(t *testing.T) {
	first := writeHistory(t, 0, 2, slices.Concat(
		buildDelivery(1, 2, -time.Second, 8*time.Second), // before the first phase
		buildDelivery(2, 2, time.Second, 2*time.Second),
		buildDelivery(3, 2, time.Second, 3*time.Second),
		buildDelivery(4, 2, time.Second, 2*time.Second)[:2], // never read
		[]history.Event{{Time: 20 * time.Second, Type: history.TypeStatus, Member: 3}},
		buildDelivery(5, 3, time.Second, 24*time.Second),
		[]history.Event{
			{Time: time.Second, Type: history.TypeReceipt, SlotCount: 10_000, Latency: time.Millisecond},
			{Time: time.Second, Type: history.TypeUsage, Kind: "hop1", CPU: time.Second},
			{Time: time.Second, Type: history.TypeUsage, Kind: history.GeneratorRole, CPU: time.Second},
			{Time: time.Second, Type: history.TypeReference, CPU: 50 * time.Microsecond},
		})...)
	var backlog []history.Event
	for number := range uint64(21) { // These count although they outnumber the 20 slots of 10 s.
		backlog = append(backlog, buildDelivery(number+10, 2, 0, 7*time.Second)...)
	}
	summary, err := SummarizeFiles([]string{first, writeHistory(t, 1, 2, backlog...)})
	testutil.RequireNoError(t, err)
	for name, expected := range map[string]string{
		SendToRead:    `{"count":24,"p50_ms":7000.0,"p95_ms":7000.0,"p99_ms":"inf","max_ms":"inf"}`,
		ConnectToRead: `{"count":1,"p50_ms":4000.0,"p95_ms":4000.0,"p99_ms":4000.0,"max_ms":4000.0}`,
	} {
		if encoded, _ := json.Marshal(summary.Latencies[name]); string(encoded) != expected {
			t.Errorf("%s is %s, expected %s", name, encoded, expected)
		}
	}
	if expected := map[string]int{"sent": 26, "delivered": 26, "failed": 0, "read": 25}; !maps.Equal(summary.Messages, expected) {
		t.Errorf("message counts are %v, expected %v", summary.Messages, expected)
	}
	if summary.OnionsPerSecond != 1000 || summary.ServerXPerOnion != 2 {
		t.Errorf("%v onions/s at %v X, expected 1000 at 2", summary.OnionsPerSecond, summary.ServerXPerOnion)
	}
	if _, err := SummarizeFiles([]string{first, first}); err == nil {
		t.Error("one slice was accepted twice")
	}
}

func TestRatesOfConsecutiveSlicesDoNotAddUp(t *testing.T) {
	receipt := history.Event{Time: time.Second, Type: history.TypeReceipt, SlotCount: 10_000}
	summary, err := SummarizeFiles([]string{writeHistory(t, 0, 2, receipt), writeHistoryFrom(t, testStart.Add(10*time.Second), 1, 2, receipt)})
	if testutil.RequireNoError(t, err); summary.OnionsPerSecond != 1000 {
		t.Errorf("%v onions/s, expected 1000", summary.OnionsPerSecond)
	}
}

func TestStagesAddUpToTheLatency(t *testing.T) {
	delivery := buildDelivery(1, 2, time.Second, 2*time.Second)
	delivery[2].IndexAge, delivery[2].Latency = 700*time.Millisecond, 400*time.Millisecond
	events := slices.Insert(delivery, 1, history.Event{Time: 1100 * time.Millisecond, Type: history.TypeAttempt, Member: 1, Message: 1, Round: 5, FragmentCount: 1})
	for index := range 20_000 { // These span many of the reader's chunks.
		events = append(events, history.Event{Time: time.Second, Type: history.TypeReceipt, Member: 2, IsIndexLate: index%4 == 0})
	}
	summary, err := SummarizeFiles([]string{writeHistory(t, 0, 1, events...)})
	testutil.RequireNoError(t, err)
	for index, name := range []string{StageSlotWait, StageWriteToIndex, StageIndexToRead, StageReadToDisplay} {
		if expected := Latency(index+1) * Latency(100*time.Millisecond); summary.Latencies[name].Max != expected {
			t.Errorf("%s is %v ms, expected %v", name, summary.Latencies[name].Max, expected)
		}
	}
	if count := summary.Latencies[Receipt].Count; count != 20_000 || summary.LateIndexShare != 0.25 {
		t.Errorf("%v of %d submissions had a late index, expected 0.25 of 20000", summary.LateIndexShare, count)
	}
}

func TestExternalFaultSelectsItsWindow(t *testing.T) {
	path := writeHistory(t, 0, 1, buildDelivery(1, 1, time.Second, 3*time.Second)...)
	summary := testutil.RequireValue(SummarizeFiles([]string{path}, 10*time.Second, 20*time.Second))
	for index, expected := range []int{1, 0} {
		if count := summary.Faults[index].Latencies[SendToRead].Count; count != expected {
			t.Errorf("the window of fault %d has %d messages, expected %d", index, count, expected)
		}
	}
}

func TestIsolatedLatencyOmitsMessagesThatMayQueue(t *testing.T) {
	summary, err := SummarizeFiles([]string{writeHistory(t, 0, 1, slices.Concat(
		buildDelivery(1, 2, 0, 3*time.Second),
		buildDelivery(2, 3, 3*time.Second, 4*time.Second),
		buildDelivery(3, 2, 8*time.Second, 9*time.Second),
	)...)})
	testutil.RequireNoError(t, err)
	if actual := summary.Latencies[SendToReadIsolated]; actual.Count != 1 || actual.Max != Latency(time.Second) {
		t.Errorf("%s is %+v, expected one sample of 1 s", SendToReadIsolated, actual)
	}
}

func TestLiveStagesAddUpToTheLatency(t *testing.T) {
	delivery := buildDelivery(1, 2, time.Second, 2*time.Second)
	delivery[2].IsLive, delivery[2].OfferAge, delivery[2].Latency = true, 700*time.Millisecond, 400*time.Millisecond
	events := slices.Insert(delivery, 1, history.Event{Time: 1100 * time.Millisecond, Type: history.TypeAttempt, Member: 1, Message: 1, Round: 5, FragmentCount: 1})
	summary := testutil.RequireValue(SummarizeFiles([]string{writeHistory(t, 0, 1, append(events, buildDelivery(2, 2, 3*time.Second, 4*time.Second)...)...)}))
	for index, name := range []string{StageSlotWait, LiveWriteToOffer, LiveOfferToAnswer, LiveAnswerToDisplay} {
		if expected := Latency(index+1) * Latency(100*time.Millisecond); summary.Latencies[name].Max != expected {
			t.Errorf("%s is %v ms, expected %v", name, summary.Latencies[name].Max, expected)
		}
	}
	if summary.LiveShare != 0.5 {
		t.Errorf("LiveShare is %v, expected 0.5", summary.LiveShare)
	}
}
