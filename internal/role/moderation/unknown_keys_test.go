package moderation_test

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestForgedReportThatNamesUnknownKeysIsRejected(t *testing.T) {
	n := startFakeNetwork(t)
	sender, _ := frankingtest.NewMember()
	forged := n.sealReport(n.waitForDirectory(), moderationtest.BuildReport(frankingtest.NewChain(), sender, 1, "text"), &hushpb.ReportAttachments{KeysId: 1})
	n.mailbox.commitRound(forged)
	var err error
	if verdict := n.waitForAnswer(forged, 0).Verdict; verdict != franking.VerdictRejected {
		err = fmt.Errorf("the verdict is %v, expected rejected", verdict)
	}
	if cases := n.listCases(); len(cases) > 0 {
		t.Errorf("the forged report opened the cases %v", cases)
	}
	testutil.ExpectFailure(t, "a forged report that names unknown keys is unavailable", err)
}
