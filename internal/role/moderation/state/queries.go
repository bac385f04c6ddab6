package state

import (
	"cmp"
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
		AppealCount:    v.countAppeals(viewer),
		OverdueCount:   v.countOverdueCases(nowUnixMs) - hiddenOverdueCount,
		Claim:          v.mapClaims(nowUnixMs).findOwnClaim(viewer),
	}
	return summary
}

// ListCases returns a page of matching cases as viewer sees them.
func (v *View) ListCases(viewer *hushpb.Moderator, request *hushpb.ListCasesRequest, nowUnixMs uint64) *hushpb.ListCasesResponse {
	query, sender := parseQuery(request.Query), request.Sender
	if sender == nil && v.getMemberKey(query.identifier) != nil {
		sender = &query.identifier // Not the cases of others who quote this fingerprint.
	} else if found := v.findCase(query.identifier); sender == nil && found != nil && !isSelf(viewer, found.Message.GetSender()) {
		sender = new(found.Message.GetSender()) // It spares a scan of all cases.
	}
	filter := newCaseFilter(request.Filter, request.Overdue, nowUnixMs)
	selectCase := func(reader *View, encoded []byte) *hushpb.Case {
		if !query.matchCase(encoded) {
			return nil
		}
		candidate := decode[hushpb.Case](reader, encoded)
		if isSelf(viewer, candidate.Message.GetSender()) || !filter.matchCase(candidate) ||
			cmp.Or(request.State, candidate.State) != candidate.State {
			return nil
		}
		return candidate
	}
	response := new(hushpb.ListCasesResponse)
	if sender != nil {
		response.Cases, response.NextPageToken = v.listSenderCases(*sender, request, selectCase)
	} else if size := int(request.Page.Size); !query.isCaseID || FingerprintPattern.MatchString(query.identifier) {
		ranges := filter.listRanges(request.State, caseTable.buildKey(request.Page.Token))
		if response.Cases = v.findCases(ranges, filter.category, size+1, selectCase); len(response.Cases) > size {
			response.Cases, response.NextPageToken = response.Cases[:size], buildCaseKey(response.Cases[size])[1:]
		}
	}
	for _, listed := range response.Cases {
		presentCase(listed)
	}
	return response
}

func (v *View) listSenderCases(sender string, request *hushpb.ListCasesRequest, selectCase caseSelector) ([]*hushpb.Case, []byte) {
	if request.InSentOrder {
		return readPage(v, buildSentOrderPrefix(sender), request.Page, func(id []byte) *hushpb.Case {
			if caseKey := v.getBytes(caseIDTable.buildKey(id)); caseKey != nil {
				return selectCase(v, v.getBytes(caseKey))
			}
			return nil
		})
	}
	prefix := buildSenderPrefix(sender)
	if request.State != hushpb.CaseState_CASE_STATE_UNSPECIFIED {
		prefix = append(prefix, byte(request.State))
	}
	return readPage(v, prefix, request.Page, func(caseKey []byte) *hushpb.Case { return selectCase(v, v.getBytes(caseKey)) })
}

// FindClaim returns the current claim on sender, or nil.
func (v *View) FindClaim(sender string, nowUnixMs uint64) *hushpb.Claim {
	return v.mapClaims(nowUnixMs)[sender]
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
	detail.Context = v.listContext(found)
	detail.Case, detail.SeniorRuling = presentCase(found), v.hasSeniorRuling(detail.Standing, rulings)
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
