package state

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func (m *testMachine) applyAtVersion(version uint32, command *hushpb.ModerationCommand) {
	m.nowUnixMs += 10
	command.Version, command.UnixMs = version, m.nowUnixMs
	m.expectCode(codes.OK, command)
}

func TestCopyJoinsACaseOfVersion2(t *testing.T) {
	m := newTestMachine(t)
	m.applyAtVersion(2, buildFileCommand(m.buildCopyReport(1, 1, 1)))
	m.expectCode(codes.OK, buildFileCommand(m.buildCopyReport(2, 1, 1)))
	if count := m.getCase(1).ReportCount; count != 2 {
		t.Errorf("the report count is %d, expected 2", count)
	}
}

// A mailbox shard streams the reports that it has imported again.
func TestMovedReportChangesNoCaseOfAnEarlierVersion(t *testing.T) {
	for version, action := range map[uint32]hushpb.Action{1: dismiss, 2: warn} {
		m := newTestMachine(t)
		writtenUnixMs := m.nowUnixMs + 25 // After the closure.
		buildLateReport := func(reporter int, round uint64) *hushpb.FiledReport {
			report := m.buildReport(1, 1, reporter, spam, "text")
			report.Reporter.Answer.ReportRound, report.WrittenUnixMs = round, writtenUnixMs
			return report
		}
		m.applyAtVersion(version, buildFileCommand(m.buildReport(1, 1, 1, spam, "text")))
		m.applyAtVersion(version, buildCaseAction(senior, action, 1))
		m.applyAtVersion(version, buildFileCommand(buildLateReport(2, 20)))
		deliveries := queryView(m, func(view *View) []*hushpb.ResolutionDelivery { return view.ListDueDeliveries(m.nowUnixMs+reviewMs, 10) })
		m.applyAtVersion(version, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: &hushpb.ModerationCommand_Deliveries{Deliveries: deliveries}}})
		cursor := &hushpb.ModerationCommand_AdvanceCursor{Shard: 1, Previous: queryView(m, func(view *View) *hushpb.IntakeCursor { return view.GetCursor(1) }), Round: 20}
		m.applyAtVersion(version, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AdvanceCursor_{AdvanceCursor: cursor}})

		filedCount := m.getCase(1).ReportCount
		m.expectCode(codes.OK, buildFileCommand(buildLateReport(2, 20)))
		if count := m.getCase(1).ReportCount; count != filedCount {
			t.Errorf("version %d: the moved report changed the count from %d to %d", version, filedCount, count)
		}
		m.expectCode(codes.OK, buildFileCommand(buildLateReport(3, 21)))
		if count := m.getCase(1).ReportCount; count != filedCount+1 {
			t.Errorf("version %d: the count after a new report is %d, expected %d", version, count, filedCount+1)
		}
	}
}

// closeCaseAfterShardRemoval stops the cursor of shard 1 at its removal, before the report's round.
func closeCaseAfterShardRemoval(t *testing.T) *testMachine {
	m := newTestMachine(t)
	m.applyAtVersion(2, buildFileCommand(m.buildAttempt(20)))
	m.applyAtVersion(2, buildCaseAction(senior, warn, 1))
	deliveries := queryView(m, func(view *View) []*hushpb.ResolutionDelivery { return view.ListDueDeliveries(m.nowUnixMs, 1) })
	m.applyAtVersion(2, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: &hushpb.ModerationCommand_Deliveries{Deliveries: deliveries}}})
	for shard, round := range map[uint32]uint64{1: 10, 2: 30} {
		cursor := &hushpb.ModerationCommand_AdvanceCursor{Shard: shard, Previous: queryView(m, func(view *View) *hushpb.IntakeCursor { return view.GetCursor(shard) }), Round: round}
		m.applyAtVersion(2, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AdvanceCursor_{AdvanceCursor: cursor}})
	}
	return m
}

func TestMovedReportWithoutAnOriginAfterAnEarlierShardRemoval(t *testing.T) {
	m := closeCaseAfterShardRemoval(t)
	m.expectCode(codes.OK, buildFileCommand(m.buildAttempt(20)))
	var err error
	if count := m.getCase(1).ReportCount; count != 1 {
		err = fmt.Errorf("the report count is %d, expected 1", count)
	}
	testutil.ExpectFailure(t, "until moderation has read the retained reports again, a resharding or key import can miscount the reports of an earlier closure", err)
}

func TestMovedReportAfterAnEarlierShardRemoval(t *testing.T) {
	m := closeCaseAfterShardRemoval(t)
	moved := m.buildAttempt(20)
	moved.OriginShard = 2
	m.expectCode(codes.OK, buildFileCommand(moved))
	if count := m.getCase(1).ReportCount; count != 1 {
		t.Errorf("the report count is %d, expected 1", count)
	}
	// An earlier release moved this one out of shard 1 before the intake had read it.
	unread := m.buildReport(1, 1, 99, spam, "text")
	unread.Reporter.Answer.ReportRound = 20
	m.expectCode(codes.OK, buildFileCommand(unread))
	if count := m.getCase(1).ReportCount; count != 2 {
		t.Errorf("the count after an unread report is %d, expected 2", count)
	}
}
