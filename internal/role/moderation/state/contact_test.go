package state

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestReasonsAndContactSurviveRollback(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	original.fileCases(1, 1, 2, 3)
	original.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_SetContact{SetContact: "Room 4"}})
	// The reporters chose spam, which the sender must not learn.
	for index, reason := range []reportwire.Category{0, 0, reportwire.CategoryThreat} {
		command := buildCaseAction(senior, []hushpb.Action{warn, suspend, suspend}[index], index+1)
		command.GetTakeAction().Reason = uint32(reason)
		original.expectCode(codes.OK, command)
	}
	list := queryView(original, (*View).BuildUnpagedList)
	if standing := list.Standings[0]; standing.WarningReason != 0 || standing.SuspensionReason != uint32(reportwire.CategoryThreat) || list.Contact == nil {
		t.Fatalf("list is %v, expected a contact, a warning without a reason, and a suspension for a threat", list)
	}
	rolledBack.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: list}})
	merged := queryView(rolledBack, (*View).BuildUnpagedList)
	if merged.Version = list.Version; !proto.Equal(merged, list) {
		t.Errorf("merged list is %v, expected %v", merged, list)
	}
}
