package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestJuniorQueueRanksEachRowByTheCaseThatItShows(t *testing.T) {
	m := newTestMachine(t)
	// The cases 1 to 4 are escalated. The sender of case 4 has no other one.
	m.expectCode(codes.OK, buildFileCommand(
		m.buildReport(1, 1, 1, reportwire.CategoryThreat, "text"), m.buildReport(11, 1, 11, reportwire.CategoryOther, "text"),
		m.buildReport(2, 2, 2, reportwire.CategoryHarassment, "text"), m.buildReport(12, 2, 12, reportwire.CategorySpam, "text"),
		m.buildReport(3, 3, 3, reportwire.CategorySpam, "text"), m.buildReport(13, 3, 13, reportwire.CategoryThreat, "text"),
		m.buildReport(4, 4, 4, reportwire.CategoryOther, "text"), m.buildReport(15, 5, 15, reportwire.CategoryHarassment, "text")))
	junior := m.addModerator(&hushpb.Moderator{Name: "junior"})
	for number := 1; number <= 4; number++ {
		m.expectCode(codes.OK, buildCaseAction(junior, escalate, number))
	}
	expectCases := func(caseIDs []string, numbers ...int) {
		t.Helper()
		if !slices.EqualFunc(caseIDs, numbers, func(id string, number int) bool { return id == buildCaseID(number) }) {
			t.Errorf("the cases are %v, expected those of %v", caseIDs, numbers)
		}
	}
	listRows := func(viewer *hushpb.Moderator, pageSize uint32, filter *hushpb.CaseFilter) (caseIDs []string) {
		for page := (&hushpb.Page{Size: pageSize}); ; {
			response := queryView(m, func(view *View) *hushpb.ListQueueResponse { return view.ListQueue(viewer, page, filter, m.nowUnixMs) })
			for _, group := range response.Groups {
				caseIDs = append(caseIDs, selectRowCase(viewer, group).Id)
			}
			if page.Token = response.NextPageToken; page.Token == nil {
				return caseIDs
			}
		}
	}
	expectCases(m.listCandidates(junior, new(hushpb.ClaimCaseRequest))[:2], 13, 15)
	for pageSize := uint32(1); pageSize <= 5; pageSize++ {
		expectCases(listRows(junior, pageSize, nil), 13, 15, 12, 11, 4)
		expectCases(listRows(junior, pageSize, &hushpb.CaseFilter{Category: uint32(reportwire.CategoryOther)}), 11, 4)
		expectCases(listRows(senior, pageSize, nil), 1, 2, 3, 4, 15)
	}
}
