package state

import (
	"bytes"
	"slices"
	"strings"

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
		return &hushpb.SenderGroup{FirstCase: removeAuditSequences(first), UnresolvedCount: v.getQueueEntry(sender).UnresolvedCount, Standing: v.getStanding(sender)}
	})
	return &hushpb.ListQueueResponse{Groups: groups, NextPageToken: token}
}

// ListCases returns a page of matching cases as viewer sees them. request.Query must be in lower case.
func (v *View) ListCases(viewer *hushpb.Moderator, request *hushpb.ListCasesRequest, nowUnixMs uint64) *hushpb.ListCasesResponse {
	prefix := caseTable.buildKey()
	if request.Sender != nil {
		prefix = buildSenderPrefix(*request.Sender)
	}
	if request.State != hushpb.CaseState_CASE_STATE_UNSPECIFIED {
		prefix = append(prefix, byte(request.State))
	}
	cases, token := readPage(v, prefix, request.Page, func(value []byte) *hushpb.Case {
		if request.Sender != nil {
			value = v.getBytes(value)
		}
		candidate := decode[hushpb.Case](v, value)
		isOverdue := candidate.State != stateClosed && candidate.DueUnixMs < nowUnixMs
		if isSelf(viewer, candidate.Message.GetSender()) || request.Overdue && !isOverdue || !matchQuery(candidate, request.Query) {
			return nil
		}
		return removeAuditSequences(candidate)
	})
	return &hushpb.ListCasesResponse{Cases: cases, NextPageToken: token}
}

func matchQuery(c *hushpb.Case, query string) bool {
	return strings.HasPrefix(c.Id, query) || strings.HasPrefix(c.Message.GetSender(), query) ||
		bytes.Contains(bytes.ToLower(c.Message.GetText()), []byte(query)) ||
		bytes.Contains(bytes.ToLower(c.Message.GetName()), []byte(query))
}

// GetCase returns a case with its evidence and history.
func (v *View) GetCase(viewer *hushpb.Moderator, id string) (*hushpb.CaseDetail, error) {
	found, err := v.findVisibleCase(viewer, id)
	if err != nil {
		return nil, err
	}
	detail := decode[hushpb.CaseDetail](v, v.getBytes(buildEvidenceKey(found)))
	hidden := v.listHiddenSequences(viewer)
	for _, sequence := range found.AuditSequences {
		entry := decode[hushpb.AuditEntry](v, v.getBytes(buildAuditKey(sequence)))
		entry.Sequence = hidden.convertToVisible(sequence)
		detail.History = append(detail.History, entry)
	}
	detail.Case, detail.Standing = removeAuditSequences(found), v.getStanding(found.Message.GetSender())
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
