package client

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestReporterLearnsOfASuspensionAfterAWarning(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.runUntil(func() bool { return getReport().Resolution == "warned" })
	s.restartMember(reporter)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionSuspended)
	s.runUntil(func() bool { return getReport().Resolution == "suspended" })
	expectEqual(t, "count of probed reports", len(reporter.reports.Table.Open), 0)
}

func TestProbesForAnAmendmentEndWithTheReportWindow(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionDismissed)
	s.runUntil(func() bool { return getReport().Resolution == "dismissed" })
	s.skipTime(directory.ReportWindow)
	s.runUntil(func() bool { return len(reporter.reports.Table.Open) == 0 })
	s.restartMember(reporter)
	expectEqual(t, "resolution", getReport().Resolution, "dismissed")
	expectEqual(t, "count of probed reports", len(reporter.reports.Table.Open), 0)
}
