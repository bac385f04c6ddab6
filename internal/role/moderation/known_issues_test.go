package moderation_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func (c *conversation) setModerationOffset(offset time.Duration) {
	for _, name := range c.ListNodes(directory.Moderation) {
		c.GetNode(name).Clock.SetWallOffset(offset)
	}
	for _, name := range c.ListNodes(directory.Moderation) {
		nodetest.WaitUntil(c.t, name+" has agreed on the offset", func() bool {
			return (time.Until(c.GetNode(name).Clock.Now()) - offset).Abs() < time.Minute
		})
	}
}

func TestInviteFromAClockThatWasAheadExpiresInTime(t *testing.T) {
	c := startConversation(t)
	c.waitForFirstIntake()
	c.setModerationOffset(day)
	code := testutil.RequireValue(c.admin.CreateInvite(c.ctx, &hushpb.CreateInviteRequest{UseLimit: 2, LifetimeSeconds: 600})).Code
	c.setModerationOffset(0)
	nodetest.WaitUntil(t, "the leader's timer has corrected the expiry", func() bool {
		invites := testutil.RequireValue(c.admin.ListInvites(c.ctx, new(hushpb.ListInvitesRequest))).Invites
		return time.Until(time.UnixMilli(int64(invites[0].ExpiresUnixMs))) < time.Hour
	})
	c.advanceClock(time.Hour)

	if member, err := client.Join(c.ctx, client.Options{}, code, "late"); err == nil {
		member.Close()
		t.Error("an invite with a lifetime of 10 minutes admitted a member after 1 hour")
	} else if !strings.Contains(err.Error(), "expired") {
		t.Errorf("Join returned %v, expected an expired invite", err)
	}
}

func TestCredentialWorksAfterEveryReplicaMovedAtOnce(t *testing.T) {
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles})
	c.WaitReady()
	c.ChangeTopology(directory.Moderation, func(topology *hushpb.Topology) {
		for _, node := range topology.Nodes {
			node.PublicAddress = ""
		}
	})
	c.stopOperator(directory.Moderation)
	c.startOperator(directory.Moderation)
	c.WaitReady()

	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err := c.admin.GetSummary(ctx, nil)
	testutil.ExpectFailure(t, "a moderator who misses the replacement of every replica needs a new credential", err)
}
