package client

import (
	"context"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func newVerifiedReport(t *testing.T) (s *simulation, reporter *member, getReport func() Report) {
	s, reporter, getReport = newSubmittedReport(t)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runUntil(func() bool { return getReport().State == ReportVerified })
	return s, reporter, getReport
}

func TestResolutionAtTheIndexOfAnExpiredVerdictIsRead(t *testing.T) {
	s, reporter, getReport := newVerifiedReport(t)
	s.skipTime(directory.MessageLifetime + time.Hour)
	delete(s.mailboxes, s.intake[0].AnswerSecret.DeriveAddress())
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.restartMember(reporter)
	s.runUntil(func() bool { return getReport().State != ReportVerified })
	expectEqual(t, "state", getReport().State, ReportResolved)
}

func TestReportIsOverdueOnlyAfterItsResendIsUnanswered(t *testing.T) {
	s, _, getReport := newVerifiedReport(t)
	s.skipTime(directory.MessageLifetime + time.Hour)
	delete(s.mailboxes, s.intake[0].AnswerSecret.DeriveAddress())
	s.runUntil(func() bool { return len(s.intake) == 2 })
	expectEqual(t, "state during the resend", getReport().State, ReportVerified)
	s.runUntil(func() bool { return getReport().State == ReportOverdue })
}

func TestExpiredResendEndsTheWaitForAVerdict(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	s.skipTime(directory.ReportWindow)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	s.answerReport(1, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
	s.runRounds(1000)
	expectEqual(t, "attempt count", len(s.intake), 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	expectEqual(t, "state", testutil.RequireValue(reporter.WaitVerdict(ctx, getReport().ID)).State, ReportSubmitted)
}

func TestSuspensionEndsTheWaitForAnswers(t *testing.T) {
	s, reporter, _ := newVerifiedReport(t)
	unanswered := testutil.RequireValue(reporter.SubmitEncodedReport(s.intake[0].Report, CategorySpam))
	reporter.env.Connection.Status.State = session.StateSuspended
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	expectError(t, reporter.RefreshReports(ctx), ErrSuspended)
	expectError(t, getError(reporter.WaitVerdict(ctx, unanswered.ID)), ErrSuspended)
}

func TestReportIsResentAfterAnAnnouncedLoss(t *testing.T) {
	s, reporter, getReport := newVerifiedReport(t)
	s.skipTime(reportwire.ReviewPeriod + time.Hour)
	s.restartMember(reporter)
	// The probe precedes the index that announces the loss.
	reporter.env.Connection.Status.SyncRound = s.round + 300
	s.runRounds(200)
	expectEqual(t, "state during the catch-up", getReport().State, ReportVerified)
	s.announceLosses(1)
	s.restartMember(reporter)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	expectEqual(t, "state during the resend", getReport().State, ReportVerified)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.runUntil(func() bool { return getReport().State == ReportResolved })
}

func TestAnswerCursorOfAnEarlierReleaseReadsAReusedIndex(t *testing.T) {
	s, reporter, getReport := newVerifiedReport(t)
	clear(reporter.reports.Table.Open[0].LastAnswerID[:])
	delete(s.mailboxes, s.intake[0].AnswerSecret.DeriveAddress())
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.runUntil(func() bool { return getReport().State == ReportResolved })
	expectEqual(t, "attempt count", len(s.intake), 1)
}

func TestInterruptedResendContinuesOnlyAfterAProbe(t *testing.T) {
	s, reporter, getReport := newVerifiedReport(t)
	s.chooseFault = func(*member) fault {
		if reporter.reports.Table.Open[0].Sending != nil {
			return faultRefused
		}
		return faultNone
	}
	reporter.reports.Table.Open[0].MarkLost(s.round)
	s.runUntil(func() bool { return reporter.reports.Table.Open[0].Sending != nil })
	s.chooseFault = nil
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionDismissed)
	s.restartMember(reporter)
	s.runUntil(func() bool { return getReport().State == ReportResolved })
	expectEqual(t, "attempt count", len(s.intake), 1)
}

func TestResendCarriesAVerdictOfAnEarlierRelease(t *testing.T) {
	s, reporter, _ := newVerifiedReport(t)
	delete(s.mailboxes, s.intake[0].AnswerSecret.DeriveAddress())
	s.runUntil(func() bool { return len(s.intake) == 2 })
	expectEqual(t, "the first attempt has a verdict", s.intake[0].Attachments.GetVerdict() != nil, false)
	expectEqual(t, "the resend's verdict", string(s.intake[1].Attachments.GetVerdict().GetSignature()),
		string(reporter.reports.Table.Open[0].Answer.Signed.Signature))
}

// After an outage, moderation may answer a late resend before the attempt that was in time.
func TestWaitForAVerdictOutlastsAnEarlierAnswerToTheResend(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	s.skipTime(directory.ReportWindow)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	s.answerReport(1, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
	s.runUntil(func() bool { return reporter.reports.Table.Open[0].IsResubmissionExpired })
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	expectError(t, getError(reporter.WaitVerdict(endedContext, getReport().ID)), context.Canceled)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runRounds(int(s.network.CountRounds(schema.VerdictTimeout)))
	expectEqual(t, "verdict", testutil.RequireValue(reporter.WaitVerdict(endedContext, getReport().ID)).Verdict, "verified")
}

func TestWaitForAnEarlierVerdictSurvivesARestart(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	s.skipTime(directory.ReportWindow)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	s.answerReport(1, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
	s.runUntil(func() bool { return reporter.reports.Table.Open[0].IsResubmissionExpired })
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	s.restartMember(reporter)
	expectError(t, getError(reporter.WaitVerdict(endedContext, getReport().ID)), context.Canceled)
	s.runRounds(2 * int(s.network.CountRounds(schema.VerdictTimeout)))
	s.restartMember(reporter)
	expectEqual(t, "state", testutil.RequireValue(reporter.WaitVerdict(endedContext, getReport().ID)).State, ReportSubmitted)
}
