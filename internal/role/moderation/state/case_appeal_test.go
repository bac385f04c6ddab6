package state

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// Reinstating the sender from the case decides the appeal, and erases its text.
func TestCaseShowsItsSendersPendingAppeal(t *testing.T) {
	m := newSuspensionMachine(t)
	m.expectCode(codes.OK, buildCaseAction(senior, suspend, 1))
	getDetail := func(view *View) *hushpb.CaseDetail {
		return testutil.RequireValue(view.GetCase(senior, buildCaseID(2)))
	}
	before := queryView(m, getDetail)
	filed := &hushpb.Appeal{Member: buildFingerprint(1), Text: "text", SuspensionId: m.getAppealStatus().SuspensionId}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileAppeal{FileAppeal: filed}})
	if m.getAppealStatus().Appeal.GetText() != filed.Text {
		t.Fatal("the appeal is not pending")
	}
	var err error
	if proto.Equal(before, queryView(m, getDetail)) {
		err = errors.New("the case is the same with and without a pending appeal")
	}
	testutil.ExpectFailure(t, "a case does not show its sender's pending appeal", err)
}
