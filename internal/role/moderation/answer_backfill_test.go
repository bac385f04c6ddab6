package moderation_test

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/role/moderation/state"
	"hushmarket.example/hush/internal/testutil"
)

// downgradeTables gives the stopped sole replica the tables of version 2, which has no stored answers, and the cursor of a removed shard.
func (n *fakeNetwork) downgradeTables() {
	const removedShard = 9
	stateDirectory := filepath.Join(n.GetDataDirectory(n.ListNodes(directory.Moderation)[0]), role.ControlGroup.Name, "state")
	database := testutil.RequireValue(pebblestate.Open(stateDirectory, pebblestate.Config{Apply: func(batch *pebble.Batch, _ uint64, _ []byte) ([]byte, error) {
		return nil, errors.Join(
			batch.DeleteRange([]byte("a"), []byte("b"), nil),
			batch.DeleteRange([]byte("ranswered/"), []byte("ranswered0"), nil), // The reporters that version 4 retains.
			batch.Set([]byte("Z"), binary.BigEndian.AppendUint64(nil, 2), nil),
			batch.Set(binary.BigEndian.AppendUint64([]byte("U"), removedShard), hushpb.Marshal(&hushpb.IntakeCursor{Round: 1}), nil))
	}}))
	testutil.RequireValue(database.Apply(testutil.RequireValue(database.Sync()), nil))
	testutil.RequireNoError(n.t, database.Close())
}

func (n *fakeNetwork) waitForState(description string, isReached func(*state.View) bool) {
	n.t.Helper()
	nodetest.WaitUntil(n.t, description, func() (result bool) {
		return n.lastReplica.Load().ReadState(func(view *state.View) { result = isReached(view) }) == nil && result
	})
}

func (n *fakeNetwork) waitForIntake() {
	round := uint64(len(n.mailbox.listRounds()))
	n.waitForState("the intake has saved its cursor", func(view *state.View) bool {
		n.mailbox.commitRound()
		return view.GetCursor(1).Round >= round
	})
}

func (n *fakeNetwork) waitForStoredResolution(report sealedReport) {
	n.t.Helper()
	secret := report.Secret.DeriveAnswerSecret()
	answer := &hushpb.ReportAnswer{ReportHash: reportwire.HashReport(report.Report), FilingHash: reportwire.HashFiling(secret, report.Category)}
	n.waitForState("the reporter's resolution is stored", func(view *state.View) bool {
		return view.FindStoredAnswers([]*hushpb.CaseReporter{{AnswerSecret: secret[:], Answer: answer}})[0].GetResolution() != 0
	})
}

func TestUpgradeRecognizesTheReportersOfAnEarlierClosure(t *testing.T) {
	t.Parallel()
	n := startFakeNetworkWithOptions(t, nodetest.Options{IsUnreplicated: true})
	sender, _ := frankingtest.NewMember()
	encoded := moderationtest.BuildReport(n.chain, sender, 1, "text")
	reports := n.sealReports(encoded, encoded)
	first, later := reports[0], reports[1]
	n.mailbox.commitRound() // The removed shard's last round.
	n.mailbox.commitRound(first)
	n.waitForIntake()
	nodetest.WaitUntil(t, "the report's round has closed", func() bool { return n.getEnvironment(directory.Moderation).CurrentRound() > first.record.Round })
	n.takeAction(hushpb.Action_ACTION_DISMISS, n.listCases()[0].Id)
	n.waitForStoredResolution(first)
	for range n.getEnvironment(directory.Moderation).CurrentRound() {
		n.mailbox.commitRound() // Each further report is written after the dismissal.
	}

	n.stopOperator(directory.Moderation)
	n.downgradeTables()
	stopped := n.lastReplica.Load()
	n.startOperator(directory.Moderation)
	nodetest.WaitUntil(t, "moderation has restarted", func() bool { return n.lastReplica.Load() != stopped })
	n.waitForIntake()
	n.waitForStoredResolution(first)

	expectReportCount := func(event string, expected uint64) {
		n.waitForIntake()
		if count := n.listCases()[0].ReportCount; count != expected {
			t.Errorf("after %s, the report count is %d, expected %d", event, count, expected)
		}
	}
	resend := sealedReport{first.Filing, proto.CloneOf(first.record)}
	n.mailbox.mutex.Lock()
	clear(n.mailbox.answers)
	n.mailbox.mutex.Unlock()
	n.mailbox.commitRound(resend)
	if resolution := n.waitForAnswer(resend, 0).Resolution; resolution != reportwire.ResolutionDismissed {
		t.Errorf("the resend got the resolution %v, expected dismissed", resolution)
	}
	expectReportCount("a resend without a verdict", 1)

	n.mailbox.mutex.Lock()
	n.mailbox.rounds = append(n.mailbox.rounds, &hushpb.WatchReportsResponse{Records: []*hushpb.ReportRecord{first.record}, CompleteRound: uint64(len(n.mailbox.rounds) + 1)})
	n.mailbox.mutex.Unlock()
	expectReportCount("a second read of the first attempt, without an origin", 1)
	if n.listCases()[0].State != hushpb.CaseState_CASE_STATE_CLOSED {
		t.Error("the dismissed case was reopened")
	}

	n.mailbox.commitRound(later)
	expectReportCount("another member's report", 2)
	nodetest.WaitUntil(t, "that report has reopened the case", func() bool { return n.listCases()[0].State == hushpb.CaseState_CASE_STATE_OPEN })
}
