package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (m *testMachine) getAppealStatus() *hushpb.AppealStatus {
	return queryView(m, func(view *View) *hushpb.AppealStatus { return view.GetAppealStatus(buildFingerprint(1)) })
}

func TestAnswerLastsUntilTheNextSuspension(t *testing.T) {
	for _, action := range []hushpb.Action{hushpb.Action_ACTION_UPHOLD, hushpb.Action_ACTION_REINSTATE} {
		m := newSuspensionMachine(t)
		m.expectCode(codes.OK, withHours(buildMemberAction(senior, suspend, 1), 1))
		filed := &hushpb.Appeal{Member: buildFingerprint(1), Text: "text", SuspensionId: m.getAppealStatus().SuspensionId}
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileAppeal{FileAppeal: filed}})
		m.expectCode(codes.OK, withAnswer(buildMemberAction(senior, action, 1)))
		m.expectSuspendedAfter(2*hourMs, 0, false)
		if appeal := m.getAppealStatus().Appeal; appeal.GetAnswer() != "answer" || appeal.Outcome != hushpb.Appeal_OUTCOME_REINSTATED {
			t.Errorf("after %v and the suspension's end, the appeal is %v, expected its answer", action, appeal)
		}
		m.expectCode(codes.OK, withHours(buildMemberAction(senior, suspend, 1), 1))
		m.expectSuspendedAfter(2*hourMs, 0, false)
		if appeal := m.getAppealStatus().Appeal; appeal != nil {
			t.Errorf("after %v and a second suspension, the appeal is %v, expected none", action, appeal)
		}
	}
}

func TestListShowsTheRulingThatSetsTheEnd(t *testing.T) {
	m := newSuspensionMachine(t)
	for index, step := range []struct {
		command           *hushpb.ModerationCommand
		expectedHourCount uint32
	}{
		{withHours(buildCaseAction(senior, suspend, 1), 2), 2},
		{buildCaseAction(senior, suspend, 2), 0},
		{withHours(buildCaseAction(senior, suspend, 3), 24), 0},
		{withHours(buildMemberAction(senior, suspend, 1), 1), 1},
	} {
		m.nowUnixMs += minuteMs
		m.expectCode(codes.OK, step.command)
		listed := queryView(m, func(view *View) *hushpb.ListSuspendedResponse {
			return view.ListSuspended(senior, &hushpb.ListSuspendedRequest{Page: fullPage})
		})
		if ruling := listed.Members[0].Suspension; ruling.DurationSeconds != 3600*step.expectedHourCount {
			t.Errorf("after step %d the ruling is %v, expected that of %d hours", index, ruling, step.expectedHourCount)
		}
	}
}
