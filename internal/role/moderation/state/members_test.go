package state

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (m *testMachine) createInvite(id string, useLimit uint64) {
	invite := &hushpb.Invite{Id: id, UseLimit: useLimit, ExpiresUnixMs: m.nowUnixMs + 1000}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
}

func (m *testMachine) expectJoins(inviteID string, members []int, expected ...JoinOutcome) {
	m.t.Helper()
	certify := new(hushpb.ModerationCommand_Certify)
	for _, member := range members {
		certify.Joins = append(certify.Joins, &hushpb.ModerationCommand_Join{InviteId: inviteID, MemberKey: hashNumber(member)})
	}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: certify}})
	if !slices.Equal(m.output, expected) {
		m.t.Fatalf("joins of %v with invite %q gave %v, expected %v", members, inviteID, m.output, expected)
	}
}

func TestInviteLimits(t *testing.T) {
	m := newTestMachine(t)
	for _, id := range []string{"limited", "revoked", "expiring"} {
		m.createInvite(id, 3)
	}
	m.expectJoins("limited", []int{1}, JoinAdmitted)
	m.expectJoins("limited", []int{1, 2, 2, 3, 4, 3}, JoinRepeated, JoinAdmitted, JoinRepeated, JoinAdmitted, JoinExhaustedInvite, JoinRepeated)
	m.expectJoins("limited", []int{4, 3}, JoinExhaustedInvite, JoinRepeated)
	m.expectJoins("unknown", []int{4}, JoinUnknownInvite)
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: "revoked"}})
	m.expectJoins("revoked", []int{4}, JoinRevokedInvite)
	m.nowUnixMs += 999
	m.expectJoins("expiring", []int{4}, JoinAdmitted)
	m.nowUnixMs++
	m.expectJoins("expiring", []int{5}, JoinExpiredInvite)
	if count := queryView(m, func(view *View) uint64 { return view.Totals.MemberCount }); count != 4 {
		t.Errorf("member count is %d, expected 4", count)
	}
}

func TestStandingsMergeAfterRollback(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{original, rolledBack} {
		m.createInvite("invite", 3)
		m.expectJoins("invite", []int{1}, JoinAdmitted)
		m.expectJoins("invite", []int{2}, JoinAdmitted)
		m.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	}
	original.nowUnixMs += 10
	original.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	original.expectJoins("invite", []int{3}, JoinAdmitted)
	original.expectCode(codes.OK, buildMemberAction(senior, suspend, 3))
	// A moderator acts before the entry has reconnected, so the lost list has the lower version.
	rolledBack.nowUnixMs += 20
	rolledBack.expectCode(codes.OK, buildMemberAction(senior, suspend, 2))
	forkVersion := queryView(rolledBack, (*View).BuildUnpagedList).Version

	merge := &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: queryView(original, (*View).BuildUnpagedList)}}
	rolledBack.expectCode(codes.OK, merge)
	merged, isSuspended := queryView(rolledBack, (*View).BuildUnpagedList), map[string]bool{}
	for _, standing := range merged.Standings {
		isSuspended[formatFingerprint(standing.MemberKey)] = standing.Suspended
	}
	expected := map[string]bool{buildFingerprint(1): false, buildFingerprint(2): true, buildFingerprint(3): true}
	if !maps.Equal(isSuspended, expected) || merged.Version <= forkVersion {
		t.Fatalf("list has version %d and %v, expected a version above %d and %v", merged.Version, isSuspended, forkVersion, expected)
	}
	rolledBack.expectCode(codes.OK, merge)
	if version := queryView(rolledBack, (*View).BuildUnpagedList).Version; version != merged.Version {
		t.Errorf("a repeated merge changed the version from %d to %d", merged.Version, version)
	}
}
