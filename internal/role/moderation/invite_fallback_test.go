package moderation_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func (c *conversation) waitForFirstIntake() (intakeUnixMs uint64) {
	nodetest.WaitUntil(c.t, "the intake has passed round 0", func() bool {
		intakeUnixMs = testutil.RequireValue(c.admin.GetSummary(c.ctx, nil)).IntakeUnixMs
		return intakeUnixMs > uint64(c.Network.OpenTime(0).UnixMilli())
	})
	return intakeUnixMs
}

func TestUnstartedShardDoesNotShortenAnInvite(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	intakeUnixMs := c.waitForFirstIntake()
	c.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) {
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 9, Replicas: c.AddNodes(topology, 3), Draining: true})
	})
	c.setModerationOffset(day)
	const lifetimeSeconds = 600
	created := testutil.RequireValue(c.admin.CreateInvite(c.ctx, &hushpb.CreateInviteRequest{UseLimit: 2, LifetimeSeconds: lifetimeSeconds})).Invite
	c.setModerationOffset(0)
	var expiresUnixMs uint64
	nodetest.WaitUntil(t, "the fallback expiry applies", func() bool {
		expiresUnixMs = testutil.RequireValue(c.admin.ListInvites(c.ctx, new(hushpb.ListInvitesRequest))).Invites[0].ExpiresUnixMs
		return expiresUnixMs != created.ExpiresUnixMs
	})
	if expected := intakeUnixMs + 1000*lifetimeSeconds; expiresUnixMs < expected {
		t.Errorf("ExpiresUnixMs = %d, expected at least %d", expiresUnixMs, expected)
	}
}

func TestInviteWithoutAMajorityOfHopsNeedsAConfirmedClock(t *testing.T) {
	t.Parallel()
	c, _ := startWithoutMailbox(t)
	for _, hop := range directory.Hops[1:] {
		c.stopOperator(hop)
	}
	c.createShortInvite() // The entry confirms the clock.

	expectRefusal := func(condition string) {
		ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
		defer cancel()
		if _, err := c.admin.CreateInvite(ctx, new(hushpb.CreateInviteRequest)); status.Code(err) != codes.Unavailable {
			t.Errorf("%s, CreateInvite returned %v, expected Unavailable", condition, err)
		}
	}
	c.setModerationOffset(day)
	expectRefusal("with a clock that is ahead of the entry's")
	c.stopOperator(directory.Entry)
	expectRefusal("without any hop")
	if invites := testutil.RequireValue(c.admin.ListInvites(c.ctx, new(hushpb.ListInvitesRequest))).Invites; len(invites) != 1 {
		t.Errorf("%d invites exist, expected 1", len(invites))
	}
}
