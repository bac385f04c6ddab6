package moderation

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
)

func TestEarlierVerdictNamesItsCaseWithoutKeys(t *testing.T) {
	network := moderationtest.NewNetwork(512)
	store, ratchet := directory.NewStore(network), keyring.GenerateRatchet()
	sender, _ := frankingtest.NewMember()
	report := moderationtest.BuildReport(issueDirectory(t, store, 1, ratchet), sender, 1, "text")
	found := verifier{store, keyring.NewCache([]*hushpb.Ratchet{ratchet}), 1, nil}.decideReport(writtenReport{encoded: report, round: 1})
	for name, test := range map[string]struct {
		signer             directory.Operator
		verdict            franking.Verdict
		report, filingHash []byte
		expectedCaseID     string
	}{
		"genuine":         {directory.Moderation, franking.VerdictVerified, report, nil, found.formatCaseID()},
		"other signer":    {directory.Mailbox, franking.VerdictVerified, report, nil, ""},
		"no case":         {directory.Moderation, franking.VerdictUnavailable, report, nil, ""},
		"other report":    {directory.Moderation, franking.VerdictVerified, report[1:], nil, ""},
		"current release": {directory.Moderation, franking.VerdictVerified, report, []byte{1}, ""},
	} {
		signed := network.Sign(moderationtest.DeriveIdentityKey(test.signer), &hushpb.ReportAnswer{
			ReportHash: reportwire.HashReport(test.report), FilingHash: test.filingHash, ReportRound: 1,
			Verdict: uint32(test.verdict), DueRound: reportwire.ComputeDueRound(network, test.verdict, 1),
		})
		verdict, caseID := parseEarlierVerdict(network, &reportwire.Opened{Report: report, Attachments: &hushpb.ReportAttachments{Verdict: signed}})
		if caseID != test.expectedCaseID || (verdict == nil) != (caseID == "") {
			t.Errorf("%s: parseEarlierVerdict = %v, %q; expected the case %q", name, verdict, caseID, test.expectedCaseID)
		}
	}
}
