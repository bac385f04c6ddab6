package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestNewInviterInheritsNothingFromItsName(t *testing.T) {
	m, inviter := newTestMachine(t), &hushpb.Moderator{Name: "steward", InviteQuota: 10}
	addInviter := func(tokenNumber int) {
		added := &hushpb.ModerationCommand_AddModerator{Moderator: inviter, TokenHash: hashNumber(tokenNumber)}
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddModerator_{AddModerator: added}})
	}
	addInviter(1)
	m.expectCode(codes.OK, m.buildInviteCommand(inviter, 1, 10, 30))
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RevokeModerator{RevokeModerator: inviter.Name}})
	addInviter(2)
	m.expectCode(codes.NotFound, buildInviteRevocation(inviter, 1))
	m.expectCode(codes.OK, m.buildInviteCommand(inviter, 2, 10, 30))
	m.expectInvites(inviter, new(hushpb.ListInvitesRequest), 2)
	m.expectInvites(senior, new(hushpb.ListInvitesRequest), 2, 1)
}
