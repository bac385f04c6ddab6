package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// mergeListFrom applies the entry's copy of the list of source.
func (m *testMachine) mergeListFrom(source *testMachine) {
	m.t.Helper()
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: queryView(source, (*View).BuildUnpagedList)}})
}

func (m *testMachine) listSuspended() []*hushpb.SuspendedMember {
	return queryView(m, func(view *View) []*hushpb.SuspendedMember {
		return view.ListSuspended(senior, &hushpb.ListSuspendedRequest{Page: fullPage}).Members
	})
}

func TestLostMemberCanBeSuspendedByFingerprint(t *testing.T) {
	original, wiped, wipedAgain := newTestMachine(t), newTestMachine(t), newTestMachine(t)
	original.createInvite("invite", 3)
	original.expectJoins("invite", []int{1}, JoinAdmitted)
	original.expectCode(codes.NotFound, buildMemberAction(senior, suspend, 2))

	wiped.mergeListFrom(original)
	malformed := buildMemberAction(senior, suspend, 1)
	malformed.GetTakeAction().Member = buildFingerprint(1)[1:]
	wiped.expectCode(codes.NotFound, malformed)
	wiped.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))

	wipedAgain.mergeListFrom(wiped)
	if members := wipedAgain.listSuspended(); len(members) != 1 || members[0].Member != buildFingerprint(1) {
		t.Fatalf("after a second loss, the suspended members are %v, expected member 1", members)
	}
	wipedAgain.fileCases(1, 1) // The report restores the member's key.
	wipedAgain.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	wiped.mergeListFrom(wipedAgain)
	if members := wiped.listSuspended(); len(members) != 0 {
		t.Errorf("after the reinstatement, the suspended members are %v", members)
	}
}

func TestUnknownMemberIsSuspendedOnlyOnRequest(t *testing.T) {
	m := newTestMachine(t)
	m.expectCode(codes.NotFound, buildMemberAction(senior, suspend, 1))
	forced := buildMemberAction(senior, suspend, 1)
	forced.GetTakeAction().AllowUnknownMember = true
	m.expectCode(codes.OK, forced)
	m.expectCode(codes.OK, buildMemberAction(senior, reinstate, 1))
	m.expectCode(codes.NotFound, buildMemberAction(senior, suspend, 2))
}
