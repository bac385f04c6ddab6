package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestSendersCasesAreInTheOrderSent(t *testing.T) {
	const caseCount = 3 * contextCaseCount
	m := newTestMachine(t)
	for index, number := range rand.New(rand.NewPCG(1, 2)).Perm(2 * caseCount) { // Member 0 has the even numbers.
		report := m.buildReport(number, number%2, number, reportwire.Category(1+index%4), "text")
		report.Case.Message.Round = uint64(number / 2)
		command := buildFileCommand(report)
		if index < caseCount { // The migration indexes these.
			command.Version, command.UnixMs = indexedVersion-1, m.nowUnixMs
		}
		m.expectCode(codes.OK, command)
	}
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 0))
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+1))
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 4))
	expectRounds := func(cases []*hushpb.Case, first, last uint64) {
		t.Helper()
		var rounds, expected []uint64
		for _, c := range cases {
			rounds = append(rounds, c.Message.Round)
		}
		for round := first; round <= last; round++ {
			expected = append(expected, round)
		}
		if !slices.Equal(rounds, expected) {
			t.Errorf("rounds are %v, expected %v", rounds, expected)
		}
	}
	getContext := func(round int) []*hushpb.Case {
		return queryView(m, func(view *View) []*hushpb.Case {
			detail, _ := view.GetCase(senior, buildCaseID(2*round))
			return detail.Context
		})
	}
	expectRounds(getContext(3), 1, 3+contextCaseCount)
	expectRounds(getContext(20), 20-contextCaseCount, 20+contextCaseCount)
	request := &hushpb.ListCasesRequest{Page: fullPage, Sender: new(buildFingerprint(0)), InSentOrder: true}
	listCases := func(view *View) []*hushpb.Case { return view.ListCases(senior, request, m.nowUnixMs).Cases }
	expectRounds(queryView(m, listCases), 1, caseCount-1)
	request.State = stateClosed
	expectRounds(queryView(m, listCases), 2, 2)
}
