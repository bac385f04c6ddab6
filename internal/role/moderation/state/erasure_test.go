package state

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/testutil"
)

func TestDeletedCaseTextLeavesTheDisk(t *testing.T) {
	const dayMs, dayCount, retentionDays, casesPerDay = 86_400_000, 6, 2, 100
	directory := t.TempDir()
	sign := func(document proto.Message) *hushpb.Signed { return &hushpb.Signed{Payload: hushpb.Marshal(document)} }
	// In a large database, weeks can pass before an automatic compaction reaches a table.
	disableCompactions := func(options *pebble.Options) { options.DisableAutomaticCompactions = true }
	database := testutil.RequireValue(pebblestate.Open(directory, pebblestate.Config{Apply: Machine{Sign: sign}.Apply, ConfigureOptions: disableCompactions}))
	defer database.Close()
	m := &testMachine{t: t, database: database, nowUnixMs: 1_800_000_000_000}
	var texts [][]byte
	for day := range dayCount {
		m.nowUnixMs += dayMs
		for number := day * casesPerDay; number < (day+1)*casesPerDay; number++ {
			text := rand.Text()
			report := m.buildReport(number, number, number, 1, text)
			report.Case.Message.Round, report.Evidence.Report = uint64(day), []byte(text)
			m.expectCode(codes.OK, buildFileCommand(report))
			m.expectCode(codes.OK, buildCaseAction(senior, hushpb.Action_ACTION_DISMISS, number))
			texts = append(texts, []byte(text[4:20]))
		}
		startUnixMs := m.nowUnixMs - retentionDays*dayMs
		for queryView(m, func(view *View) bool { return view.HasCaseClosedBefore(startUnixMs) }) {
			m.expectCode(codes.OK, buildExpireCommand(uint64(day+1), startUnixMs))
		}
		testutil.RequireNoError(t, database.EraseDeleted(t.Context(), func(int) error { return nil }))
	}
	var deleted, live [][]byte
	for number, text := range texts {
		if m.getCase(number) == nil {
			deleted = append(deleted, text)
		} else {
			live = append(live, text)
		}
	}
	// Compression can split a text.
	if count := testutil.CountOnDisk(directory, live...); len(deleted) == 0 || count <= len(live)/2 {
		t.Fatalf("%d cases are deleted and %d of %d live texts are on disk, expected some and most", len(deleted), count, len(live))
	}
	if !testutil.PollUntil(10*time.Second, 20*time.Millisecond, func() bool { return testutil.CountOnDisk(directory, deleted...) == 0 }) {
		t.Errorf("%d of %d deleted texts are on disk", testutil.CountOnDisk(directory, deleted...), len(deleted))
	}
}
