package moderation_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestModeratorIsTiedOnlyToAMember(t *testing.T) {
	t.Parallel()
	c, unknown := startConversation(t), franking.FormatFingerprint([32]byte{1})
	for moderator, expected := range map[*hushpb.Moderator]codes.Code{
		{Name: "blank", Member: " "}:                                  codes.InvalidArgument,
		{Name: "mistyped", Member: unknown}:                           codes.NotFound,
		{Name: "restored", Member: unknown, AllowUnknownMember: true}: codes.OK,
		{Name: "member", Member: c.sender.GetProfile().Member}:        codes.OK,
	} {
		if _, err := c.admin.AddModerator(c.ctx, moderator); status.Code(err) != expected {
			t.Errorf("AddModerator(%v) = %v, expected %v", moderator, err, expected)
		}
	}
}
