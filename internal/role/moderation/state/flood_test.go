package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestThreatStaysOnTheFirstPageOfALongFlood(t *testing.T) {
	const flooderCount, victimCase, victimDay = 10, 1, 5
	m, number := newTestMachine(t), victimCase
	fileThreat := func(caseNumber int, day, rank uint32) {
		m.nowUnixMs++
		number++
		report := m.buildReport(caseNumber, caseNumber, caseNumber, threat, "text")
		report.Case.Priority, report.Case.PriorityDay = 2*reportwire.PriorityRanks-rank, day
		report.TokenTag, report.TokenExpiresUnixMs = hashNumber(number), reviewMs
		m.expectCode(codes.OK, buildFileCommand(report))
	}
	for day := range uint32(12) {
		for index := range uint32(flooderCount * reportwire.PriorityRanks) {
			fileThreat(number+1, day, index/flooderCount)
		}
		if day < victimDay {
			continue
		}
		if (day-victimDay)%2 == 0 { // The reporter's client renews at least this often.
			fileThreat(victimCase, day, 0)
		}
		groups := queryView(m, func(view *View) *hushpb.ListQueueResponse {
			return view.ListQueue(senior, &hushpb.Page{Size: 25}, nil, m.nowUnixMs)
		}).Groups
		if !slices.ContainsFunc(groups, func(group *hushpb.SenderGroup) bool { return group.FirstCase.Id == buildCaseID(victimCase) }) {
			t.Fatalf("the first page of day %d lacks the threat", day)
		}
	}
}
