package state

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestReportAfterAWarningIsCountedOnce(t *testing.T) {
	m := newTestMachine(t)
	first := m.fileNewReport(1, 1, threat, 0)
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 1))
	second := m.fileNewReport(1, 2, threat, 0)
	m.deliverBatch(1000)
	m.expectCode(codes.OK, first)
	m.expectCode(codes.OK, second)
	if c := m.getCase(1); c.ReportCount != 2 || c.State != stateClosed {
		t.Errorf("the case is %v, expected a closed case with 2 reports", c)
	}
}

func TestFollowUpIsNoFurtherReporter(t *testing.T) {
	for name, prepareCase := range map[string]func(*testMachine){
		"overtaken": func(*testMachine) {},
		"open":      func(m *testMachine) { m.fileNewReport(1, 1, reportwire.CategorySpam, 0) },
		"dismissed": func(m *testMachine) {
			m.fileNewReport(1, 1, reportwire.CategorySpam, 0)
			m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
		},
		"warned": func(m *testMachine) {
			m.fileNewReport(1, 1, threat, 0)
			m.expectCode(codes.OK, buildCaseAction(senior, warn, 1))
		},
	} {
		m := newTestMachine(t)
		prepareCase(m)
		m.nowUnixMs++
		for range 2 { // A new leader files it again.
			followUp := m.buildReport(1, 1, 2, threat, "text")
			followUp.Case.FollowUpCount, followUp.WrittenUnixMs = 1, m.nowUnixMs
			m.expectCode(codes.OK, buildFileCommand(followUp))
		}
		if count := presentCase(m.getCase(1)).ReportCount; count != 1 {
			t.Errorf("%s: report_count is %d after the follow-up, expected 1", name, count)
		}
		if name == "overtaken" {
			m.fileNewReport(1, 1, reportwire.CategorySpam, 0)
		}
		m.fileNewReport(1, 3, threat, 0)
		if count := presentCase(m.getCase(1)).ReportCount; count != 2 {
			t.Errorf("%s: report_count is %d after another member's report, expected 2", name, count)
		}
	}
}

func TestSenderCannotTellThatARecipientHasReported(t *testing.T) {
	// isLastReviewImmediate dismisses earlierCount reports, and returns whether the next one is reviewed at once.
	isLastReviewImmediate := func(earlierCount int) bool {
		m := newTestMachine(t)
		for reporter := range earlierCount {
			m.fileNewReport(1, reporter, threat, 0)
			m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
		}
		m.fileNewReport(1, earlierCount, threat, 0)
		return m.getCase(1).State == stateOpen
	}
	var err error
	if alone, afterRecipient := isLastReviewImmediate(1), isLastReviewImmediate(2); alone != afterRecipient {
		err = fmt.Errorf("the review of a sender's second report is immediate: %v alone, and %v after a recipient's report", alone, afterRecipient)
	}
	testutil.ExpectFailure(t, "a sender can learn that a recipient has reported", err)
}
