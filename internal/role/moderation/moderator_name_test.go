package moderation_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRevocationRemovesExactlyTheNamedModerator(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	names := []struct{ stored, typed string }{
		{"josé", "josé"},
		{"maría", " MARI\u0301A\u200e\r\n"},
		{"андрей", "Андрей"},
		{"νίκος", "ΝΊΚΟΣ"},
		{"\u1106\u1175\u11ab", "\u1106\u1175\u11ab"}, // Canonically equivalent to the next name.
		{"민", "\u1106\u1175\u11ab"},
		{"jose", "jose"},
		{"प्रिया", "प्रिया"},
	}
	for _, name := range names {
		testutil.RequireValue(n.admin.AddModerator(n.ctx, &hushpb.Moderator{Name: name.stored}))
	}
	for _, unknown := range []string{"maria", "jöse"} {
		if _, err := n.admin.RevokeModerator(n.ctx, &hushpb.RevokeModeratorRequest{Name: unknown}); status.Code(err) != codes.NotFound {
			t.Fatalf("RevokeModerator(%q) = %v, expected NotFound", unknown, err)
		}
	}
	for index, name := range names {
		_, err := n.admin.RevokeModerator(n.ctx, &hushpb.RevokeModeratorRequest{Name: name.typed})
		remaining := testutil.RequireValue(n.admin.ListModerators(n.ctx, nil)).Moderators
		if err != nil || len(remaining) != len(names)-index-1 || slices.ContainsFunc(remaining, func(m *hushpb.Moderator) bool { return m.Name == name.stored }) {
			t.Fatalf("RevokeModerator(%q) = %v and left %v, expected the removal of %q", name.typed, err, remaining, name.stored)
		}
	}
}
