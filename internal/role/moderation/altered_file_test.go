package moderation_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/reportfile"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

func (c *testCluster) verifyFile(file []byte) franking.Verdict {
	return franking.Verdict(testutil.RequireValue(reportfile.Verify(c.ctx, c.admin, bytes.NewReader(file))).Verdict)
}

func flipBit(file []byte, offset, bit int) []byte {
	altered := bytes.Clone(file)
	altered[offset] ^= 1 << bit
	return altered
}

func TestAlteredHeaderOfAnExportIsRejected(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	keys := n.waitForDirectory()
	sender, _ := frankingtest.NewMember()
	report := moderationtest.BuildReport(n.chain, sender, 1, "text")
	for _, signed := range []*hushpb.Signed{keys.Signed, nil} {
		file := reportwire.EncodeFile(report, &hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(keys), Directory: signed})
		if verdict := n.verifyFile(file); verdict != franking.VerdictVerified {
			t.Fatalf("the genuine file is %v", verdict)
		}
		// The first bytes hold every size and field number, and the rest is signed.
		const framingSize = 20
		for offset := range len(file) - len(report) {
			for bit := range 8 {
				if offset >= framingSize && (offset*8+bit)%199 != 0 {
					continue
				}
				if verdict := n.verifyFile(flipBit(file, offset, bit)); verdict != franking.VerdictRejected {
					t.Fatalf("with bit %d of byte %d altered, a file of %d bytes is %v", bit, offset, len(file), verdict)
				}
			}
		}
	}
}

func TestAlteredFileOfVersion1IsRejectedUnlessItsRoundWasMissed(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	n.waitForDirectory()
	sender, _ := frankingtest.NewMember()
	buildAlteredFile := func(round uint64) []byte {
		return bytes.Replace(moderationtest.BuildReport(n.chain, sender, round, "text"), []byte("text"), []byte("next"), 1)
	}
	missedRoundCount := n.Network.CountRounds(time.Minute)
	n.mailbox.commitRound()
	nodetest.WaitUntil(t, "the altered file is rejected", func() bool { return n.verifyFile(buildAlteredFile(1)) == franking.VerdictRejected })

	// The stream skips a minute, as it does after a restore of every server.
	laterRound := 1 + missedRoundCount
	nodetest.WaitUntil(t, "an altered file of a later round is rejected", func() bool {
		laterRound++
		n.mailbox.mutex.Lock()
		n.mailbox.rounds = append(n.mailbox.rounds, &hushpb.WatchReportsResponse{CompleteRound: laterRound})
		n.mailbox.mutex.Unlock()
		n.mailbox.changed.Broadcast()
		time.Sleep(n.Network.RoundInterval)
		return n.verifyFile(buildAlteredFile(laterRound)) == franking.VerdictRejected
	})
	for round, expected := range map[uint64]franking.Verdict{1: franking.VerdictRejected, missedRoundCount: franking.VerdictUnavailable} {
		if verdict := n.verifyFile(buildAlteredFile(round)); verdict != expected {
			t.Errorf("an altered file of round %d is %v, expected %v", round, verdict, expected)
		}
	}
}

func TestAlteredProofIsRejected(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	keys := c.GetNodeStore(c.ListNodes(directory.Moderation)[0]).FindNewestDirectory(testutil.RequireValue(franking.ParseReport(c.report)).Round)
	file := reportwire.EncodeFile(c.report, &hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(keys), Directory: keys.Signed})
	genuine := testutil.RequireValue(c.recipient.SubmitEncodedReport(file, client.CategoryThreat))
	c.waitForVerdict(genuine.ID, franking.VerdictVerified)
	c.waitForVerdict(testutil.RequireValue(c.recipient.SubmitEncodedReport(flipBit(file, 100, 0), client.CategoryThreat)).ID, franking.VerdictRejected)
	proof := testutil.RequireValue(c.recipient.GetReportProof(genuine.ID))
	if verdict := c.verifyFile(testutil.RequireValue(json.Marshal(proof))); verdict != franking.VerdictVerified {
		t.Fatalf("the genuine proof is %v", verdict)
	}
	for name, alter := range map[string]func(*client.ReportProof){
		"acknowledgements": func(p *client.ReportProof) { p.Acknowledgements = nil },
		"answer":           func(p *client.ReportProof) { p.Answer = slices.Repeat([]byte{1}, len(p.Answer)) },
		"category":         func(p *client.ReportProof) { p.Category = client.CategorySpam },
	} {
		altered := proof
		alter(&altered)
		if verdict := c.verifyFile(testutil.RequireValue(json.Marshal(altered))); verdict != franking.VerdictRejected {
			t.Errorf("a proof with altered %s is %v", name, verdict)
		}
	}
	foreign := testutil.RequireValue(c.admin.VerifyReport(c.ctx, &hushpb.VerifyReportRequest{Report: file, NetworkId: flipBit(c.Network.ID[:], 0, 0)}))
	if verdict := franking.Verdict(foreign.Verdict); verdict != franking.VerdictRejected {
		t.Errorf("the report of another network's proof is %v", verdict)
	}
}
