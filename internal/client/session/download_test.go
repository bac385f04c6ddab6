package session

import (
	"errors"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// downloadDriver runs a downloadHandler around a Handler that fills one read slot in each round.
type downloadDriver struct {
	downloadHandler
	t     *testing.T
	inner *recordingHandler
	offer Offer
}

func newDownloadDriver(t *testing.T) *downloadDriver {
	inner := newRecordingHandler(func(uint64) []Slot { return nil })
	inner.FillReads = func(Offer) []Slot { return []Slot{{Operation: onion.Operation{Kind: onion.OperationRead}}} }
	entry := startFakeEntry(t)
	keys := testutil.RequireValue(entry.network.ParseDirectory(entry.documents.Directories[0]))
	return &downloadDriver{downloadHandler{inner, new(downloadTable)}, t, inner, Offer{Round: 100, Keys: keys}}
}

func (d *downloadDriver) startDownload(size, priority int) *activeDownload {
	sealed := testutil.RequireValue(rendition.Seal(rendition.NewSeed(), make([]byte, size)))
	assembly := testutil.RequireValue(rendition.NewAssembly(sealed.Descriptor, sealed.Locator))
	active := &activeDownload{Download: Download{Assembly: assembly, MessageRound: 90, Priority: priority}}
	testutil.RequireNoError(d.t, d.table.addDownload(active))
	return active
}

// runRound returns the downloads' operations, each of which gets result.
func (d *downloadDriver) runRound(slotCount int, result onion.Result) (operations []onion.Operation) {
	d.offer.Round, d.offer.SlotCounts[onion.ClassRead] = d.offer.Round+1, slotCount
	reads := testutil.RequireValue(d.FillSlots(d.offer))[onion.ClassRead]
	if len(reads) > slotCount || reads[0].Operation.Kind != onion.OperationRead {
		d.t.Fatalf("%d slots were filled with %+v, expected the Handler's read first", slotCount, reads)
	}
	results := []onion.Result{{Kind: onion.ResultRecords}}
	for _, slot := range reads[1:] {
		operations, results = append(operations, slot.Operation), append(results, result)
	}
	testutil.RequireNoError(d.t, d.HandleOutcome(Outcome{Class: onion.ClassRead, Round: d.offer.Round, Kind: OutcomeReplied, Results: results}))
	if seen := testutil.ReceiveValue(d.t, d.inner.Outcomes).Results; len(seen) != 1 || seen[0].Kind != onion.ResultRecords {
		d.t.Fatalf("the Handler got %+v, expected only its own result", seen)
	}
	return operations
}

func TestDownloadsTakeOnlyIdleSlotsByPriority(t *testing.T) {
	d := newDownloadDriver(t)
	photo, preview := d.startDownload(10*onion.ChunkSize, 0), d.startDownload(1, 1)
	if operations := d.runRound(1, onion.Result{}); len(operations) != 0 {
		t.Fatal("a download displaced the Handler's read")
	}
	if operations := d.runRound(2, onion.Result{}); len(operations) != 1 || operations[0].Address != preview.Assembly.BuildRead(0).Address {
		t.Fatal("the idle slot did not go to the download with the highest priority")
	}
	// No slot has had an authentic page, so every one is requested again.
	operations := d.runRound(100, onion.Result{})
	if len(operations) != 51 || len(d.runRound(100, onion.Result{})) != 51 {
		t.Fatalf("%d pages were requested, expected 51 in each round", len(operations))
	}
	if !slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, func(chunk int) bool {
		return operations[1+5*chunk].Address != photo.Assembly.BuildRead(chunk*onion.ChunkBlockCount).Address
	}) {
		t.Error("the pages were requested in the file's order")
	}
}

func TestChunkIsAbsentOnlyAsOfItsMessage(t *testing.T) {
	d := newDownloadDriver(t)
	download := d.startDownload(1, 0)
	if d.runRound(2, onion.Result{Kind: onion.ResultAbsent, AsOf: 89}); download.failure != nil {
		t.Fatalf("an answer as of an earlier round gave %v", download.failure)
	}
	if d.runRound(2, onion.Result{Kind: onion.ResultAbsent, AsOf: 90}); !errors.Is(download.failure, ErrFileUnavailable) {
		t.Fatalf("an answer as of the message's round gave %v, expected ErrFileUnavailable", download.failure)
	}
	if operations := d.runRound(2, onion.Result{}); len(operations) != 0 {
		t.Error("a failed download requested another page")
	}
}
