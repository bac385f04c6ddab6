package moderation_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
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

func (c *testCluster) createShortInvite() *hushpb.CreateInviteResponse {
	return testutil.RequireValue(c.admin.CreateInvite(c.ctx, &hushpb.CreateInviteRequest{UseLimit: 2, LifetimeSeconds: 600}))
}

func (c *testCluster) waitForCorrectedExpiry() {
	nodetest.WaitUntil(c.t, "the leader's timer has corrected the expiry", func() bool {
		invites := testutil.RequireValue(c.admin.ListInvites(c.ctx, new(hushpb.ListInvitesRequest))).Invites
		return time.Until(time.UnixMilli(int64(invites[0].ExpiresUnixMs))) < time.Hour
	})
}

// startWithoutMailbox starts a network that has no members, and commits no round until startMailbox is called.
func startWithoutMailbox(t *testing.T) (c *conversation, startMailbox func()) {
	var hasMailbox atomic.Bool
	c = &conversation{testCluster: startCluster(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Mailbox && !hasMailbox.Load() {
			return nil, nil
		}
		return server.BuildRoles(env)
	}})}
	testutil.RequireValue(c.admin.GetSummary(c.ctx, nil))
	return c, func() {
		c.stopOperator(directory.Mailbox)
		hasMailbox.Store(true)
		c.startOperator(directory.Mailbox)
	}
}

func TestInviteFromBeforeTheFirstRoundExpiresInTime(t *testing.T) {
	t.Parallel()
	c, startMailbox := startWithoutMailbox(t)
	c.setModerationOffset(day)
	code := c.createShortInvite().Code
	c.setModerationOffset(0)
	startMailbox()
	c.advanceClock(time.Hour)
	c.requireExpiredInvite(code)
}

func TestInviteExpiresInTimeWhileTheClockStaysAhead(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	c.setModerationOffset(2 * time.Hour)
	code := c.createShortInvite().Code
	c.advanceClock(2 * time.Hour) // Moderation's clock never returns to before the creation.
	c.waitForCorrectedExpiry()
	c.requireExpiredInvite(code)
}

func TestInviteFromAClockThatWasAheadExpiresInTime(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	c.setModerationOffset(day)
	code := c.createShortInvite().Code
	c.setModerationOffset(0)
	c.advanceClock(time.Hour)
	c.requireExpiredInvite(code)
}

func (c *testCluster) requireExpiredInvite(code string) {
	t := c.t
	t.Helper()
	for _, name := range c.ListNodes(directory.Moderation) { // advanceClock waits only for the entry.
		testutil.RequireNoError(t, c.GetNode(name).Clock.WaitUntil(c.ctx, time.Now().Add(time.Hour)))
	}
	if member, err := client.Join(c.ctx, client.Options{}, code, "late"); err == nil {
		member.Close()
		t.Error("an invite with a lifetime of 10 minutes admitted a member after 1 hour")
	} else if !strings.Contains(err.Error(), "expired") {
		t.Errorf("Join returned %v, expected an expired invite", err)
	}
}

func TestCredentialWorksAfterEveryReplicaMovedAtOnce(t *testing.T) {
	t.Parallel()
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
