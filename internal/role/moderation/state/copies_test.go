package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

// buildCopyReport returns the report of a message that was sent now. Each caseNumber has another round.
func (m *testMachine) buildCopyReport(caseNumber, sender int, seed byte) *hushpb.FiledReport {
	privateKey, _ := frankingtest.NewMember()
	evidence := frankingtest.NewChain().BuildReport(privateKey, uint64(caseNumber), franking.Content{Kind: franking.KindText, Text: "threat"})
	evidence.Seed = franking.Seed{seed}
	report := m.buildReport(caseNumber, sender, caseNumber, reportwire.CategorySpam, "threat")
	report.Evidence.Report, report.Case.Message.SentUnixMs = testutil.RequireValue(evidence.Encode()), m.nowUnixMs
	return report
}

func TestCopiesOfAMessageHaveOneCase(t *testing.T) {
	m := newTestMachine(t)
	expectCaseCount := func(expected uint64, reports ...*hushpb.FiledReport) {
		t.Helper()
		m.expectCode(codes.OK, buildFileCommand(reports...))
		summary := queryView(m, func(view *View) *hushpb.ConsoleSummary { return view.Summarize(senior, m.nowUnixMs) })
		if count := summary.OpenCount + summary.ClosedCount; count != expected {
			t.Fatalf("the case count is %d, expected %d", count, expected)
		}
	}
	// The proposer omits the evidence from a command's second report of one copy.
	withoutEvidence := m.buildReport(2, 1, 100, reportwire.CategorySpam, "")
	withoutEvidence.Evidence, withoutEvidence.SenderKey, withoutEvidence.Case.Message = nil, nil, nil
	expectCaseCount(1, m.buildCopyReport(1, 1, 1), m.buildCopyReport(2, 1, 1), withoutEvidence)
	if count := m.getCase(1).ReportCount; count != 3 {
		t.Fatalf("the report count is %d, expected 3", count)
	}
	expectCaseCount(2, m.buildCopyReport(3, 1, 2))
	expectCaseCount(3, m.buildCopyReport(4, 2, 1))

	beforeRuling := m.buildCopyReport(5, 1, 1)
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 1))
	m.nowUnixMs += reviewMs
	expectCaseCount(3, beforeRuling)
	expectCaseCount(4, m.buildCopyReport(6, 1, 1))

	m.expectCode(codes.OK, buildCaseAction(senior, warn, 3, 4, 6))
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+reviewMs))
	if key := queryView(m, func(view *View) []byte { key, _ := findFirst(view.scanPrefix(copyTable.buildKey())); return key }); key != nil {
		t.Fatalf("the row %x outlasts its case", key)
	}
}
