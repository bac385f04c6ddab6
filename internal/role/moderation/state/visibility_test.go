package state

import (
	"math"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// Two histories differ only in the cases about the viewer, so all of the viewer's responses must be equal.
func TestResponsesAreIndependentOfCasesAboutTheViewer(t *testing.T) {
	const caseCount, senderCount = 12, 2
	viewer := &hushpb.Moderator{Name: "member", Member: buildFingerprint(0)}
	collectResponses := func(hasHiddenCases bool) []proto.Message {
		m := newTestMachine(t)
		m.createInvite("invite", 1)
		m.expectJoins("invite", []int{0}, JoinAdmitted)
		for number := range caseCount {
			if number%senderCount == 0 && !hasHiddenCases {
				m.nowUnixMs += 2 * minuteMs
				continue
			}
			for reporter := range 2 {
				m.nowUnixMs += minuteMs
				m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, number%senderCount, reporter, reportwire.CategorySpam, "text")))
				m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AdvanceCursor_{AdvanceCursor: &hushpb.ModerationCommand_AdvanceCursor{
					Previous: queryView(m, func(view *View) *hushpb.IntakeCursor { return view.GetCursor(0) }),
					Round:    m.nowUnixMs, Counts: []*hushpb.IntakeInterval{{StartUnixMs: m.nowUnixMs, Counts: []uint64{0, 1}}},
				}}})
			}
			for _, action := range []hushpb.Action{escalate, dismiss}[:number%3] {
				m.expectCode(codes.OK, buildCaseAction(senior, action, number))
			}
		}
		return queryView(m, func(view *View) []proto.Message {
			detail, _ := view.GetCase(viewer, buildCaseID(caseCount-1))
			chart := view.BuildIntakeChart(viewer, m.nowUnixMs, 1, 2*caseCount)
			if count := chart.Intervals[2].Counts[1]; count != 2 {
				t.Errorf("the interval of case 1 has %d verified reports, expected 2", count)
			}
			responses := []proto.Message{
				detail, chart, view.Summarize(viewer, m.nowUnixMs+reviewMs-caseCount*minuteMs), view.ListQueue(viewer, fullPage, nil, m.nowUnixMs),
				view.ListCases(viewer, &hushpb.ListCasesRequest{Page: fullPage}, 0), view.ListAudit(viewer, fullPage),
			}
			for _, sequence := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, math.MaxUint64 - 1} { // A caller can construct any token.
				responses = append(responses, view.ListAudit(viewer, &hushpb.Page{Size: 2, Token: encodeUint64(^sequence)}))
			}
			return responses
		})
	}
	expected := collectResponses(false)
	for index, actual := range collectResponses(true) {
		if !proto.Equal(actual, expected[index]) {
			t.Errorf("%T is %v, expected %v", actual, actual, expected[index])
		}
	}
}
