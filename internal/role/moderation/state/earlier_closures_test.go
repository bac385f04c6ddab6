package state

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestResolutionOfVersion2IsFoundAfterItsCaseIsDeleted(t *testing.T) {
	m := newTestMachine(t)
	applyVersion2 := func(command *hushpb.ModerationCommand) (unixMs uint64) {
		m.nowUnixMs += 10
		command.Version, command.UnixMs = 2, m.nowUnixMs
		m.expectCode(codes.OK, command)
		return m.nowUnixMs
	}
	closeCase := func(caseNumber int, category reportwire.Category, action hushpb.Action) (reportedUnixMs uint64) {
		reportedUnixMs = applyVersion2(buildFileCommand(m.buildReport(caseNumber, caseNumber, int(category), category, "text")))
		applyVersion2(buildCaseAction(senior, action, caseNumber))
		return reportedUnixMs
	}
	spamUnixMs, threatUnixMs, otherUnixMs := closeCase(1, spam, dismiss), closeCase(1, threat, warn), closeCase(2, spam, dismiss)
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+1))
	const forgottenReporter, storedReporter = 99, int(spam)
	for name, test := range map[string]struct {
		caseNumber, reporter int
		reportedUnixMs       uint64
		expected             reportwire.Resolution
	}{
		"first review":      {1, forgottenReporter, spamUnixMs, reportwire.ResolutionDismissed},
		"second review":     {1, forgottenReporter, threatUnixMs, reportwire.ResolutionWarned},
		"after a warning":   {1, forgottenReporter, m.nowUnixMs, reportwire.ResolutionWarned},
		"after a dismissal": {2, forgottenReporter, m.nowUnixMs + 1, reportwire.ResolutionNone},
		"stored answer":     {2, storedReporter, otherUnixMs, reportwire.ResolutionNone},
		"unknown case":      {3, forgottenReporter, spamUnixMs, reportwire.ResolutionNone},
	} {
		reporter := m.buildReport(test.caseNumber, 1, test.reporter, spam, "text").Reporter
		if actual := queryView(m, func(view *View) reportwire.Resolution {
			return view.FindEarlierResolution(buildCaseID(test.caseNumber), reporter, test.reportedUnixMs)
		}); actual != test.expected {
			t.Errorf("%s: the resolution is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestResendWithoutAVerdictDoesNotReopenACaseOfVersion2(t *testing.T) {
	m := newTestMachine(t)
	applyVersion2 := func(command *hushpb.ModerationCommand) {
		command.Version, command.UnixMs = 2, m.nowUnixMs
		m.expectCode(codes.OK, command)
	}
	applyVersion2(buildFileCommand(m.buildAttempt(10)))
	applyVersion2(buildCaseAction(senior, dismiss, 1))
	deliveries := queryView(m, func(view *View) []*hushpb.ResolutionDelivery { return view.ListDueDeliveries(m.nowUnixMs, 1) })
	applyVersion2(&hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: &hushpb.ModerationCommand_Deliveries{Deliveries: deliveries}}})
	m.expectCode(codes.OK, buildFileCommand(m.buildAttempt(20)))
	var err error
	if m.getCase(1).State != stateClosed {
		err = errors.New("the resend reopened the dismissed case")
	}
	testutil.ExpectFailure(t, "until moderation has read the retained reports again, a resend can reopen a case that an earlier release closed", err)
}

func TestErasedReporterOfVersion2GetsItsResolution(t *testing.T) {
	m := closeCaseAfterShardRemoval(t)
	m.applyAtVersion(2, buildExpireCommand(1, m.nowUnixMs+1))
	m.expectCode(codes.OK, buildFileCommand()) // It migrates the tables.
	var err error
	if queryView(m, func(view *View) *hushpb.ReportAnswer { return view.findStoredAnswer(m.buildAttempt(40).Reporter) }).GetResolution() == 0 {
		err = errors.New("a resend without a verdict finds no resolution")
	}
	testutil.ExpectFailure(t, "a reporter without a verdict misses a resolution if the window ended before the upgrade", err)
}
