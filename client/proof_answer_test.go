package client

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

// buildDismissal returns the resolution of the first intake, as if it had been written in reportRound.
func (s *simulation) buildDismissal(reportRound uint64, filingHash []byte) *hushpb.ReportAnswer {
	return &hushpb.ReportAnswer{
		ReportHash: reportwire.HashReport(s.intake[0].Report), ReportRound: reportRound, FilingHash: filingHash,
		Verdict:    uint32(franking.VerdictVerified),
		DueRound:   reportwire.ComputeDueRound(s.network, franking.VerdictVerified, reportRound),
		Resolution: uint32(reportwire.ResolutionDismissed),
	}
}

func TestProofRefusesTheAnswerToAnotherReport(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	report := s.intake[0]
	ownHash := reportwire.HashFiling(report.AnswerSecret, report.Category)
	for name, test := range map[string]struct {
		answer  *hushpb.ReportAnswer
		isValid bool
	}{
		"own attempt":                {s.buildDismissal(report.round, ownHash), true},
		"own earlier attempt":        {s.buildDismissal(report.round-1, ownHash), true},
		"own attempt without a hash": {s.buildDismissal(report.round, nil), true},
		"earlier round without hash": {s.buildDismissal(report.round-1, nil), false},
		"later round of other secret": {
			s.buildDismissal(report.round+1, reportwire.HashFiling(reportwire.AnswerSecret{}, report.Category)), false,
		},
		"other category": {
			s.buildDismissal(report.round, reportwire.HashFiling(report.AnswerSecret, reportwire.CategorySpam)), false,
		},
	} {
		proof := testutil.RequireValue(reporter.GetReportProof(getReport().ID))
		proof.Answer = hushpb.Marshal(s.network.Sign(s.identityKeys[directory.Moderation], test.answer))
		summary, err := proof.Verify(s.network.ID)
		if (err == nil) != test.isValid || (summary.Resolution == "dismissed") != test.isValid {
			t.Errorf("%s: Verify = %+v, %v; expected validity %v", name, summary, err, test.isValid)
		}
	}
}

func TestModerationCannotInvalidateAProof(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	report := s.intake[0]
	s.writeAnswer(report, directory.Moderation, s.buildDismissal(report.round, []byte("other filing")))
	s.runRounds(10)
	expectEqual(t, "state after the answer to another filing", getReport().State, ReportSubmitted)
	s.writeAnswer(report, directory.Moderation, s.buildDismissal(report.round-1, nil))
	s.runUntil(func() bool { return getReport().State == ReportResolved })
	summary := testutil.RequireValue(testutil.RequireValue(reporter.GetReportProof(getReport().ID)).Verify(s.network.ID))
	expectEqual(t, "verdict in the proof", summary.Verdict, "")
}

func TestProofRefusesEachAlteredBitOfItsDirectories(t *testing.T) {
	proof, networkID := newFalseRejection(t)
	proof.Directories = append(proof.Directories, proof.Directories...) // A proof also holds the directory of its message.
	testutil.RequireValue(proof.Verify(networkID))
	for bit := range 8 * 8 {
		index := len(proof.Directories)/2 + bit/8
		proof.Directories[index] ^= 1 << (bit % 8)
		if getError(proof.Verify(networkID)) == nil {
			t.Errorf("the proof verifies with bit %d of its second directory altered", bit)
		}
		proof.Directories[index] ^= 1 << (bit % 8)
	}
}
