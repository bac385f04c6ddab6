package moderation_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

// resendReport deletes the answers to report, and streams it again as if it were written in round.
func (m *fakeMailbox) resendReport(report sealedReport, round uint64) {
	defer m.changed.Broadcast()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.answers, report.Secret.DeriveAnswerSecret().DeriveAddress())
	record := proto.CloneOf(report.record)
	record.Round = round
	m.rounds = append(m.rounds, &hushpb.WatchReportsResponse{CompleteRound: uint64(len(m.rounds) + 1), Records: []*hushpb.ReportRecord{record}})
}

func TestResendGetsTheAnswerThatItsReporterMissed(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	sender, _ := frankingtest.NewMember()
	encoded := moderationtest.BuildReport(n.chain, sender, 1, "text")
	sealed := n.sealReports(encoded, encoded, moderationtest.BuildReport(n.chain, sender, 1, "another text"))
	report, lateReport, otherReport := sealed[0], sealed[1], sealed[2]
	lateRound := n.Network.CountRounds(directory.ReportWindow + day)
	n.mailbox.commitRound(report)
	verdict := n.waitForAnswer(report, 0)
	if verdict.IsForOtherFiling(report.Filing) || !verdict.IsForOtherFiling(lateReport.Filing) {
		t.Fatalf("the verdict has the filing hash %x, expected that of its own report", verdict.FilingHash)
	}

	n.mailbox.resendReport(report, lateRound)
	if answer := n.waitForAnswer(report, 0); !proto.Equal(answer.Signed, verdict.Signed) {
		t.Fatalf("a late resend got %+v, expected the first verdict", answer)
	}
	if answer := n.waitForAnswer(report, 1); answer.Verdict != franking.VerdictExpired || answer.ReportRound != lateRound {
		t.Fatalf("the second answer is %+v, expected the verdict on the late resend", answer)
	}
	n.mailbox.resendReport(lateReport, lateRound)
	if answer := n.waitForAnswer(lateReport, 0); answer.Verdict != franking.VerdictExpired {
		t.Fatalf("another reporter's late report got %+v, expected expired", answer)
	}

	caseID := n.listCases()[0].Id
	n.takeAction(hushpb.Action_ACTION_DISMISS, caseID)
	resolution := n.waitForAnswer(report, 2)
	// Deliveries are sequential, so the first is confirmed once a second is written.
	n.mailbox.commitRound(otherReport)
	n.waitForAnswer(otherReport, 0)
	n.takeAction(hushpb.Action_ACTION_WARN, n.listCases()[0].Id)
	n.waitForAnswer(otherReport, 1)
	for _, round := range []uint64{n.Network.CountRounds(day), lateRound} {
		n.mailbox.resendReport(report, round)
		if answer := n.waitForAnswer(report, 0); !proto.Equal(answer.Signed, resolution.Signed) {
			t.Fatalf("a resend in round %d got %+v, expected the resolution", round, answer)
		}
	}
	if closed := testutil.RequireValue(n.admin.GetCase(n.ctx, &hushpb.GetCaseRequest{Id: caseID})).Case; closed.ReportCount != 1 || closed.ReopenCount != 0 {
		t.Errorf("after the resends, the case is %v, expected one report and one review", closed)
	}
}

func TestResolutionIsWrittenAgainUntilADecisionFollows(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	sender, _ := frankingtest.NewMember()
	report := n.sealReports(moderationtest.BuildReport(n.chain, sender, 1, "text"))[0]
	n.mailbox.commitRound(report)
	n.waitForAnswer(report, 0)
	n.mailbox.isStalled.Store(true)
	n.takeAction(hushpb.Action_ACTION_WARN, n.listCases()[0].Id)
	n.waitForAnswer(report, 1)

	address := report.Secret.DeriveAnswerSecret().DeriveAddress()
	n.mailbox.mutex.Lock()
	n.mailbox.answers[address] = slices.Clone(n.mailbox.answers[address][:1]) // A rollback loses the resolution.
	n.mailbox.mutex.Unlock()
	n.waitForAnswer(report, 1)
}
