package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

type resolutionsByReporter = map[int]reportwire.Resolution

func TestSuspensionReachesTheReportersOfAClosedCase(t *testing.T) {
	const warned, suspended = reportwire.ResolutionWarned, reportwire.ResolutionSuspended
	m := newTestMachine(t)
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 1, spam, "warned"), m.buildReport(2, 1, 2, spam, "dismissed"),
		m.buildReport(3, 1, 3, spam, "dismissed and amended"), m.buildReport(4, 2, 4, spam, "of another sender")))
	m.nowUnixMs += minuteMs
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 1, 4))
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 2, 3))
	m.expectResolutions(resolutionsByReporter{1: warned, 2: reportwire.ResolutionDismissed, 3: reportwire.ResolutionDismissed, 4: warned})
	m.fileNewReport(1, 5, spam, 0) // Its resolution is delayed by a minute.

	for caseNumber, expected := range map[int]codes.Code{4: codes.InvalidArgument, 9: codes.NotFound} {
		command := buildMemberAction(senior, suspend, 1)
		command.GetTakeAction().AmendedCaseId = buildCaseID(caseNumber)
		m.expectCode(expected, command)
	}
	command := buildMemberAction(senior, suspend, 1)
	command.GetTakeAction().AmendedCaseId = buildCaseID(3)
	m.expectCode(codes.OK, command)
	m.expectResolutions(resolutionsByReporter{1: suspended, 3: suspended})
	m.nowUnixMs += minuteMs
	m.expectResolutions(resolutionsByReporter{5: warned})
	m.expectResolutions(resolutionsByReporter{5: suspended})
	m.expectResolutions(nil)
	if resolution := reportwire.Resolution(m.getCase(1).Resolution); resolution != suspended {
		t.Errorf("the case's resolution is %v, expected suspended", resolution)
	}

	m.nowUnixMs += minuteMs
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs))
	if key := queryView(m, func(view *View) []byte { key, _ := findFirst(view.scanPrefix(reporterTable.buildKey())); return key }); key != nil {
		t.Errorf("reporter %q outlives its case", key)
	}
}

func TestLaterSuspensionReplacesTheReason(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1)
	for _, reason := range []uint32{uint32(threat), 0} {
		command := buildMemberAction(senior, suspend, 1)
		command.GetTakeAction().Reason = reason
		m.expectCode(codes.OK, command)
		standing := queryView(m, func(view *View) *hushpb.MemberStanding { return view.getStanding(buildFingerprint(1)) })
		if standing.SuspensionReason != reason {
			t.Errorf("the reason is %d, expected %d", standing.SuspensionReason, reason)
		}
	}
}

func TestSuspensionAndRevocationAreOneTransaction(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1, 2)
	invite := &hushpb.Invite{Id: "invite", UseLimit: 2}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	for _, test := range []struct {
		caseNumber int
		inviteID   string
		expected   codes.Code
	}{{1, invite.Id, codes.FailedPrecondition}, {2, "unknown", codes.NotFound}, {2, invite.Id, codes.OK}} {
		command := buildCaseAction(senior, suspend, test.caseNumber)
		command.GetTakeAction().RevokedInviteId = test.inviteID
		m.expectCode(test.expected, command)
		isRevoked := queryView(m, func(view *View) bool { return view.GetInvite(invite.Id).Revoked })
		isSuspended := queryView(m, func(view *View) bool { return view.getStanding(buildFingerprint(1)).GetSuspended() })
		if expected := test.expected == codes.OK; isRevoked != expected || isSuspended != expected {
			t.Errorf("%+v: revoked is %v and suspended is %v, expected both to be %v", test, isRevoked, isSuspended, expected)
		}
	}
}
