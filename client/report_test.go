package client

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// answerReport writes an answer, signed by signer, to the intake with the given index.
func (s *simulation) answerReport(index int, signer directory.Operator, verdict franking.Verdict, resolution reportwire.Resolution) {
	report := s.intake[index]
	answer := &hushpb.ReportAnswer{
		ReportHash: reportwire.HashReport(report.Report), Verdict: uint32(verdict), ReportRound: report.round, Resolution: uint32(resolution),
	}
	if verdict == franking.VerdictVerified {
		answer.DueRound = report.round + s.network.CountRounds(reportwire.ReviewPeriod)
	}
	s.writeAnswer(report, signer, answer)
}

func (s *simulation) writeAnswer(report receivedReport, signer directory.Operator, answer *hushpb.ReportAnswer) {
	sealed := reportwire.SealAnswer(s.network, report.AnswerSecret, s.network.Sign(s.identityKeys[signer], answer))
	s.appendRecord(onion.Operation{Address: [32]byte(sealed.Address), WriteID: [16]byte(sealed.WriteId), Body: sealed.Body}, nil)
}

func newSubmittedReport(t *testing.T) (s *simulation, reporter *member, getReport func() Report) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	expectError(t, getError(alice.SubmitReport(message.ID, "")), ErrNotAllowed)
	expectError(t, getError(bob.SubmitReport(message.ID, "unknown")), ErrInvalidArgument)
	expectEqual(t, "state", testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat)).State, ReportQueued)
	s.runUntilIdle()
	expectEqual(t, "state of a repeated report", testutil.RequireValue(bob.SubmitReport(message.ID, CategorySpam)).State, ReportSubmitted)
	return s, bob, func() Report { return testutil.RequireValue(bob.GetReport(message.ID)) }
}

func TestReportStates(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	preview := getReport().Preview
	expectEqual(t, "reportable period", preview.ReportableUntil.Sub(preview.Time), 30*24*time.Hour)
	expectEqual(t, "intake is the export",
		bytes.Equal(s.intake[0].Report, testutil.RequireValue(reporter.ExportReport(getReport().MessageID))), true)
	s.answerReport(0, directory.Mailbox, franking.VerdictRejected, reportwire.ResolutionNone)
	s.runRounds(10)
	expectEqual(t, "state after a forged answer", getReport().State, ReportSubmitted)
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runUntil(func() bool { return getReport().State == ReportVerified })
	s.skipTime(reportwire.ReviewPeriod)
	s.restartMember(reporter)
	s.runUntil(func() bool { return getReport().State == ReportOverdue })
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
	s.skipTime(reports.MaxProbeInterval)
	s.runUntil(func() bool { return getReport().State == ReportResolved })

	s.restartMember(reporter)
	clear(reporter.operationCount)
	s.runRounds(200)
	expectEqual(t, "operation kinds after the resolution", len(reporter.operationCount), 0)
	reports := testutil.RequireValue(reporter.ListReports())
	expectEqual(t, "report count", len(reports), 1)
	expectEqual(t, "report", [3]string{reports[0].Verdict, reports[0].Resolution, reports[0].Preview.Text},
		[3]string{"verified", "warned", "threat"})

	proof := testutil.RequireValue(reporter.GetReportProof(reports[0].ID))
	filing := reportwire.Filing{
		Secret: reportwire.Secret(proof.Secret), Attempt: proof.Attempt, Category: reportwire.CategoryThreat,
		Report: proof.Report, Attachments: proof.Attachments,
	}
	for i, write := range testutil.RequireValue(filing.Seal(s.network, s.keys)) {
		testutil.PanicOnError(reportwire.VerifyAcknowledgement(s.network, write, proof.Acknowledgements[i].Round,
			proof.Acknowledgements[i].Signature))
	}
	testutil.RequireValue(reportwire.VerifyAnswer(s.network, proof.Report,
		testutil.RequireValue(hushpb.Unmarshal[hushpb.Signed](proof.Answer))))
}

func TestReportIsResentUntilAVerdict(t *testing.T) {
	s, _, getReport := newSubmittedReport(t)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	s.answerReport(1, directory.Moderation, franking.VerdictUnavailable, reportwire.ResolutionNone)
	if roundCount := s.runUntil(func() bool {
		return len(s.intake) == 3
	}); uint64(roundCount) >= s.network.CountRoundsCeil(schema.VerdictTimeout) {
		t.Fatalf("the resend after an unavailable answer took %d rounds", roundCount)
	}
	s.skipTime(directory.ReportWindow)
	s.runUntil(func() bool { return len(s.intake) == 4 })
	s.answerReport(3, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
	s.runRounds(10)
	expectEqual(t, "verdict after a late resend expired", getReport().Verdict, "")
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runUntil(func() bool { return getReport().Verdict == "verified" })
	s.runRounds(1000)
	expectEqual(t, "attempt count", len(s.intake), 4)
}

func TestModerationCannotPostponeTheDueDate(t *testing.T) {
	const delayRounds = 1 << 28
	for name, reportRoundOffset := range map[string]uint64{"due_round": 0, "report_round": delayRounds} {
		s, _, getReport := newSubmittedReport(t)
		report := s.intake[0]
		s.writeAnswer(report, directory.Moderation, &hushpb.ReportAnswer{
			ReportHash: reportwire.HashReport(report.Report), Verdict: uint32(franking.VerdictVerified),
			ReportRound: report.round + reportRoundOffset, DueRound: report.round + s.network.CountRounds(reportwire.ReviewPeriod) + delayRounds,
		})
		s.runRounds(10)
		expectEqual(t, "state after an answer with a postponed "+name, getReport().State, ReportSubmitted)
	}
}

// If only reporters went offline, an invalid moderation key would show the entry who they are.
func TestInvalidModerationKeyDoesNotStopAReporter(t *testing.T) {
	s, _, reporter, id := newContactPair(t)
	validKey := s.keys.ModerationKey
	s.keys.ModerationKey = [32]byte{}
	testutil.RequireValue(reporter.SubmitEncodedReport([]byte("report"), ""))
	s.runRounds(3)
	expectError(t, getError(reporter.Send(id, "text")), nil)
	s.keys.ModerationKey = validKey
	s.runUntil(func() bool { return len(s.intake) == 1 })
}

// The entry and moderation could otherwise identify a reporter by the key that its report is sealed to.
func TestReportIsSealedUnderTheDirectoryOfItsRounds(t *testing.T) {
	s, _, reporter, _ := newContactPair(t)
	published, equivocated := s.keys, *s.keys
	equivocated.Digest[0]++ // Moderation can reuse Serial once the client has dropped the expired directory.
	_, equivocated.ModerationKey = onion.GenerateKey()
	s.keys, s.chooseFault = &equivocated, func(*member) fault { return faultRefused }
	testutil.RequireValue(reporter.SubmitEncodedReport([]byte("report"), ""))
	var markedAddress [32]byte
	s.alterSlot = func(_ *member, slot *session.Slot) { markedAddress = slot.Operation.Address }
	s.runRounds(3)
	s.keys, s.chooseFault, s.alterSlot = published, nil, nil
	s.runUntil(func() bool { return len(s.intake)+len(s.mailboxes[markedAddress]) > 0 })
	expectEqual(t, "count of fragments sealed to the equivocated key", len(s.mailboxes[markedAddress]), 0)
}
