package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
)

func TestMergeIgnoresMalformedPagesAndStandings(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t)
	standings := []*hushpb.MemberStanding{
		{MemberKey: []byte{1, 2}, Suspended: true, ChangedUnixMs: 1},
		{Fingerprint: "short", Suspended: true, ChangedUnixMs: 1},
	}
	pages := []*hushpb.SuspensionPage{{Standings: standings}, {Number: suspensionlist.PageCount, Version: 1}}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{
		Command: &hushpb.ModerationCommand_MergePages_{MergePages: &hushpb.ModerationCommand_MergePages{Pages: pages}},
	})
	m.expectCode(codes.OK, &hushpb.ModerationCommand{
		Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: &hushpb.SuspensionList{Standings: standings}},
	})
	if version := slices.Max(queryView(m, (*View).ListPageVersions)); version != 0 {
		t.Errorf("a page has version %d, expected no change", version)
	}
}
