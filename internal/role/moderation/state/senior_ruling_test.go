package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestJuniorCannotUndoARulingThatARollbackLost(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{original, rolledBack} {
		for member := 1; member <= 3; member++ {
			m.fileCases(member, member)
		}
		m.expectCode(codes.OK, buildCaseAction(junior, suspend, 1, 2, 3))
	}
	original.nowUnixMs += 10
	original.expectCode(codes.OK, buildMemberAction(junior, reinstate, 1))
	original.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	original.expectCode(codes.OK, buildMemberAction(senior, reinstate, 2))

	rolledBack.mergeListFrom(original)
	rolledBack.expectCode(codes.PermissionDenied, buildMemberAction(junior, reinstate, 1))
	rolledBack.expectCode(codes.PermissionDenied, buildMemberAction(junior, suspend, 2))
	rolledBack.expectCode(codes.OK, buildMemberAction(junior, reinstate, 3))
	if members := rolledBack.listSuspended(); len(members) != 1 || !members[0].SeniorRuling || members[0].Suspension.GetModerator() != "" {
		t.Errorf("the suspended members are %v, expected one senior ruling with no moderator's name", members)
	}
}

func TestSuspensionDoesNotHideAnEarlierSeniorRuling(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1, 2)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.expectCode(codes.OK, buildCaseAction(junior, suspend, 2))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, warn, 1))
	m.expectCode(codes.OK, buildMemberAction(junior, reinstate, 1))
}

func TestPromotionDoesNotChangeEarlierRulings(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1)
	m.expectCode(codes.OK, buildCaseAction(&hushpb.Moderator{Name: "promoted"}, suspend, 1))
	promotion := &hushpb.ModerationCommand_AddModerator{Moderator: &hushpb.Moderator{Name: "promoted", Senior: true}, TokenHash: hashNumber(1)}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddModerator_{AddModerator: promotion}})
	m.expectCode(codes.OK, buildMemberAction(junior, reinstate, 1))
}
