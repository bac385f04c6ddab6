package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	uphold = hushpb.Action_ACTION_UPHOLD
	hourMs = 60 * minuteMs
)

// newSuspensionMachine has cases 1 to 3, all against member 1.
func newSuspensionMachine(t *testing.T) *testMachine {
	m := newTestMachine(t)
	for number := 1; number <= 3; number++ {
		m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, 1, number, reportwire.CategorySpam, "text")))
	}
	return m
}

func withHours(command *hushpb.ModerationCommand, hourCount uint32) *hushpb.ModerationCommand {
	command.GetTakeAction().DurationSeconds = hourCount * 3600
	return command
}

func withAnswer(command *hushpb.ModerationCommand) *hushpb.ModerationCommand {
	command.GetTakeAction().AppealAnswer = "answer"
	return command
}

// expectSuspendedAfter advances the clock, and runs the timers with an intake that is intakeLagMs behind it.
func (m *testMachine) expectSuspendedAfter(elapsedMs, intakeLagMs uint64, expected bool) {
	m.t.Helper()
	m.nowUnixMs += elapsedMs
	timers := &hushpb.ModerationCommand_RunTimers_{RunTimers: new(hushpb.ModerationCommand_RunTimers)}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{IntakeUnixMs: m.nowUnixMs - intakeLagMs, Command: timers})
	standing := queryView(m, func(view *View) *hushpb.MemberStanding { return view.getStanding(buildFingerprint(1)) })
	listed := queryView(m, func(view *View) []*hushpb.SuspendedMember {
		return view.ListSuspended(senior, &hushpb.ListSuspendedRequest{Page: fullPage}).Members
	})
	if standing.Suspended != expected || (len(listed) == 1) != expected {
		m.t.Fatalf("the standing is %v and the list %v, expected suspended to be %t", standing, listed, expected)
	}
}

func TestTimedSuspensionEndsByTheClockAndTheRounds(t *testing.T) {
	m, moderator := newSuspensionMachine(t), &hushpb.Moderator{Name: "junior"}
	m.expectCode(codes.OK, withHours(buildCaseAction(moderator, suspend, 1), 2))
	m.expectSuspendedAfter(2*hourMs-1, 0, true)
	m.expectSuspendedAfter(1, 1, true)
	m.expectSuspendedAfter(0, 0, false)
	// Its end is not a senior's ruling.
	m.expectCode(codes.OK, withHours(buildMemberAction(moderator, suspend, 1), 5))
	m.expectCode(codes.OK, withHours(buildMemberAction(moderator, suspend, 1), 1))
	m.expectSuspendedAfter(hourMs, 0, false)
}

func TestActionOnACaseShortensNoSuspension(t *testing.T) {
	m, moderator := newSuspensionMachine(t), &hushpb.Moderator{Name: "junior"}
	m.expectCode(codes.OK, withHours(buildMemberAction(senior, suspend, 1), 5))
	m.expectCode(codes.PermissionDenied, withHours(buildMemberAction(moderator, suspend, 1), 1))
	m.expectCode(codes.OK, withHours(buildCaseAction(moderator, suspend, 1), 1))
	m.expectSuspendedAfter(4*hourMs, 0, true)
	m.expectCode(codes.OK, buildCaseAction(moderator, suspend, 2))
	m.expectCode(codes.OK, withHours(buildCaseAction(moderator, suspend, 3), 1))
	m.expectSuspendedAfter(100*hourMs, 0, true)
}

func TestEndOfASuspensionLiftsNoLaterOneAfterARollback(t *testing.T) {
	original, rolledBack := newSuspensionMachine(t), newSuspensionMachine(t)
	for _, m := range []*testMachine{original, rolledBack} {
		m.expectCode(codes.OK, withHours(buildCaseAction(senior, suspend, 1), 1))
	}
	original.expectCode(codes.OK, buildCaseAction(senior, suspend, 2)) // In the same millisecond.
	rolledBack.expectSuspendedAfter(hourMs, 0, false)
	held := queryView(original, (*View).BuildUnpagedList)
	rolledBack.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: held}})
	rolledBack.expectSuspendedAfter(hourMs, 0, true)
}

func TestEachSuspensionHasOneAppeal(t *testing.T) {
	m, moderator := newSuspensionMachine(t), &hushpb.Moderator{Name: "junior"}
	getStatus := func() *hushpb.AppealStatus {
		return queryView(m, func(view *View) *hushpb.AppealStatus { return view.GetAppealStatus(buildFingerprint(1)) })
	}
	fileAppeal := func(suspensionID uint64, text string) {
		filed := &hushpb.Appeal{Member: buildFingerprint(1), Text: text, SuspensionId: suspensionID}
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileAppeal{FileAppeal: filed}})
	}
	expectPending := func(viewer *hushpb.Moderator, texts ...string) {
		t.Helper()
		listed := queryView(m, func(view *View) []*hushpb.SuspendedMember { return view.ListAppeals(viewer, fullPage).Members })
		count := queryView(m, func(view *View) uint64 { return view.Summarize(viewer, m.nowUnixMs).AppealCount })
		if len(listed) != len(texts) || int(count) != len(texts) || len(texts) > 0 && listed[0].Appeal.Text != texts[0] {
			t.Fatalf("appeals are %v and their count is %d, expected %q", listed, count, texts)
		}
	}
	fileAppeal(0, "not suspended")
	m.expectCode(codes.OK, buildCaseAction(moderator, suspend, 1))
	m.expectCode(codes.FailedPrecondition, withAnswer(buildMemberAction(senior, uphold, 1)))
	firstID := getStatus().SuspensionId
	fileAppeal(firstID, "first")
	fileAppeal(firstID, "repeated")
	expectPending(senior, "first")
	expectPending(&hushpb.Moderator{Senior: true, Member: buildFingerprint(1)})

	m.expectCode(codes.PermissionDenied, withAnswer(buildMemberAction(moderator, uphold, 1)))
	m.expectCode(codes.OK, withAnswer(buildMemberAction(senior, uphold, 1)))
	m.expectCode(codes.PermissionDenied, buildMemberAction(moderator, reinstate, 1))
	if status := getStatus(); status.SuspensionId != 0 || status.Appeal.Text != "" || status.Appeal.Answer != "answer" {
		t.Fatalf("the status is %v, expected only the answer", status)
	}

	m.expectCode(codes.OK, withHours(buildMemberAction(senior, suspend, 1), 1))
	fileAppeal(firstID, "replayed")
	expectPending(senior)
	fileAppeal(getStatus().SuspensionId, "second")
	expectPending(senior, "second")
	m.expectSuspendedAfter(hourMs, 0, false)
	if expectPending(senior); getStatus().Appeal.Outcome != hushpb.Appeal_OUTCOME_REINSTATED {
		t.Errorf("the status is %v after the suspension's end", getStatus())
	}
}
