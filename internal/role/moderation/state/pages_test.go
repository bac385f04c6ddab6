package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
)

// listPages returns the pages that have a version.
func (m *testMachine) listPages() []*hushpb.SuspensionPage {
	return queryView(m, func(view *View) (pages []*hushpb.SuspensionPage) {
		for number, version := range view.ListPageVersions() {
			if version != 0 {
				pages = append(pages, view.BuildPage(uint32(number)))
			}
		}
		return pages
	})
}

func countRows(pages []*hushpb.SuspensionPage) (standingCount, revocationCount int) {
	for _, page := range pages {
		standingCount, revocationCount = standingCount+len(page.Standings), revocationCount+len(page.Revocations)
	}
	return standingCount, revocationCount
}

func buildRevokeCommand(id string) *hushpb.ModerationCommand {
	return &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: id}}
}

func TestSanctionChangesOnePageAndJoinChangesNone(t *testing.T) {
	m := newTestMachine(t)
	m.createInvite("invite", 9)
	m.expectJoins("invite", []int{1, 2}, JoinAdmitted, JoinAdmitted)
	m.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	versions, head := queryView(m, (*View).ListPageVersions), queryView(m, (*View).BuildHead)
	m.expectJoins("invite", []int{3}, JoinAdmitted)
	m.nowUnixMs += admissionPublishIntervalMs
	m.runDueTimers()
	if !slices.Equal(queryView(m, (*View).ListPageVersions), versions) || queryView(m, (*View).BuildHead).LastAdmissionUnixMs <= head.LastAdmissionUnixMs {
		t.Error("a join changed a page, or did not change the head")
	}
	m.expectCode(codes.OK, buildMemberAction(senior, suspend, 2))
	for number, version := range queryView(m, (*View).ListPageVersions) {
		if (version != versions[number]) != (uint32(number) == suspensionlist.FindMemberPage(buildFingerprint(2))) {
			t.Errorf("the version of page %d went from %d to %d", number, versions[number], version)
		}
	}
}

func TestRowsOfVersion3GetPages(t *testing.T) {
	m := newTestMachine(t)
	list := new(hushpb.SuspensionList)
	for member := range 100 {
		list.Standings = append(list.Standings, &hushpb.MemberStanding{MemberKey: hashNumber(member), Suspended: true, ChangedUnixMs: 1})
		list.Revocations = append(list.Revocations, &hushpb.Revocation{Digest: hashNumber(member)[:revocationDigestSize]})
	}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Version: 3, UnixMs: m.nowUnixMs, Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: list}})
	if pages := m.listPages(); len(pages) != 0 {
		t.Fatalf("a command of version 3 wrote %d pages", len(pages))
	}
	m.createInvite("invite", 1)
	if standingCount, revocationCount := countRows(m.listPages()); standingCount != 100 || revocationCount != 100 {
		t.Errorf("the pages hold %d standings and %d revocations, expected 100 of each", standingCount, revocationCount)
	}
}

// The clocks have been ahead, so both versions of the page continue from the same one.
func TestMergedPagesSupersedeBothForks(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	for index, m := range []*testMachine{original, rolledBack} {
		m.createInvite("invite", 9)
		m.expectJoins("invite", []int{1}, JoinAdmitted)
		ahead := buildMemberAction(senior, warn, 1)
		ahead.Version, ahead.UnixMs = Version, m.nowUnixMs+dayMs
		m.expectCode(codes.OK, ahead)
		m.nowUnixMs += uint64(index + 1)
	}
	original.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	rolledBack.expectCode(codes.OK, buildMemberAction(senior, warn, 1))
	number := suspensionlist.FindMemberPage(buildFingerprint(1))
	buildPage := func(m *testMachine) *hushpb.SuspensionPage {
		return queryView(m, func(view *View) *hushpb.SuspensionPage { return view.BuildPage(number) })
	}
	first, second := buildPage(original), buildPage(rolledBack)
	if first.Version == second.Version {
		t.Errorf("both forks have version %d", first.Version)
	}
	original.expectCode(codes.OK, buildRevokeCommand("invite"))
	pages := &hushpb.ModerationCommand_MergePages{Pages: original.listPages()}
	merge := &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergePages_{MergePages: pages}}
	rolledBack.expectCode(codes.OK, merge)
	merged := buildPage(rolledBack)
	for _, fork := range []*hushpb.SuspensionPage{first, second} {
		if merged.Version <= fork.Version || !suspensionlist.CoversStanding(merged.Standings[0], fork.Standings[0]) {
			t.Errorf("the merged page %v does not supersede %v", merged, fork)
		}
	}
	rolledBack.expectJoins("invite", []int{2}, JoinRevokedInvite)
	if rolledBack.expectCode(codes.OK, merge); buildPage(rolledBack).Version != merged.Version {
		t.Error("a repeated merge changed the page")
	}
}
