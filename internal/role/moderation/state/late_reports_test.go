package state

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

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
