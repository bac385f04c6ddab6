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

func TestRulingsOfEarlierVersionsKeepTheirRole(t *testing.T) {
	m := newTestMachine(t)
	administrator := &hushpb.Moderator{Name: AdministratorName, Senior: true}
	applyAs := func(version uint32, command *hushpb.ModerationCommand) {
		command.Version, command.UnixMs = version, m.nowUnixMs
		m.expectCode(codes.OK, command)
	}
	addModerator := func(version uint32, moderator *hushpb.Moderator) {
		added := &hushpb.ModerationCommand_AddModerator{Moderator: moderator, TokenHash: []byte(moderator.Name)}
		applyAs(version, &hushpb.ModerationCommand{Moderator: administrator, Command: &hushpb.ModerationCommand_AddModerator_{AddModerator: added}})
	}
	revokeModerator := func(version uint32, name string) {
		applyAs(version, &hushpb.ModerationCommand{Moderator: administrator, Command: &hushpb.ModerationCommand_RevokeModerator{RevokeModerator: name}})
	}
	tests := []struct {
		moderator                    *hushpb.Moderator
		rulingVersion, revokeVersion uint32
		expected                     codes.Code
	}{
		{&hushpb.Moderator{Name: "senior revoked after the upgrade", Senior: true}, 1, Version, codes.PermissionDenied},
		{&hushpb.Moderator{Name: "senior revoked before it", Senior: true}, 1, 1, codes.PermissionDenied},
		{&hushpb.Moderator{Name: "junior of version 1"}, 1, Version, codes.OK},
		{&hushpb.Moderator{Name: "junior of version 2"}, 2, 2, codes.OK},
	}
	for member, test := range tests {
		addModerator(test.rulingVersion, test.moderator)
		applyAs(test.rulingVersion, buildFileCommand(m.buildReport(member, member, 0, spam, "text")))
		applyAs(test.rulingVersion, buildCaseAction(test.moderator, suspend, member))
		if test.revokeVersion < Version {
			revokeModerator(test.revokeVersion, test.moderator.Name)
		}
	}
	for member, test := range tests {
		if test.revokeVersion == Version {
			revokeModerator(Version, test.moderator.Name)
		}
		addModerator(Version, &hushpb.Moderator{Name: test.moderator.Name, Senior: !test.moderator.Senior})
		m.expectCode(test.expected, buildMemberAction(junior, reinstate, member))
	}
}

func TestEarlierCaseCannotUndoALostReinstatement(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	original.fileCases(1, 1)
	rolledBack.fileCases(1, 1)
	original.expectCode(codes.OK, buildCaseAction(junior, suspend, 1))
	original.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))

	rolledBack.mergeListFrom(original)
	rolledBack.expectCode(codes.PermissionDenied, buildCaseAction(junior, suspend, 1))
	rolledBack.nowUnixMs++
	rolledBack.fileCases(1, 2)
	rolledBack.expectCode(codes.OK, buildCaseAction(junior, suspend, 2))
}
