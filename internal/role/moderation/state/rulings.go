package state

// A member's rulings are read from the audit log, which outlives their cases.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// AdministratorName is the name under which the administrator acts.
const AdministratorName = "admin"

// maxHistorySanctionCount bounds the entries of a case's history that are not about that case.
const maxHistorySanctionCount = 100

var (
	auditDismiss   = formatAction(hushpb.Action_ACTION_DISMISS)
	auditWarn      = formatAction(hushpb.Action_ACTION_WARN)
	auditSuspend   = formatAction(hushpb.Action_ACTION_SUSPEND)
	auditReinstate = formatAction(hushpb.Action_ACTION_REINSTATE)
	auditUphold    = formatAction(hushpb.Action_ACTION_UPHOLD)
)

// rulingMark spares listRulings from reading an entry, of which a flooding member can have tens of thousands.
type rulingMark string

const (
	// markRedundant is for a junior's dismissal, an escalation, and an action's later cases against one member.
	markRedundant rulingMark = "r"
	// Of the entries with markSeniorDismissal, the first shows that a senior has ruled.
	markSeniorDismissal rulingMark = "s"
)

// markRuling follows the audit entry of an action on a case against member.
func (t *transaction) markRuling(action hushpb.Action, member string, sequence uint64, isRepeated bool) {
	key, isDismissal := append(buildMemberAuditPrefix(member), encodeUint64(sequence)...), action == hushpb.Action_ACTION_DISMISS
	switch {
	case !t.hasIndexes || member == "":
	case isDismissal && t.command.Moderator.GetSenior():
		t.putBytes(key, []byte(markSeniorDismissal))
	case isDismissal || isRepeated || action == hushpb.Action_ACTION_ESCALATE:
		t.putBytes(key, []byte(markRedundant))
	}
}

// listRulings returns the sanctions, answers to appeals and ends of suspensions of member, and a senior's dismissal if there is
// one, oldest first. It may include other dismissals.
func (v *View) listRulings(member string) (rulings []*hushpb.AuditEntry) {
	prefix := buildMemberAuditPrefix(member)
	hasSeniorDismissal := false
	for key, value := range v.scanPrefix(prefix) {
		mark := rulingMark(value)
		if mark == markRedundant || mark == markSeniorDismissal && hasSeniorDismissal {
			continue
		}
		hasSeniorDismissal = hasSeniorDismissal || mark == markSeniorDismissal
		entry := v.getAuditEntry(binary.BigEndian.Uint64(key[len(prefix):]))
		if isRuling(entry) {
			rulings = append(rulings, entry)
		}
	}
	return rulings
}

func isRuling(entry *hushpb.AuditEntry) bool {
	return slices.Contains([]string{auditDismiss, auditWarn, auditSuspend, auditReinstate, auditUphold, auditEndSuspension}, entry.Action)
}

func (v *View) getAuditEntry(sequence uint64) *hushpb.AuditEntry {
	return decode[hushpb.AuditEntry](v, v.getBytes(buildAuditKey(sequence)))
}

// selectCurrentSuspensions returns the suspensions and upheld appeals that follow the last end of a suspension.
func selectCurrentSuspensions(rulings []*hushpb.AuditEntry) (suspensions []*hushpb.AuditEntry) {
	for _, ruling := range rulings {
		switch ruling.Action {
		case auditSuspend, auditUphold:
			suspensions = append(suspensions, ruling)
		case auditReinstate, auditEndSuspension:
			suspensions = nil
		}
	}
	return suspensions
}

// findEffectiveSuspension returns the ruling that has set the current suspension's end, or nil: see computeSuspensionEnd.
func findEffectiveSuspension(rulings []*hushpb.AuditEntry) (effective *hushpb.AuditEntry) {
	computeEnd := func(ruling *hushpb.AuditEntry) uint64 {
		if ruling.DurationSeconds == 0 {
			return math.MaxUint64
		}
		return ruling.UnixMs + 1000*uint64(ruling.DurationSeconds)
	}
	for _, ruling := range selectCurrentSuspensions(rulings) {
		if ruling.Action == auditSuspend && (effective == nil || ruling.Target == "" || computeEnd(ruling) > computeEnd(effective)) {
			effective = ruling
		}
	}
	return effective
}

// auditLostRuling records a sanction that returned from the entry's list. Its entry names no moderator.
func (t *transaction) auditLostRuling(action, member string, reason uint32) {
	if t.command.Version >= 3 {
		t.appendAudit(&hushpb.AuditEntry{Action: action, Member: member, Reason: reason})
	}
}

// mayOverrideSenior reports whether request, which names a member and no case, could override a senior moderator.
func (t *transaction) mayOverrideSenior(request *hushpb.TakeActionRequest) bool {
	rulings := t.listRulings(request.Member)
	if t.command.Version >= 3 && request.Action != hushpb.Action_ACTION_REINSTATE && t.includesSenior(rulings) {
		return true
	}
	return t.hasSeniorRuling(t.getStanding(request.Member), rulings)
}

// hasSeniorRuling reports whether reinstating a suspended member, or sanctioning another without an open case, could
// override a senior moderator. A suspension whose audit entry a rollback has lost may be a senior's.
func (v *View) hasSeniorRuling(standing *hushpb.MemberStanding, rulings []*hushpb.AuditEntry) bool {
	if standing.GetSuspended() {
		if rulings = selectCurrentSuspensions(rulings); len(rulings) == 0 {
			return true
		}
	}
	return v.includesSenior(rulings)
}

// hasSeniorCaseRuling reports whether a senior moderator has ruled on an earlier review of c, or has reinstated its sender since.
func (v *View) hasSeniorCaseRuling(c *hushpb.Case) bool {
	var rulings []*hushpb.AuditEntry
	for _, sequence := range c.AuditSequences {
		if entry := v.getAuditEntry(sequence); isRuling(entry) {
			rulings = append(rulings, entry)
		}
	}
	hasOwnRuling := len(rulings) > 0
	for _, ruling := range v.listRulings(c.Message.GetSender()) {
		// The rollback that lost a reinstatement may also have lost a review of any case that was reported by then.
		mayFollowLostReview := ruling.Moderator == "" && c.ReportedUnixMs <= ruling.UnixMs
		if ruling.Action == auditReinstate && (mayFollowLostReview || hasOwnRuling && ruling.Sequence > rulings[0].Sequence) {
			rulings = append(rulings, ruling)
		}
	}
	return v.includesSenior(rulings)
}

// includesSenior counts a ruling whose role is unknown as a senior's.
func (v *View) includesSenior(rulings []*hushpb.AuditEntry) bool {
	if v.getTableVersion() >= 3 {
		return slices.ContainsFunc(rulings, func(ruling *hushpb.AuditEntry) bool {
			return ruling.Senior || !ruling.HasRole && ruling.Action != auditEndSuspension
		})
	}
	// Entries of version 1 do not record the role.
	isSenior := v.mapSeniority()
	return slices.ContainsFunc(rulings, func(ruling *hushpb.AuditEntry) bool { return ruling.Senior || isSenior[ruling.Moderator] })
}

// mapSeniority returns the current role of each moderator and the administrator, by name.
func (v *View) mapSeniority() map[string]bool {
	isSenior := map[string]bool{AdministratorName: true}
	for _, moderator := range v.ListModerators() {
		isSenior[moderator.Name] = moderator.Senior
	}
	return isSenior
}

// buildHistory merges a case's own entries with the newest sanctions of its sender. An action on
// several cases appears once.
func (v *View) buildHistory(c *hushpb.Case, rulings []*hushpb.AuditEntry) (history []*hushpb.AuditEntry) {
	type actionKey struct {
		unixMs            uint64
		moderator, action string
	}
	isListed := map[actionKey]bool{}
	for _, sequence := range c.AuditSequences {
		entry := v.getAuditEntry(sequence)
		history, isListed[actionKey{entry.UnixMs, entry.Moderator, entry.Action}] = append(history, entry), true
	}
	for _, ruling := range slices.Backward(rulings) {
		key := actionKey{ruling.UnixMs, ruling.Moderator, ruling.Action}
		isRepeated := ruling.Target != "" && isListed[key]
		if ruling.Action != auditDismiss && !isRepeated && len(history) < len(c.AuditSequences)+maxHistorySanctionCount {
			history, isListed[key] = append(history, ruling), isListed[key] || ruling.Target != ""
		}
	}
	slices.SortFunc(history, func(a, b *hushpb.AuditEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return history
}

// ListSuspended returns a page of the suspended members as viewer sees them, ordered by fingerprint.
func (v *View) ListSuspended(viewer *hushpb.Moderator, request *hushpb.ListSuspendedRequest) *hushpb.ListSuspendedResponse {
	hidden := v.listHiddenSequences(viewer)
	prefix := suspendedTable.buildKey([]byte(request.MemberPrefix))
	members, token := readPage(v, prefix, request.Page, func(member []byte) *hushpb.SuspendedMember {
		return v.describeSuspended(viewer, hidden, string(member))
	})
	return &hushpb.ListSuspendedResponse{Members: members, NextPageToken: token}
}

// describeSuspended returns nil if member is viewer.
func (v *View) describeSuspended(viewer *hushpb.Moderator, hidden hiddenSequences, member string) *hushpb.SuspendedMember {
	if isSelf(viewer, member) {
		return nil
	}
	listed, rulings := &hushpb.SuspendedMember{Member: member, Standing: v.getStanding(member)}, v.listRulings(member)
	listed.Invite, listed.SeniorRuling = v.findAdmittingInvite(member), v.hasSeniorRuling(listed.Standing, rulings)
	if listed.Suspension = findEffectiveSuspension(rulings); listed.Suspension != nil {
		listed.Suspension.Sequence = hidden.convertToVisible(listed.Suspension.Sequence)
	}
	if viewer.GetSenior() {
		listed.Appeal = v.getPendingAppeal(member)
	}
	return listed
}
