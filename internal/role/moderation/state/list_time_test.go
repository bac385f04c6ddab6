package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestListFollowsACorrectedClock(t *testing.T) {
	for _, version := range []uint32{2, Version} {
		m := newTestMachine(t)
		applyAt := func(unixMs uint64, command *hushpb.ModerationCommand) {
			command.Version, command.UnixMs = version, unixMs
			m.expectCode(codes.OK, command)
		}
		revokeInvite := func(id string) {
			m.createInvite(id, 3)
			applyAt(m.nowUnixMs, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: id}})
		}
		expectList := func(standingCount, revocationCount int, minVersion uint64) *hushpb.SuspensionList {
			t.Helper()
			list := queryView(m, (*View).BuildUnpagedList)
			if len(list.Standings) != standingCount || len(list.Revocations) != revocationCount || list.Version < minVersion {
				t.Fatalf("command version %d: the list is %v, expected %d standings, %d revocations and a version from %d", version, list, standingCount, revocationCount, minVersion)
			}
			return list
		}
		for member := 1; member <= 3; member++ {
			m.fileCases(member, member)
		}
		applyAt(m.nowUnixMs, buildMemberAction(senior, warn, 1))
		revokeInvite("earlier")

		applyAt(m.nowUnixMs+31*dayMs, buildMemberAction(senior, suspend, 2))
		aheadVersion := queryView(m, (*View).BuildUnpagedList).Version
		m.runDueTimers()
		expectList(2, 1, aheadVersion+1)

		m.expectCode(codes.OK, buildMemberAction(senior, warn, 3))
		revokeInvite("later")
		expectList(3, 2, aheadVersion+1)
		m.createInvite("open", 3)
		m.expectJoins("open", []int{4}, JoinAdmitted)
		m.nowUnixMs += admissionPublishIntervalMs
		m.runDueTimers()
		if list := expectList(3, 2, aheadVersion+1); list.LastAdmissionUnixMs == 0 {
			t.Errorf("command version %d: the list lacks the admission", version)
		}
	}
}

func TestLostJoinRevokesAnInviteFromAClockThatWasAhead(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{original, rolledBack} {
		invite := &hushpb.Invite{Id: "invite", UseLimit: 1, CreatedUnixMs: m.nowUnixMs + dayMs, ExpiresUnixMs: m.nowUnixMs + 2*dayMs}
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
	}
	original.expectJoins("invite", []int{1}, JoinAdmitted)
	rolledBack.nowUnixMs += dayMs + 1
	rolledBack.mergeListFrom(original)
	rolledBack.expectJoins("invite", []int{2}, JoinRevokedInvite)
}

func TestWarningByAClockThatIsBehindStaysInTheList(t *testing.T) {
	m := newTestMachine(t)
	m.fileCases(1, 1)
	warning := buildCaseAction(senior, warn, 1)
	warning.Version, warning.UnixMs, warning.IntakeUnixMs = Version, m.nowUnixMs-31*dayMs, m.nowUnixMs
	m.expectCode(codes.OK, warning)
	m.createInvite("invite", 3)
	m.expectJoins("invite", []int{2}, JoinAdmitted)
	if list := queryView(m, (*View).BuildUnpagedList); len(list.Standings) != 1 {
		t.Errorf("the list is %v, expected the warning", list)
	}
}

func TestOlderWarningsStayInTheList(t *testing.T) {
	const warningCount = 20_001
	m, warned := newTestMachine(t), new(hushpb.SuspensionList)
	for index := range warningCount {
		warned.Standings = append(warned.Standings, &hushpb.MemberStanding{MemberKey: hashNumber(index), WarnedUnixMs: m.nowUnixMs})
	}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: warned}})
	m.nowUnixMs += 31 * dayMs
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_SetContact{SetContact: "contact"}})
	if standingCount, _ := countRows(m.listPages()); standingCount != warningCount {
		t.Errorf("the pages hold %d of %d warnings", standingCount, warningCount)
	}
}
