package state

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func (m *testMachine) listCandidates(moderator *hushpb.Moderator, request *hushpb.ClaimCaseRequest) []string {
	return queryView(m, func(view *View) []string { return view.ListClaimCandidates(moderator, request, m.nowUnixMs) })
}

// applyClaim returns the ID of the case that command claims or renews, or "".
func (m *testMachine) applyClaim(command *hushpb.ModerationCommand) string {
	m.expectCode(codes.OK, command)
	return testutil.RequireValue(hushpb.Unmarshal[hushpb.Claim](m.output)).CaseId
}

func (m *testMachine) claimFirst(moderator *hushpb.Moderator, caseIDs []string) string {
	command := &hushpb.ModerationCommand_ClaimCase_{ClaimCase: &hushpb.ModerationCommand_ClaimCase{CaseIds: caseIDs}}
	return m.applyClaim(&hushpb.ModerationCommand{Moderator: moderator, Command: command})
}

func (m *testMachine) addModerator(moderator *hushpb.Moderator) *hushpb.Moderator {
	command := &hushpb.ModerationCommand_AddModerator{Moderator: moderator, TokenHash: []byte(moderator.Name)}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddModerator_{AddModerator: command}})
	return moderator
}

func TestConcurrentClaimsGetDistinctSenders(t *testing.T) {
	const moderatorCount = 50
	m := newTestMachine(t)
	var reports []*hushpb.FiledReport
	for number := range 4 * moderatorCount {
		reports = append(reports, m.buildReport(number, number/2, number, reportwire.CategorySpam, "text"))
	}
	m.expectCode(codes.OK, buildFileCommand(reports...))
	var moderators []*hushpb.Moderator
	for index := range moderatorCount {
		moderators = append(moderators, m.addModerator(&hushpb.Moderator{Name: fmt.Sprint("moderator-", index)}))
	}
	candidates, senders := m.listCandidates(moderators[0], new(hushpb.ClaimCaseRequest)), map[string]bool{}
	for _, moderator := range moderators { // All have read the queue before the first claim.
		id := m.claimFirst(moderator, candidates)
		senders[queryView(m, func(view *View) string { return view.findCase(id).Message.Sender })] = true
	}
	if len(senders) != moderatorCount {
		t.Errorf("%d moderators claimed %d senders", moderatorCount, len(senders))
	}
}

func TestClaimLastsUntilItsLeaseOrAnAction(t *testing.T) {
	m, leaseMs := newTestMachine(t), uint64(ClaimLease.Milliseconds())
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 1, reportwire.CategoryThreat, "first"),
		m.buildReport(2, 1, 2, reportwire.CategoryOther, "same sender"), m.buildReport(3, 3, 3, reportwire.CategorySpam, "second")))
	first, second := m.addModerator(&hushpb.Moderator{Name: "first"}), m.addModerator(&hushpb.Moderator{Name: "second"})
	expectCandidates := func(moderator *hushpb.Moderator, request *hushpb.ClaimCaseRequest, numbers ...int) {
		t.Helper()
		isCase := func(id string, number int) bool { return id == buildCaseID(number) }
		if caseIDs := m.listCandidates(moderator, request); !slices.EqualFunc(caseIDs, numbers, isCase) {
			t.Fatalf("candidates of %s are %v, expected those of %v", moderator.Name, caseIDs, numbers)
		}
	}
	renewClaim := func(moderator *hushpb.Moderator) string {
		return m.applyClaim(&hushpb.ModerationCommand{Moderator: moderator,
			Command: &hushpb.ModerationCommand_RenewClaim{RenewClaim: buildCaseID(1)}})
	}
	all := new(hushpb.ClaimCaseRequest)
	expectCandidates(first, &hushpb.ClaimCaseRequest{SkippedCaseIds: []string{buildCaseID(1)}}, 3)
	expectCandidates(first, &hushpb.ClaimCaseRequest{Filter: &hushpb.CaseFilter{Category: uint32(reportwire.CategorySpam)}}, 3)
	expectCandidates(&hushpb.Moderator{Name: "sender", Member: buildFingerprint(1)}, all, 3)

	m.claimFirst(first, m.listCandidates(first, all))
	m.nowUnixMs += leaseMs - 1
	renewClaim(first)
	m.nowUnixMs += leaseMs - 1
	expectCandidates(second, all, 3)
	m.expectCode(codes.FailedPrecondition, buildCaseAction(second, dismiss, 2))

	m.nowUnixMs++
	if m.claimFirst(second, m.listCandidates(second, all)) != buildCaseID(1) || renewClaim(first) != "" {
		t.Fatal("the expired claim did not pass to the second moderator")
	}
	m.expectCode(codes.OK, buildCaseAction(second, escalate, 1))
	expectCandidates(first, all, 3, 2)
	expectCandidates(senior, all, 1, 3)

	m.claimFirst(first, []string{buildCaseID(1), buildCaseID(2)})
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	expectCandidates(second, all, 3)
	m.claimFirst(first, nil)
	expectCandidates(second, all, 3, 2)
}
