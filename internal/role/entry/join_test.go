package entry_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/bench/certify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/testutil"
)

func TestBatchedJoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, time.Second)
	admin, err := modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])))
	testutil.RequireNoError(t, err)
	defer admin.Close()
	createInvite := func(t *testing.T, useLimit uint64) string {
		created, err := admin.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: useLimit})
		testutil.RequireNoError(t, err)
		return created.Code
	}

	t.Run("the use limit is exact", func(t *testing.T) {
		const useLimit = 500
		run := &certify.Run{InviteCode: createInvite(t, useLimit), MemberCount: useLimit, ConnectionCount: 16}
		testutil.RequireNoError(t, run.CertifyMembers(t.Context()))
		if err := run.CertifyMembers(t.Context()); !errors.Is(err, session.ErrJoinRefused) || run.CertifiedCount.Load() != useLimit {
			t.Errorf("a second run gave %v after %d members in all, expected a refusal after %d", err, run.CertifiedCount.Load(), useLimit)
		}
	})

	t.Run("replays do not raise the allowance", func(t *testing.T) {
		code, err := invite.ParseCode(createInvite(t, 100))
		testutil.RequireNoError(t, err)
		link := newMember(t, cluster, 1).dialNode("hop1-1")
		privateKey, _ := frankingtest.NewMember()
		request, err := invite.SealRequest(cluster.Network, cluster.GetNodeStore("hop1-1").FindNewestDirectory(1), code.Secret, privateKey)
		testutil.RequireNoError(t, err)
		sealed := slices.Repeat([][]byte{request}, 4)
		// The one new member leaves an allowance of at most 3.
		for _, requests := range [][][]byte{sealed[:1], sealed[:2]} {
			link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: &hushpb.JoinRequest{SealedRequests: requests}}})
			if answer := link.takeFrame(func(*hushpb.ServerFrame) bool { return true }); len(answer.Certificates) != len(requests) {
				t.Fatalf("%d requests gave %d certificates and the refusal %v", len(requests), len(answer.Certificates), answer.Refusal)
			}
		}
		link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: &hushpb.JoinRequest{SealedRequests: sealed}}})
		link.expectRefusal(0, hushpb.Refusal_REASON_OVERLOADED)
	})
}
