package moderation_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestOutageKeepsUnusedInvites(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	expectJoin := func(code string) {
		t.Helper()
		testutil.RequireValue(client.Join(c.ctx, client.Options{}, code, "newcomer")).Close()
	}
	// The entry runs throughout, so its list shows that no join is lost.
	code := c.createInvite(1)
	c.stopOperator(directory.Moderation)
	c.advanceClock(time.Hour)
	c.startOperator(directory.Moderation)
	expectJoin(code)
}

func TestMemberCanBeSuspendedByFingerprintAfterALoss(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup, member := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil)), c.sender.GetProfile().Member
	c.wipeModeration(2)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	testutil.RequireValue(c.admin.AddModerator(c.ctx, &hushpb.Moderator{Name: "reviewer", Member: c.recipient.GetProfile().Member}))
	testutil.RequireValue(c.admin.TakeAction(c.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: member}))
	nodetest.WaitUntil(t, "the entry refuses the member", func() bool { return c.sender.GetStatus().State == "suspended" })
	testutil.RequireValue(c.admin.TakeAction(c.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_REINSTATE, Member: member}))
	if suspended := testutil.RequireValue(c.admin.ListSuspended(c.ctx, new(hushpb.ListSuspendedRequest))).Members; len(suspended) != 0 {
		t.Errorf("after the reinstatement, the suspended members are %v", suspended)
	}
}

func TestOutageKeepsUnusedInvitesWhileOneEntryReplicaRuns(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	code := c.createInvite(1)
	c.stopOperator(directory.Moderation)
	c.advanceClock(time.Hour)
	names := c.ListNodes(directory.Entry)
	for _, name := range names[:len(names)-1] {
		c.StopNode(name)
		c.StartNode(name)
		c.WaitReady()
	}
	c.startOperator(directory.Moderation)
	testutil.RequireValue(client.Join(c.ctx, client.Options{}, code, "newcomer")).Close()
}
