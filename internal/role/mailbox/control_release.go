package mailbox

// A rollback of every disk of this tier can lose a decision, and the group could then decide that round again. So a replica
// signs a decision, its indexes and its round key for nobody until the entry has committed it. checkPeers then finds any such loss.

import (
	"bytes"
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// releaseDecisions waits for an unreleased decision, and releases the newest. The entry's copy of that one covers all earlier ones.
func (c *Control) releaseDecisions(ctx context.Context) error {
	head, err := c.group.waitForHead(ctx, func(head *controlstate.Head) bool { return head.LastDecision.GetRound() > c.releasedRound.Load() })
	if err != nil {
		return err
	}
	timer := prometheus.NewTimer(c.releaseDuration)
	signed := c.env.Network.Sign(c.env.IdentityKey, head.LastDecision)
	callContext, cancel := context.WithTimeout(ctx, c.env.Network.RoundTimeout)
	defer cancel()
	stored, err := role.CallControl(callContext, c.env, directory.Entry,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.Signed, error) {
			stored, err := hushrpc.NewEntryRoundsClient(connection).StoreDecision(ctx, signed)
			if status.Code(err) == codes.Unimplemented { // The entry is upgraded after this tier.
				return signed, nil
			}
			return stored, err
		})
	if err == nil && !bytes.Equal(stored.Payload, signed.Payload) {
		err = c.checkStoredDecision(ctx, stored, head.LastDecision.Round)
	}
	if err != nil {
		return err
	}
	timer.ObserveDuration()
	c.releasedRound.Store(head.LastDecision.Round)
	c.group.changed.Broadcast()
	return nil
}

// checkStoredDecision takes the entry's last decision, which is not this replica's of round. It succeeds if that is of a later round.
func (c *Control) checkStoredDecision(ctx context.Context, signed *hushpb.Signed, round uint64) error {
	stored := new(hushpb.Decision)
	if err := c.env.Network.Verify(directory.Mailbox, signed, stored); err != nil || stored.Round > round {
		return err
	}
	if err := c.checkEvidence(ctx, stored); err != nil {
		return err
	}
	return fmt.Errorf("the entry holds a decision of round %d in place of this group's of round %d", stored.Round, round)
}

// waitForRelease returns once this replica may sign what concerns the decided rounds up to round.
func (c *Control) waitForRelease(ctx context.Context, round uint64) error {
	return c.group.waitWhileReady(ctx, func(*controlstate.Head) bool { return c.releasedRound.Load() >= round })
}

// waitForReleaseAfter is waitForRelease for any round after afterRound, which may be the greatest uint64.
func (c *Control) waitForReleaseAfter(ctx context.Context, afterRound uint64) error {
	return c.group.waitWhileReady(ctx, func(*controlstate.Head) bool { return c.releasedRound.Load() > afterRound })
}
