package client

import (
	"context"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestRepeatedReportRefusesAnUnknownCategory(t *testing.T) {
	_, reporter, getReport := newSubmittedReport(t)
	expectError(t, getError(reporter.SubmitReport(getReport().MessageID, "thread")), ErrInvalidArgument)
	expectEqual(t, "category", testutil.RequireValue(reporter.SubmitReport(getReport().MessageID, "")).Category, CategoryThreat)
}

func TestInterruptedRefreshesReachEveryReport(t *testing.T) {
	const reportCount, roundsPerRefresh = 12, 4
	s, reporter, _ := newSubmittedReport(t)
	for range reportCount - 1 {
		testutil.RequireValue(reporter.SubmitEncodedReport(s.intake[0].Report, CategorySpam))
	}
	s.runUntilIdle()
	for index := range s.intake {
		s.answerReport(index, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	}
	s.runRounds(200)
	s.skipTime(time.Hour)
	s.runRounds(200)
	s.restartMember(reporter)
	lastReport := reporter.reports.Table.Open[reportCount-1]
	for index, report := range s.intake {
		if report.AnswerSecret == lastReport.Filing.Secret.DeriveAnswerSecret() {
			s.answerReport(index, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
		}
	}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	reporter.slotCount = 1
	for range 2 * reportCount / roundsPerRefresh {
		s.restartMember(reporter)
		expectError(t, reporter.RefreshReports(expired), context.Canceled)
		s.runRounds(roundsPerRefresh)
	}
	expectEqual(t, "state", testutil.RequireValue(reporter.GetReport(lastReport.ID.String())).State, ReportResolved)
}
