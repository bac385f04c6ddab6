package state

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Summarize returns the counts of a ConsoleSummary as viewer sees them.
func (v *View) Summarize(viewer *hushpb.Moderator, nowUnixMs uint64) *hushpb.ConsoleSummary {
	counts, hiddenOverdueCount := slices.Clone(v.Totals.CaseCounts), uint64(0)
	if member := viewer.GetMember(); member != "" {
		prefix := buildSenderPrefix(member)
		for key := range v.scanPrefix(prefix) {
			state, dueUnixMs := parseUrgency(key[len(prefix):])
			if counts[state]--; state != stateClosed && dueUnixMs < nowUnixMs {
				hiddenOverdueCount++
			}
		}
	}
	summary := &hushpb.ConsoleSummary{
		NowUnixMs:      nowUnixMs,
		EscalatedCount: counts[stateEscalated],
		OpenCount:      counts[stateOpen],
		ClosedCount:    counts[stateClosed],
		MemberCount:    v.Totals.MemberCount,
		Contact:        v.decodeContact(v.getSignedContact()).Text,
	}
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		for range v.scanRange(buildTimePrefix(state, 0), buildTimePrefix(state, nowUnixMs)) {
			summary.OverdueCount++
		}
	}
	summary.OverdueCount -= hiddenOverdueCount
	return summary
}

// ListQueue returns a page of the queue as viewer sees it.
func (v *View) ListQueue(viewer *hushpb.Moderator, page *hushpb.Page) *hushpb.ListQueueResponse {
	groups, token := readPage(v, queueTable.buildKey(), page, func(caseKey []byte) *hushpb.SenderGroup {
		first := get[hushpb.Case](v, caseKey)
		sender := first.GetMessage().GetSender()
		if isSelf(viewer, sender) {
			return nil
		}
		group := &hushpb.SenderGroup{FirstCase: removeAuditSequences(first), UnresolvedCount: v.getQueueEntry(sender).UnresolvedCount, Standing: v.getStanding(sender)}
		v.summarizeUnresolvedCases(sender, group)
		return group
	})
	return &hushpb.ListQueueResponse{Groups: groups, NextPageToken: token}
}

// summarizeUnresolvedCases sets FirstOpenCase and HighestCategory. Within a state, the cases
// without priority descend by category, so the scan ends at the first of them.
func (v *View) summarizeUnresolvedCases(sender string, group *hushpb.SenderGroup) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		for _, caseKey := range v.scanPrefix(append(buildSenderPrefix(sender), byte(state))) {
			unresolved := get[hushpb.Case](v, caseKey)
			group.HighestCategory = max(group.HighestCategory, unresolved.Category)
			if state == stateOpen && group.FirstOpenCase == nil {
				group.FirstOpenCase = removeAuditSequences(unresolved)
			}
			if unresolved.Priority == 0 {
				break
			}
		}
	}
}

// ListCases returns a page of matching cases as viewer sees them.
func (v *View) ListCases(viewer *hushpb.Moderator, request *hushpb.ListCasesRequest, nowUnixMs uint64) *hushpb.ListCasesResponse {
	query, sender := parseQuery(request.Query), request.Sender
	isCaseID := caseIDPattern.MatchString(query.identifier)
	if sender == nil && v.getMemberKey(query.identifier) != nil {
		sender = &query.identifier // Not the cases of others who quote this fingerprint.
	} else if found := v.findCase(query.identifier); sender == nil && found != nil && !isSelf(viewer, found.Message.GetSender()) {
		sender = new(found.Message.GetSender()) // It spares a scan of all cases.
	}
	prefix := caseTable.buildKey()
	if sender != nil {
		prefix = buildSenderPrefix(*sender)
	}
	if request.State != hushpb.CaseState_CASE_STATE_UNSPECIFIED {
		prefix = append(prefix, byte(request.State))
	}
	cases, token := readPage(v, prefix, request.Page, func(value []byte) *hushpb.Case {
		if sender != nil {
			value = v.getBytes(value)
		}
		candidate := decode[hushpb.Case](v, value)
		isOverdue := candidate.State != stateClosed && candidate.DueUnixMs < nowUnixMs
		if isSelf(viewer, candidate.Message.GetSender()) || request.Overdue && !isOverdue || !query.matchCase(candidate, isCaseID) {
			return nil
		}
		return removeAuditSequences(candidate)
	})
	return &hushpb.ListCasesResponse{Cases: cases, NextPageToken: token}
}

// GetCase returns a case with its evidence and history.
func (v *View) GetCase(viewer *hushpb.Moderator, id string) (*hushpb.CaseDetail, error) {
	found, err := v.findVisibleCase(viewer, id)
	if err != nil {
		return nil, err
	}
	detail := decode[hushpb.CaseDetail](v, v.getBytes(buildEvidenceKey(found)))
	sender, hidden := found.Message.GetSender(), v.listHiddenSequences(viewer)
	rulings := v.listRulings(sender)
	detail.Standing, detail.Invite, detail.History = v.getStanding(sender), v.findAdmittingInvite(sender), v.buildHistory(found, rulings)
	for _, entry := range detail.History {
		entry.Sequence = hidden.convertToVisible(entry.Sequence)
	}
	detail.Case, detail.SeniorRuling = removeAuditSequences(found), v.hasSeniorRuling(detail.Standing, rulings)
	return detail, nil
}

// findVisibleCase gives one error for a missing case and for a case about viewer. A sender can
// compute their messages' case IDs, so a distinct error would tell them which were reported.
func (v *View) findVisibleCase(viewer *hushpb.Moderator, id string) (*hushpb.Case, error) {
	found := v.findCase(id)
	if found == nil || isSelf(viewer, found.Message.GetSender()) {
		return nil, status.Errorf(codes.NotFound, "case %q does not exist, or is about the calling moderator", id)
	}
	return found, nil
}
