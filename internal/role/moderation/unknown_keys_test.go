package moderation_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/role/moderation/state"
	"hushmarket.example/hush/internal/testutil"
)

func TestForgedReportThatNamesUnknownKeysIsRejected(t *testing.T) {
	t.Parallel()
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

func TestAlteredFileOfVersion1FromAnOutageIsRejected(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	n.waitForDirectory()
	lastRound := n.Network.CountRounds(time.Minute) // After an outage, the intake passes its rounds in one step.
	n.mailbox.mutex.Lock()
	n.mailbox.rounds = append(n.mailbox.rounds, &hushpb.WatchReportsResponse{CompleteRound: lastRound})
	n.mailbox.mutex.Unlock()
	n.mailbox.changed.Broadcast()
	n.waitForState("the intake has passed the outage", func(view *state.View) bool { return view.GetCursor(1).Round == lastRound })
	sender, _ := frankingtest.NewMember()
	var err error
	if verdict := n.verifyFile(bytes.Replace(moderationtest.BuildReport(n.chain, sender, 1, "text"), []byte("text"), []byte("next"), 1)); verdict != franking.VerdictRejected {
		err = fmt.Errorf("the verdict is %v, expected rejected", verdict)
	}
	testutil.ExpectFailure(t, "an altered version 1 file from an outage of moderation is unavailable", err)
}
