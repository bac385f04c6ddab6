package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// buildAttempt returns a threat report of case 1 by reporter 1, written in reportRound with a token of its own.
func (m *testMachine) buildAttempt(reportRound uint64) *hushpb.FiledReport {
	m.nowUnixMs++
	report := m.buildReport(1, 1, 1, threat, "text")
	report.WrittenUnixMs, report.Reporter.Answer.ReportRound = m.nowUnixMs, reportRound
	report.Case.Priority, report.TokenTag, report.TokenExpiresUnixMs = 1, hashNumber(int(reportRound)), reviewMs
	return report
}

func (m *testMachine) expectStoredAnswer(reportRound uint64, resolution reportwire.Resolution) {
	m.t.Helper()
	stored := queryView(m, func(view *View) *hushpb.ReportAnswer { return view.findStoredAnswer(m.buildAttempt(0).Reporter) })
	if stored.GetReportRound() != reportRound || stored.GetResolution() != uint32(resolution) {
		m.t.Fatalf("the stored answer is %v, expected round %d and resolution %v", stored, reportRound, resolution)
	}
}

func TestRenewalDoesNotReopenADismissedCase(t *testing.T) {
	m := newTestMachine(t)
	m.expectCode(codes.OK, buildFileCommand(m.buildAttempt(10)))
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.expectCode(codes.OK, buildFileCommand(m.buildAttempt(20)))
	m.expectResolutions(map[int]reportwire.Resolution{1: reportwire.ResolutionDismissed})
	m.expectCode(codes.OK, buildFileCommand(m.buildAttempt(30)))
	m.runDueTimers()
	m.expectQueue()
	m.expectResolutions(nil)
	m.expectStoredAnswer(10, reportwire.ResolutionDismissed)
}

func TestAnswerOfVersion2IsStoredAndOutlivesItsCase(t *testing.T) {
	m := newTestMachine(t)
	command := buildFileCommand(m.buildAttempt(10))
	command.Version, command.UnixMs = 2, m.nowUnixMs
	m.expectCode(codes.OK, command)
	m.expectStoredAnswer(0, reportwire.ResolutionNone)
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 1))
	m.expectStoredAnswer(10, reportwire.ResolutionNone)
	m.deliverBatch(1000)
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+1))
	if c := m.getCase(1); c != nil {
		t.Fatalf("the expired case is %v, expected nil", c)
	}
	m.expectStoredAnswer(10, reportwire.ResolutionWarned)
}

func TestSameSecretWithAnotherCategoryIsALaterReport(t *testing.T) {
	m := newTestMachine(t)
	for index, category := range []reportwire.Category{spam, threat} {
		report := m.buildAttempt(uint64(10 + index))
		report.Case.Category, report.Reporter.Answer.FilingHash = uint32(category), []byte{byte(category)}
		m.expectCode(codes.OK, buildFileCommand(report))
		m.expectQueue(1)
		m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
		m.expectResolutions(map[int]reportwire.Resolution{1: reportwire.ResolutionDismissed})
	}
}
