package state

// A member has at most one appeal, and can file one for each suspension.

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	appealTable        table = 'p' // fingerprint -> Appeal
	pendingAppealTable table = 'o' // time of submission, fingerprint -> fingerprint
)

func (v *View) getAppeal(member string) *hushpb.Appeal {
	return get[hushpb.Appeal](v, appealTable.buildKey([]byte(member)))
}

// getPendingAppeal returns nil if the member has none.
func (v *View) getPendingAppeal(member string) *hushpb.Appeal {
	if filed := v.getAppeal(member); filed.GetOutcome() == hushpb.Appeal_OUTCOME_PENDING {
		return filed
	}
	return nil
}

func buildPendingAppealKey(filed *hushpb.Appeal) []byte {
	return pendingAppealTable.buildKey(encodeUint64(filed.SubmittedUnixMs), []byte(filed.Member))
}

// GetAppealStatus returns what member is told.
func (v *View) GetAppealStatus(member string) *hushpb.AppealStatus {
	current, standing := &hushpb.AppealStatus{Appeal: v.getAppeal(member)}, v.getStanding(member)
	switch {
	case standing.GetSuspended() && v.getPendingAppeal(member) == nil && current.Appeal.GetSuspensionId() != standing.ChangedUnixMs:
		current.SuspensionId = standing.ChangedUnixMs
	case standing.GetSuspended() || current.Appeal == nil:
	case v.isSuspendedAfter(member, current.Appeal.DecidedUnixMs):
		current.Appeal = nil // It concerns an earlier suspension than the last.
	default:
		current.Appeal.Outcome = hushpb.Appeal_OUTCOME_REINSTATED // An upheld suspension has ended since, and the answer stays.
	}
	return current
}

// isSuspendedAfter reports whether a suspension follows the ruling of decidedUnixMs. It goes by the audit log's order,
// because a clock may have been wrong.
func (v *View) isSuspendedAfter(member string, decidedUnixMs uint64) bool {
	for _, ruling := range slices.Backward(v.listRulings(member)) {
		if ruling.Action == auditSuspend || ruling.UnixMs == decidedUnixMs {
			return ruling.Action == auditSuspend
		}
	}
	return false
}

// fileAppeal ignores an appeal whose SuspensionId is not the one that its member can appeal.
func (t *transaction) fileAppeal(filed *hushpb.Appeal) {
	if filed.SuspensionId == 0 || filed.SuspensionId != t.GetAppealStatus(filed.Member).SuspensionId {
		return
	}
	filed.SubmittedUnixMs = t.command.UnixMs
	t.putMessage(appealTable.buildKey([]byte(filed.Member)), filed)
	t.putBytes(buildPendingAppealKey(filed), []byte(filed.Member))
}

// checkAppealAnswer refuses a request that would answer an appeal, unless the moderator is senior and one is pending.
func (t *transaction) checkAppealAnswer(request *hushpb.TakeActionRequest) error {
	switch {
	case request.AppealAnswer == "" && request.Action != hushpb.Action_ACTION_UPHOLD:
		return nil
	case !t.command.Moderator.GetSenior():
		return status.Error(codes.PermissionDenied, "only a senior moderator can answer an appeal")
	case t.getPendingAppeal(request.Member) == nil:
		return status.Errorf(codes.FailedPrecondition, "member %s has no pending appeal", request.Member)
	}
	return nil
}

// decideAppeal does nothing if member has no pending appeal.
func (t *transaction) decideAppeal(member string, outcome hushpb.Appeal_Outcome, answer string) {
	filed := t.getPendingAppeal(member)
	if filed == nil {
		return
	}
	t.deleteKey(buildPendingAppealKey(filed))
	filed.Text, filed.Outcome, filed.Answer = "", outcome, answer
	filed.DecidedUnixMs, filed.SuspensionId = t.command.UnixMs, t.getStanding(member).GetChangedUnixMs()
	t.putMessage(appealTable.buildKey([]byte(member)), filed)
}

// countAppeals returns 0 unless viewer is senior.
func (v *View) countAppeals(viewer *hushpb.Moderator) (count uint64) {
	if !viewer.GetSenior() {
		return 0
	}
	for _, member := range v.scanPrefix(pendingAppealTable.buildKey()) {
		if !isSelf(viewer, string(member)) {
			count++
		}
	}
	return count
}

// ListAppeals returns a page of the members with a pending appeal as viewer sees them, oldest appeal first.
func (v *View) ListAppeals(viewer *hushpb.Moderator, page *hushpb.Page) *hushpb.ListSuspendedResponse {
	hidden := v.listHiddenSequences(viewer)
	members, token := readPage(v, pendingAppealTable.buildKey(), page, func(member []byte) *hushpb.SuspendedMember {
		return v.describeSuspended(viewer, hidden, string(member))
	})
	return &hushpb.ListSuspendedResponse{Members: members, NextPageToken: token}
}
