package client

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

// newFalseRejection returns the proof of a genuine report that moderation rejected.
func newFalseRejection(t tester) (ReportProof, [32]byte) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	s.runUntilIdle()
	s.answerReport(0, directory.Moderation, franking.VerdictRejected, reportwire.ResolutionNone)
	s.runUntil(func() bool { return testutil.RequireValue(bob.GetReport(message.ID)).State == ReportRejected })
	return testutil.RequireValue(bob.GetReportProof(message.ID)), s.network.ID
}

func TestProofVerification(t *testing.T) {
	proof, networkID := newFalseRejection(t)
	summary := testutil.RequireValue(proof.Verify(networkID))
	expectEqual(t, "summary", summary, ProofSummary{
		Category: CategoryThreat, SubmittedAt: summary.SubmittedAt, IsChainValid: true, Text: "threat", Verdict: "rejected",
	})
	expectEqual(t, "another network refuses", getError(proof.Verify([32]byte{1})) != nil, true)

	flipLastBit := func(field *[]byte) {
		*field = bytes.Clone(*field)
		(*field)[len(*field)-1] ^= 1
	}
	for name, alter := range map[string]func(*ReportProof){
		"version":          func(p *ReportProof) { p.Version++ },
		"report":           func(p *ReportProof) { flipLastBit(&p.Report) },
		"answer":           func(p *ReportProof) { flipLastBit(&p.Answer) },
		"directories":      func(p *ReportProof) { flipLastBit(&p.Directories) },
		"secret":           func(p *ReportProof) { p.Secret = p.Secret[1:] },
		"category":         func(p *ReportProof) { p.Category = CategorySpam },
		"attempt":          func(p *ReportProof) { p.Attempt++ },
		"acknowledgements": func(p *ReportProof) { p.Acknowledgements = p.Acknowledgements[:1] },
		"round": func(p *ReportProof) {
			p.Acknowledgements = slices.Clone(p.Acknowledgements)
			p.Acknowledgements[0].Round--
		},
	} {
		altered := proof
		alter(&altered)
		expectEqual(t, "refusal of altered "+name, getError(altered.Verify(networkID)) != nil, true)
	}
}

func FuzzProof(f *testing.F) {
	genuine, networkID := newFalseRejection(f)
	f.Add(testutil.RequireValue(json.Marshal(genuine)))
	f.Add([]byte(`{"secret": "", "acknowledgements": [{}], "report": "AQ=="}`))
	encoded := testutil.RequireValue(json.Marshal(genuine))
	f.Fuzz(func(t *testing.T, overrides []byte) {
		var proof ReportProof
		testutil.PanicOnError(json.Unmarshal(encoded, &proof))
		if json.Unmarshal(overrides, &proof) != nil {
			return
		}
		if summary, err := proof.Verify(networkID); err == nil {
			expectEqual(t, "text", summary.Text, "threat")
		}
	})
}

// Each proof here has only genuine signatures, and would accuse an honest moderation.
func TestReporterCannotProveAFalseAccusation(t *testing.T) {
	s, reporter, getReport := newSubmittedReport(t)
	report := s.intake[0]
	for name, alter := range map[string]func(*ReportProof){
		"expired answer to a late resend": func(p *ReportProof) {
			p.Answer = hushpb.Marshal(s.network.Sign(s.identityKeys[directory.Moderation], &hushpb.ReportAnswer{
				ReportHash: reportwire.HashReport(p.Report), Verdict: uint32(franking.VerdictExpired),
				ReportRound: report.round + s.network.CountRounds(directory.ReportWindow),
			}))
		},
		"fragment stored after the others expired": func(p *ReportProof) {
			write := testutil.RequireValue(reportwire.Filing{
				Secret: reportwire.Secret(p.Secret), Category: report.Category, Report: p.Report,
			}.Seal(s.network, s.keys))[0]
			round := report.round + s.network.CountRounds(directory.MessageLifetime) + 1000
			signed := s.network.Sign(s.identityKeys[directory.Mailbox], reportwire.NewAcknowledgement(write.Address, write.Body, round))
			p.Acknowledgements[0] = Acknowledgement{round, signed.Signature}
		},
	} {
		proof := testutil.RequireValue(reporter.GetReportProof(getReport().ID))
		testutil.RequireValue(proof.Verify(s.network.ID))
		if alter(&proof); getError(proof.Verify(s.network.ID)) == nil {
			t.Errorf("%s: the proof verifies", name)
		}
	}
}
