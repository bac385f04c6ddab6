package moderation_test

import (
	"testing"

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
