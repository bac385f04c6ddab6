package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestSuspensionIsRefusedIfTheStandingHasChanged(t *testing.T) {
	for _, actions := range [][]hushpb.Action{nil, {warn}, {suspend}, {suspend, reinstate}} {
		for _, command := range []*hushpb.ModerationCommand{buildMemberAction(senior, suspend, 1), buildCaseAction(senior, suspend, 1)} {
			m, expected := newTestMachine(t), codes.OK
			m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 1, reportwire.CategorySpam, "text")))
			for _, action := range actions {
				m.expectCode(codes.OK, buildMemberAction(senior, action, 1))
				expected = codes.FailedPrecondition
			}
			command.GetTakeAction().ExpectedStanding = &hushpb.MemberStanding{}
			m.expectCode(expected, command)
		}
	}
}
