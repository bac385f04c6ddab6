package moderation_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/testutil"
)

func (c *testCluster) addModerator(name string) *modclient.Client {
	added, err := c.admin.AddModerator(c.ctx, &hushpb.Moderator{Name: name})
	testutil.RequireNoError(c.t, err)
	return c.connectModerator(testutil.RequireValue(modclient.ParseCredential(added.Credential)))
}

func TestRollbackKeepsRevocations(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	revokedModerator, keptModerator := c.addModerator("revoked"), c.addModerator("kept")
	revokedCode, keptCode := c.createInvite(1), c.createInvite(1)
	c.stopOperator(directory.Moderation)
	oldDisks := c.saveDisks()
	c.startOperator(directory.Moderation)

	_, err := c.admin.RevokeModerator(c.ctx, &hushpb.RevokeModeratorRequest{Name: "revoked"})
	testutil.RequireNoError(t, err)
	_, err = c.admin.RevokeInvite(c.ctx, &hushpb.RevokeInviteRequest{Id: testutil.RequireValue(invite.ParseCode(revokedCode)).Secret.DeriveID()})
	testutil.RequireNoError(t, err)
	_, err = c.admin.TakeAction(c.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: c.sender.GetProfile().Member})
	testutil.RequireNoError(t, err)
	nodetest.WaitUntil(t, "the entry holds a later list", func() bool { return c.sender.GetStatus().State == "suspended" })

	c.rollBack(oldDisks)
	if _, err := revokedModerator.GetSummary(c.ctx, nil); status.Code(err) != codes.PermissionDenied {
		t.Errorf("the first call with the revoked credential gave %v, expected PermissionDenied", err)
	}
	if _, err := client.Join(c.ctx, client.Options{}, revokedCode, "name"); err == nil || !strings.Contains(err.Error(), "was revoked") {
		t.Errorf("the first join with the revoked invite gave %v, expected a refusal", err)
	}
	_, err = keptModerator.GetSummary(c.ctx, nil)
	testutil.RequireNoError(t, err)
	member, err := client.Join(c.ctx, client.Options{}, keptCode, "name")
	testutil.RequireNoError(t, err)
	member.Close()
}

func TestRestartedGroupGrantsNoAccessWithoutTheEntry(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	moderator, code, recipient := n.addModerator("ana"), testutil.RequireValue(invite.ParseCode(n.createInvite(1))), n.waitForDirectory()
	memberKey, _ := frankingtest.NewMember()
	n.stopOperator(directory.Moderation)
	n.entry.isDown.Store(true)
	n.startOperator(directory.Moderation)
	_, err := n.admin.GetSummary(n.ctx, nil)
	testutil.RequireNoError(t, err)

	calls := map[string]func(context.Context) error{
		"a moderator's call": func(ctx context.Context) error { _, err := moderator.GetSummary(ctx, nil); return err },
		"a join": func(ctx context.Context) error {
			_, err := n.certifyMember(ctx, recipient, code.Secret, memberKey)
			return err
		},
	}
	for name, call := range calls {
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		if call(ctx) == nil {
			t.Errorf("%s succeeded before the entry had answered", name)
		}
		cancel()
	}
	n.entry.isDown.Store(false)
	for _, call := range calls {
		testutil.RequireNoError(t, call(n.ctx))
	}
}
