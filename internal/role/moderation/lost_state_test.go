package moderation_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/reportfile"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestExportedReportIsNotRejectedForALostDirectory(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	held, lostChain := n.waitForDirectory(), *n.chain
	lostChain.PrivateKeys[2][0] ^= 1
	lost := n.buildDirectory(&lostChain, held)
	sender, _ := frankingtest.NewMember()
	report, keysID := moderationtest.BuildReport(&lostChain, sender, 1, "text"), reportwire.ComputeKeysID(lost)
	for _, test := range []struct {
		name        string
		attachments *hushpb.ReportAttachments
		expected    franking.Verdict
	}{
		{"version 1", nil, franking.VerdictUnavailable},
		{"held keys", &hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(held)}, franking.VerdictRejected},
		{"lost keys", &hushpb.ReportAttachments{KeysId: keysID}, franking.VerdictUnavailable},
		{"lost keys and their directory", &hushpb.ReportAttachments{KeysId: keysID, Directory: lost.Signed}, franking.VerdictVerified},
		{"version 1 once the directory is held", nil, franking.VerdictVerified},
	} {
		response, err := reportfile.Verify(n.ctx, n.admin, bytes.NewReader(reportwire.EncodeFile(report, test.attachments)))
		if verdict := franking.Verdict(response.GetVerdict()); err != nil || verdict != test.expected {
			t.Errorf("%s: Verify = %v, %v; expected %v", test.name, verdict, err, test.expected)
		}
	}
}

func TestWholeClusterRollbackDoesNotReturnASingleUseInvite(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	code, keptCode := c.createInvite(1), c.createInvite(1)
	dataRoot, oldDisks := filepath.Dir(c.GetDataDirectory(c.ListNodes(directory.Moderation)[0])), t.TempDir()
	copyDisks := func(source, destination string) {
		for _, operator := range directory.Operators {
			c.stopOperator(operator)
		}
		for _, node := range c.ListNodes(directory.Operators...) {
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(destination, node)))
			testutil.RequireNoError(t, os.CopyFS(filepath.Join(destination, node), os.DirFS(filepath.Join(source, node))))
		}
		for _, operator := range directory.Operators {
			c.startOperator(operator)
		}
		c.WaitReady()
	}
	copyDisks(dataRoot, oldDisks)
	c.advanceClock(time.Hour)
	testutil.RequireValue(client.Join(c.ctx, client.Options{}, code, "first")).Close()
	testutil.RequireValue(client.Join(c.ctx, client.Options{}, keptCode, "after a restart and an hour")).Close()

	copyDisks(oldDisks, dataRoot)
	if _, err := client.Join(c.ctx, client.Options{}, code, "second"); err == nil || !strings.Contains(err.Error(), "ask a moderator for a new one") {
		t.Errorf("the second join gave %v, expected a refusal", err)
	}
	c.joinMember()
}
