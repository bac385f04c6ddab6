package load

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestNewReportOvertakesTheBacklog(t *testing.T) {
	f := &flooder{slotsByRound: map[classRound][]floodSlot{}}
	queueReport := func(number uint64) {
		f.queuedReports = append(f.queuedReports, &floodReport{number: number, isSealed: true, unsent: make([]onion.Operation, 2)})
	}
	for number := range uint64(3) {
		queueReport(number + 1)
	}
	// Report 4 arrives after the first round. A started report keeps its turn, and no slot is idle.
	for round, expected := range [][]uint64{{3, 3, 2}, {2, 4, 4}, {1, 1}} {
		offer := session.Offer{Round: uint64(round)}
		offer.SlotCounts[onion.ClassWrite] = 3
		testutil.RequireValue(f.FillSlots(offer))
		var numbers []uint64
		for _, slot := range f.slotsByRound[classRound{onion.ClassWrite, offer.Round}] {
			numbers = append(numbers, slot.report.number)
		}
		if !slices.Equal(numbers, expected) {
			t.Errorf("round %d has fragments of the reports %v, expected %v", round, numbers, expected)
		}
		if round == 0 {
			queueReport(4)
		}
	}
}

func TestAlteredReportNamesNoExpiredRound(t *testing.T) {
	const round, maxRoundShift = 1<<20 - 1, 600
	content := testutil.RequireValue(franking.Content{Kind: franking.KindText, Text: "text"}.Encode())
	var genuine []byte
	for chainSize := 0; genuine == nil && chainSize < franking.MaxReportSize; chainSize++ { // Encode accepts only a layout's size.
		genuine, _ = franking.Report{Round: round, Content: content, Chain: make([]byte, chainSize)}.Encode()
	}
	random, shiftedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		report, err := franking.ParseReport(alterWithinWindow(random, genuine, maxRoundShift))
		if err != nil || report.Round >= round {
			continue
		}
		if shiftedCount++; report.Round < round-maxRoundShift {
			t.Fatalf("the altered round is %d, expected at least %d", report.Round, round-maxRoundShift)
		}
	}
	if shiftedCount == 0 {
		t.Error("no alteration lowered the round")
	}
}

func TestFloodReportsNoMessageNearItsExpiry(t *testing.T) {
	var pool evidencePool
	pool.addEvidence(evidence{messageNumber: 1, readAt: time.Now().Add(-maxEvidenceAge - time.Minute)})
	pool.addEvidence(evidence{messageNumber: 2, readAt: time.Now()})
	if source, _ := pool.takeEvidence(rand.New(rand.NewPCG(1, 1)), history.ReportGenuine); source.messageNumber != 2 {
		t.Errorf("the flood reports message %d, expected 2", source.messageNumber)
	}
}
