package state

import (
	"maps"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/hushpb"
)

func (m *testMachine) createInvite(id string, useLimit uint64) {
	invite := &hushpb.Invite{Id: id, UseLimit: useLimit, ExpiresUnixMs: m.nowUnixMs + 1000}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
}

func buildCertifyCommand(inviteID string, member int) *hushpb.ModerationCommand {
	certify := &hushpb.ModerationCommand_Certify{InviteId: inviteID, MemberKey: hashNumber(member)}
	return &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: certify}}
}

func TestInviteLimits(t *testing.T) {
	m := newTestMachine(t)
	for _, id := range []string{"limited", "revoked", "expiring"} {
		m.createInvite(id, 2)
	}
	for _, member := range []int{1, 1, 1, 2, 1} {
		m.expectCode(codes.OK, buildCertifyCommand("limited", member))
	}
	m.expectCode(codes.InvalidArgument, buildCertifyCommand("limited", 3))
	m.expectCode(codes.InvalidArgument, buildCertifyCommand("unknown", 3))
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: "revoked"}})
	m.expectCode(codes.InvalidArgument, buildCertifyCommand("revoked", 3))
	m.nowUnixMs += 999
	m.expectCode(codes.OK, buildCertifyCommand("expiring", 3))
	m.nowUnixMs++
	m.expectCode(codes.InvalidArgument, buildCertifyCommand("expiring", 4))
}

func TestStandingsMergeAfterRollback(t *testing.T) {
	original, rolledBack := newTestMachine(t), newTestMachine(t)
	for _, m := range []*testMachine{original, rolledBack} {
		m.createInvite("invite", 3)
		m.expectCode(codes.OK, buildCertifyCommand("invite", 1))
		m.expectCode(codes.OK, buildCertifyCommand("invite", 2))
		m.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	}
	original.nowUnixMs += 10
	original.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	original.expectCode(codes.OK, buildCertifyCommand("invite", 3))
	original.expectCode(codes.OK, buildMemberAction(senior, suspend, 3))
	// A moderator acts before the entry has reconnected, so the lost list has the lower version.
	rolledBack.nowUnixMs += 20
	rolledBack.expectCode(codes.OK, buildMemberAction(senior, suspend, 2))
	forkVersion := queryView(rolledBack, (*View).BuildSuspensionList).Version

	merge := &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: queryView(original, (*View).BuildSuspensionList)}}
	rolledBack.expectCode(codes.OK, merge)
	merged, isSuspended := queryView(rolledBack, (*View).BuildSuspensionList), map[string]bool{}
	for _, standing := range merged.Standings {
		isSuspended[formatFingerprint(standing.MemberKey)] = standing.Suspended
	}
	expected := map[string]bool{buildFingerprint(1): false, buildFingerprint(2): true, buildFingerprint(3): true}
	if !maps.Equal(isSuspended, expected) || merged.Version <= forkVersion {
		t.Fatalf("list has version %d and %v, expected a version above %d and %v", merged.Version, isSuspended, forkVersion, expected)
	}
	rolledBack.expectCode(codes.OK, merge)
	if version := queryView(rolledBack, (*View).BuildSuspensionList).Version; version != merged.Version {
		t.Errorf("a repeated merge changed the version from %d to %d", merged.Version, version)
	}
}
