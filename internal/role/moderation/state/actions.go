package state

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// resolutions holds the actions that close a case.
var resolutions = map[hushpb.Action]reportwire.Resolution{
	hushpb.Action_ACTION_DISMISS: reportwire.ResolutionDismissed,
	hushpb.Action_ACTION_WARN:    reportwire.ResolutionWarned,
	hushpb.Action_ACTION_SUSPEND: reportwire.ResolutionSuspended,
}

var memberActions = []hushpb.Action{hushpb.Action_ACTION_WARN, hushpb.Action_ACTION_SUSPEND, hushpb.Action_ACTION_REINSTATE}

// takeAction revokes the request's invite only if it accepts the suspension.
func (t *transaction) takeAction(request *hushpb.TakeActionRequest) error {
	if t.command.Version < 4 || request.RevokedInviteId == "" {
		return t.actOnTarget(request)
	}
	if request.Action != hushpb.Action_ACTION_SUSPEND {
		return status.Error(codes.InvalidArgument, "only suspend takes an invite to revoke")
	}
	if t.GetInvite(request.RevokedInviteId) == nil {
		return status.Errorf(codes.NotFound, "no invite has the ID %q", request.RevokedInviteId)
	}
	if err := t.actOnTarget(request); err != nil {
		return err
	}
	return t.revokeInvite(request.RevokedInviteId)
}

func (t *transaction) actOnTarget(request *hushpb.TakeActionRequest) error {
	_, isClosing := resolutions[request.Action]
	isUphold := request.Action == hushpb.Action_ACTION_UPHOLD && t.command.Version >= 4
	switch hasCases, hasMember := len(request.CaseIds) > 0, request.Member != ""; {
	case hasCases && !hasMember && (isClosing || request.Action == hushpb.Action_ACTION_ESCALATE):
		return t.actOnCases(request)
	case hasMember && !hasCases && (slices.Contains(memberActions, request.Action) || isUphold):
		return t.actOnMember(request)
	}
	return status.Error(codes.InvalidArgument,
		"dismiss and escalate take case IDs, reinstate takes a member, and warn and suspend take one or the other")
}

func (t *transaction) actOnMember(request *hushpb.TakeActionRequest) error {
	switch memberError := t.CheckMember(request.Member, request.AllowUnknownMember && t.command.Version >= 3); {
	case isSelf(t.command.Moderator, request.Member):
		return status.Error(codes.PermissionDenied, "a moderator cannot change their own standing")
	case memberError != nil:
		return memberError
	case request.Action == hushpb.Action_ACTION_REINSTATE && !t.getStanding(request.Member).GetSuspended():
		return status.Errorf(codes.FailedPrecondition, "member %s is not suspended", request.Member)
	case t.command.Version >= 2 && !t.command.Moderator.GetSenior() && t.mayOverrideSenior(request):
		return status.Errorf(codes.PermissionDenied, "a senior moderator has ruled on member %s: only a senior moderator can change that ruling", request.Member)
	}
	if err := cmp.Or(t.checkAppealAnswer(request), t.checkStanding(request.Member, request.ExpectedStanding)); err != nil {
		return err
	}
	amendedCases, err := t.listAmendedCases(request)
	if err != nil {
		return err
	}
	for _, amended := range amendedCases {
		t.amendCase(amended)
	}
	t.applySanction(request, request.Member)
	t.auditAction(request, "", request.Member)
	return nil
}

func (t *transaction) actOnCases(request *hushpb.TakeActionRequest) error {
	expectedByID := map[string]*hushpb.ExpectedCase{}
	for _, expected := range request.ExpectedCases {
		expectedByID[expected.Id] = expected
	}
	var cases []*hushpb.Case
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.CaseIds))) {
		found, err := t.findVisibleCase(t.command.Moderator, id)
		switch {
		case err != nil:
			return err
		case found.State == stateClosed:
			return status.Errorf(codes.FailedPrecondition, "case %s is already closed", id)
		case found.State == stateEscalated && request.Action == hushpb.Action_ACTION_ESCALATE:
			return status.Errorf(codes.FailedPrecondition, "case %s is already escalated", id)
		case found.State == stateEscalated && !t.command.Moderator.GetSenior():
			return status.Errorf(codes.PermissionDenied, "case %s is escalated: only a senior moderator can close it", id)
		case slices.Contains(memberActions, request.Action) && !t.command.Moderator.GetSenior() && t.hasSeniorCaseRuling(found):
			return status.Errorf(codes.PermissionDenied, "a senior moderator has ruled on case %s before: dismiss or escalate it", id)
		case found.Message.GetSender() == "" && slices.Contains(memberActions, request.Action):
			return status.Errorf(codes.FailedPrecondition, "case %s is an entry fault and names no sender: dismiss or escalate it", id)
		case t.command.Version >= 3 && hasCaseChanged(found, expectedByID[id]):
			return status.Errorf(codes.FailedPrecondition, "case %s was escalated, reopened or reported as more urgent after it was shown: review it again", id)
		}
		if err := t.checkStanding(found.Message.GetSender(), request.ExpectedStanding); err != nil {
			return err
		}
		cases = append(cases, found)
	}
	if err := t.checkClaims(cases); err != nil {
		return err
	}
	t.deleteClaims(func(claim *hushpb.Claim) bool { return slices.Contains(request.CaseIds, claim.CaseId) })
	isSanctioned := map[string]bool{}
	for _, previous := range cases {
		updated, sender := proto.CloneOf(previous), previous.Message.GetSender()
		sequence := t.auditAction(request, updated.Id, sender)
		updated.AuditSequences = append(updated.AuditSequences, sequence)
		t.markRuling(request.Action, sender, sequence, isSanctioned[sender])
		updated.State = stateEscalated
		if resolution, isClosing := resolutions[request.Action]; isClosing {
			updated.State, updated.Resolution = stateClosed, uint32(resolution)
			t.recordClosureTime(updated)
			t.putDelivery(&hushpb.ResolutionDelivery{CaseId: formatReviewID(updated), Resolution: updated.Resolution, ReleaseUnixMs: t.getConfirmedTime()})
		}
		t.replaceCase(previous, updated)
		// Once for each sender: the time of a warning must not reveal the number of cases.
		if !isSanctioned[sender] {
			isSanctioned[sender] = true
			t.applySanction(request, sender)
		}
	}
	return nil
}

// checkStanding returns nil if expected is nil, or if member has had no sanction or reinstatement since.
func (t *transaction) checkStanding(member string, expected *hushpb.MemberStanding) error {
	if expected == nil || t.command.Version < 3 {
		return nil
	}
	if standing := t.getStanding(member); standing.GetChangedUnixMs() != expected.ChangedUnixMs || standing.GetWarnedUnixMs() != expected.WarnedUnixMs {
		return status.Errorf(codes.FailedPrecondition, "member %s was warned, suspended or reinstated after they were shown: review the member again", member)
	}
	return nil
}

// hasCaseChanged is false if expected is nil.
func hasCaseChanged(c *hushpb.Case, expected *hushpb.ExpectedCase) bool {
	return expected != nil && (c.State != expected.State || c.Category != expected.Category || c.Priority != expected.Priority || c.ReopenCount != expected.ReopenCount)
}

func (t *transaction) auditAction(request *hushpb.TakeActionRequest, caseID, member string) (sequence uint64) {
	return t.appendAudit(&hushpb.AuditEntry{
		Action: formatAction(request.Action), Target: caseID, Member: member, Note: request.Note, Reason: request.Reason,
		DurationSeconds: request.DurationSeconds, AppealAnswer: request.AppealAnswer,
	})
}

// formatAction returns the name of action in the audit log.
func formatAction(action hushpb.Action) string {
	return strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_"))
}
