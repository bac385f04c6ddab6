package state

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

var junior = &hushpb.Moderator{Name: "junior"}

func (m *testMachine) fileCases(sender int, caseNumbers ...int) {
	m.t.Helper()
	for _, number := range caseNumbers {
		m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, sender, 0, reportwire.CategorySpam, "text")))
	}
}

func (m *testMachine) getDetail(caseNumber int) *hushpb.CaseDetail {
	return queryView(m, func(view *View) *hushpb.CaseDetail {
		detail, _ := view.GetCase(senior, buildCaseID(caseNumber))
		return detail
	})
}

// markVersion1 makes command one that the first release proposed.
func (m *testMachine) markVersion1(command *hushpb.ModerationCommand) *hushpb.ModerationCommand {
	command.Version, command.UnixMs = 1, m.nowUnixMs
	return command
}

func TestJuniorCannotUndoSeniorRuling(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1, 2, 3)
	m.expectCode(codes.OK, buildCaseAction(senior, suspend, 1))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, reinstate, 1))
	// Repeating the suspension does not make it the junior's.
	m.expectCode(codes.OK, buildCaseAction(junior, suspend, 2))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, reinstate, 1))
	m.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, suspend, 1))
	// An open case is new evidence, and a junior can undo their own ruling on it.
	m.expectCode(codes.OK, buildCaseAction(junior, suspend, 3))
	m.expectCode(codes.OK, buildMemberAction(junior, reinstate, 1))

	m.fileCases(2, 4)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 4))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, suspend, 2))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, warn, 2))
	// A higher category reopens the case, but the message is the one on which the senior ruled.
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(4, 2, 1, reportwire.CategoryThreat, "text")))
	m.expectCode(codes.PermissionDenied, buildCaseAction(junior, suspend, 4))
	m.expectCode(codes.OK, buildCaseAction(junior, escalate, 4))

	// After a rollback, only the entry's list holds this suspension.
	list := &hushpb.SuspensionList{Version: m.nowUnixMs, Standings: []*hushpb.MemberStanding{{MemberKey: hashNumber(3), Suspended: true, ChangedUnixMs: m.nowUnixMs}}}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: list}})
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, reinstate, 3))
}

func TestVersion1LogKeepsItsRules(t *testing.T) {
	m := newTestMachine(t)
	administrator := &hushpb.Moderator{Name: AdministratorName, Senior: true}
	m.expectCode(codes.OK, m.markVersion1(buildFileCommand(m.buildReport(1, 1, 0, reportwire.CategorySpam, "text"))))
	m.expectCode(codes.OK, m.markVersion1(buildCaseAction(administrator, suspend, 1)))
	m.expectCode(codes.OK, m.markVersion1(buildMemberAction(junior, reinstate, 1)))
	m.expectCode(codes.OK, m.markVersion1(buildMemberAction(administrator, suspend, 1)))
	m.expectCode(codes.PermissionDenied, buildMemberAction(junior, reinstate, 1))
}

func TestHistoryIncludesTheSendersSanctions(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1, 2, 3, 4, 5)
	m.fileCases(2, 6)
	for _, command := range []*hushpb.ModerationCommand{
		buildCaseAction(senior, escalate, 1), buildCaseAction(senior, warn, 1, 2), buildCaseAction(senior, dismiss, 3), buildCaseAction(senior, warn, 6),
		buildCaseAction(senior, suspend, 4, 5), buildMemberAction(senior, reinstate, 1), buildMemberAction(senior, suspend, 1),
	} {
		m.expectCode(codes.OK, command)
	}
	var actions []string
	for _, entry := range m.getDetail(1).History {
		actions = append(actions, entry.Action)
	}
	if expected := []string{"escalate", "warn", "suspend", "reinstate", "suspend"}; !slices.Equal(actions, expected) {
		t.Errorf("history is %v, expected %v", actions, expected)
	}
}

func TestSuspendedListOutlivesCases(t *testing.T) {
	m := newTestMachine(t)
	m.createInvite("flyer", 9)
	m.expectJoins("flyer", []int{1, 2, 3}, JoinAdmitted, JoinAdmitted, JoinAdmitted)
	for member := 1; member <= 3; member++ {
		m.fileCases(member, member)
	}
	m.expectCode(codes.OK, buildCaseAction(senior, suspend, 1, 2, 3))
	m.expectCode(codes.OK, buildMemberAction(senior, reinstate, 2))
	listSuspended := func(prefix string) []*hushpb.SuspendedMember {
		viewer := &hushpb.Moderator{Member: buildFingerprint(3)}
		return queryView(m, func(view *View) []*hushpb.SuspendedMember {
			return view.ListSuspended(viewer, &hushpb.ListSuspendedRequest{Page: fullPage, MemberPrefix: prefix}).Members
		})
	}
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+1))
	members := listSuspended("")
	if m.getCase(1) != nil || len(members) != 1 || members[0].Member != buildFingerprint(1) ||
		members[0].Invite.GetId() != "flyer" || members[0].Suspension.GetModerator() != senior.Name || !members[0].SeniorRuling {
		t.Fatalf("case 1 is %v and the list is %v, expected no case, and member 1 with their invite and suspension", m.getCase(1), members)
	}
	if members := listSuspended(buildFingerprint(2)[:8]); len(members) != 0 {
		t.Errorf("another member's prefix lists %v", members)
	}
	m.expectCode(codes.OK, buildExpireCommand(2, m.nowUnixMs+dayMs+1000))
	if invite := listSuspended("")[0].Invite; invite != nil {
		t.Errorf("the admission by %v outlived its retention", invite)
	}
}

func TestInvitesAreListedNewestFirst(t *testing.T) {
	m := newTestMachine(t)
	for index, id := range []string{"b", "c", "a"} {
		invite := &hushpb.Invite{Id: id, Label: []string{"Reunión", "Flyer", "Reunion"}[index], UseLimit: 1,
			CreatedUnixMs: uint64(index), ExpiresUnixMs: m.nowUnixMs + uint64(index)*dayMs}
		m.expectCode(codes.OK, m.markVersion1(&hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}}))
	}
	m.expectJoins("c", []int{1}, JoinAdmitted)
	for request, expected := range map[*hushpb.ListInvitesRequest]string{{}: "acb", {Query: " REUNION"}: "ab", {Active: true}: "a"} {
		var actual string
		for _, invite := range queryView(m, func(view *View) []*hushpb.Invite {
			return view.ListInvites(senior, request, fullPage, m.nowUnixMs).Invites
		}) {
			actual += invite.Id
		}
		if actual != expected {
			t.Errorf("request {%v} lists %q, expected %q", request, actual, expected)
		}
	}
}

func TestSearchFindsOnlyTheNamedMemberOrCase(t *testing.T) {
	m := newTestMachine(t)
	fingerprint := buildFingerprint(2)
	m.expectCode(codes.OK, buildFileCommand(
		m.buildReport(1, 1, 0, reportwire.CategoryThreat, fingerprint+" "+buildCaseID(2)), m.buildReport(2, 2, 0, reportwire.CategorySpam, "El ca\u200bmión")))
	for _, query := range []string{fingerprint, strings.ToUpper(fingerprint[:4] + " " + fingerprint[4:]), buildCaseID(2), "camion", "CAMIO\u0301N"} {
		cases := queryView(m, func(view *View) []*hushpb.Case {
			return view.ListCases(senior, &hushpb.ListCasesRequest{Page: fullPage, Query: query}, 0).Cases
		})
		if len(cases) != 1 || cases[0].Id != buildCaseID(2) {
			t.Errorf("query %q lists %v, expected only case 2", query, cases)
		}
	}
}

func TestReopenedCaseCannotUndoASeniorsReinstatement(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1)
	m.expectCode(codes.OK, buildCaseAction(junior, suspend, 1))
	m.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 1, reportwire.CategoryThreat, "text")))
	m.expectCode(codes.PermissionDenied, buildCaseAction(junior, suspend, 1))

	// A reinstatement that precedes a case's first ruling was about another message.
	m.fileCases(1, 2)
	m.expectCode(codes.OK, buildCaseAction(junior, dismiss, 2))
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(2, 1, 1, reportwire.CategoryThreat, "text")))
	m.expectCode(codes.OK, buildCaseAction(junior, suspend, 2))
}
