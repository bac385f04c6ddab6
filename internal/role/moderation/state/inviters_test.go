package state

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (m *testMachine) buildInviteCommand(creator *hushpb.Moderator, number int, useLimit, dayCount uint64) *hushpb.ModerationCommand {
	m.nowUnixMs++
	invite := &hushpb.Invite{
		Id: buildCaseID(number), Label: fmt.Sprint("Building ", number%3), Creator: creator.Name, UseLimit: useLimit,
		CreatedUnixMs: m.nowUnixMs, ExpiresUnixMs: m.nowUnixMs + dayCount*dayMs,
	}
	return &hushpb.ModerationCommand{Moderator: creator, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}}
}

func buildInviteRevocation(moderator *hushpb.Moderator, number int) *hushpb.ModerationCommand {
	return &hushpb.ModerationCommand{Moderator: moderator, Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: buildCaseID(number)}}
}

// expectNewJoins makes as many new members try the invite as there are outcomes.
func (m *testMachine) expectNewJoins(number int, expected ...JoinOutcome) {
	m.t.Helper()
	certify := new(hushpb.ModerationCommand_Certify)
	for range expected {
		m.nowUnixMs++
		certify.Joins = append(certify.Joins, &hushpb.ModerationCommand_Join{InviteId: buildCaseID(number),
			MemberKey: hashNumber(int(m.nowUnixMs))})
	}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: certify}})
	if !slices.Equal(m.output, expected) {
		m.t.Fatalf("outcomes are %v, expected %v", m.output, expected)
	}
}

func (m *testMachine) expectInvites(viewer *hushpb.Moderator, request *hushpb.ListInvitesRequest, numbers ...int) {
	m.t.Helper()
	var listed []*hushpb.Invite
	for page := (&hushpb.Page{Size: 2, Token: []byte{}}); page.Token != nil; {
		response := queryView(m, func(view *View) *hushpb.ListInvitesResponse {
			return view.ListInvites(viewer, request, page, m.nowUnixMs)
		})
		listed, page.Token = append(listed, response.Invites...), response.NextPageToken
	}
	if !slices.EqualFunc(listed, numbers, func(invite *hushpb.Invite, number int) bool { return invite.Id == buildCaseID(number) }) {
		m.t.Fatalf("invites are %v, expected those of %v", listed, numbers)
	}
}

func TestInviterStaysWithinTheQuotaAndOwnInvites(t *testing.T) {
	m, inviter := newTestMachine(t), &hushpb.Moderator{Name: "steward", InviteQuota: 10}
	expectRemaining := func(expected uint64) {
		t.Helper()
		if remaining := queryView(m, func(view *View) uint64 { return view.CountRemainingQuota(inviter, m.nowUnixMs) }); remaining != expected {
			t.Fatalf("%d of the quota remain, expected %d", remaining, expected)
		}
	}
	m.expectCode(codes.OK, m.buildInviteCommand(&hushpb.Moderator{Name: inviter.Name}, 1, 100, 90)) // An earlier credential of that name.
	m.expectCode(codes.InvalidArgument, m.buildInviteCommand(inviter, 2, 1, 31))
	m.expectCode(codes.OK, m.buildInviteCommand(inviter, 2, 8, 30))
	m.expectCode(codes.FailedPrecondition, m.buildInviteCommand(inviter, 3, 3, 1))
	m.expectCode(codes.OK, m.buildInviteCommand(inviter, 3, 2, 1))
	expectRemaining(0)
	m.expectInvites(inviter, new(hushpb.ListInvitesRequest), 3, 2)
	m.expectInvites(inviter, &hushpb.ListInvitesRequest{Query: "building 1"})
	m.expectCode(codes.NotFound, buildInviteRevocation(inviter, 1))

	m.expectNewJoins(2, JoinAdmitted, JoinAdmitted, JoinAdmitted)
	m.expectCode(codes.OK, buildInviteRevocation(inviter, 2))
	m.expectInvites(inviter, &hushpb.ListInvitesRequest{Active: true}, 3)
	expectRemaining(5)
	m.nowUnixMs += dayMs
	expectRemaining(6)
	m.nowUnixMs += quotaPeriodMs
	expectRemaining(10)
}

func TestLimitedInviteAdmitsAtItsDailyRate(t *testing.T) {
	m := newTestMachine(t)
	limitInvite := func(expected codes.Code, dailyLimit uint32, useLimit uint64) {
		t.Helper()
		request := &hushpb.LimitInviteRequest{Id: buildCaseID(1), DailyLimit: dailyLimit, UseLimit: useLimit}
		m.expectCode(expected, &hushpb.ModerationCommand{Moderator: senior, Command: &hushpb.ModerationCommand_LimitInvite{LimitInvite: request}})
	}
	m.expectCode(codes.OK, m.buildInviteCommand(senior, 1, 1, 30))
	m.expectNewJoins(1, JoinAdmitted, JoinExhaustedInvite)
	m.expectInvites(senior, &hushpb.ListInvitesRequest{Active: true})
	limitInvite(codes.OK, 2, 40)
	m.expectInvites(senior, &hushpb.ListInvitesRequest{Active: true}, 1)
	m.expectNewJoins(1, JoinAdmitted, JoinAdmitted, JoinLimitedInvite)
	m.nowUnixMs += dayMs / 2
	m.expectNewJoins(1, JoinAdmitted, JoinLimitedInvite)
	m.nowUnixMs += 5 * dayMs
	m.expectNewJoins(1, JoinAdmitted, JoinAdmitted, JoinLimitedInvite)
	limitInvite(codes.InvalidArgument, 0, 5)
	limitInvite(codes.OK, 0, 0)
	m.expectNewJoins(1, JoinAdmitted, JoinAdmitted, JoinAdmitted)
	m.expectCode(codes.OK, buildInviteRevocation(senior, 1))
	limitInvite(codes.FailedPrecondition, 1, 0)
}

func TestInviteListsArePagedNewestFirst(t *testing.T) {
	m := newTestMachine(t)
	for number := range 12 {
		command := m.buildInviteCommand(senior, number, 1, uint64(1+number%2))
		if number < 6 { // The migration indexes these.
			command.Version, command.UnixMs = indexedVersion-1, m.nowUnixMs
		}
		m.expectCode(codes.OK, command)
	}
	m.expectNewJoins(1, JoinAdmitted)
	m.expectCode(codes.OK, buildInviteRevocation(senior, 7))
	m.nowUnixMs += dayMs
	m.expectInvites(senior, &hushpb.ListInvitesRequest{Active: true}, 11, 9, 5, 3)
	m.expectInvites(senior, &hushpb.ListInvitesRequest{Query: "BUILDING 0"}, 9, 6, 3, 0)
	m.expectInvites(senior, &hushpb.ListInvitesRequest{Query: "building 0", Active: true}, 9, 3)
}
