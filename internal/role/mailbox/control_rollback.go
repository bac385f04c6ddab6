package mailbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// checkPeers compares the state with the last decision that the entry holds. A rollback of the whole
// group restarts every replica, so each process does this once before it takes part in a decision.
func (c *Control) checkPeers(ctx context.Context) error {
	if err := c.group.WaitReady(ctx); err != nil {
		return err
	}
	response, err := role.CallControl(ctx, c.env, directory.Entry,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WatchPlansResponse, error) {
			stream, err := hushrpc.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{})
			if err != nil {
				return nil, err
			}
			return stream.Recv()
		})
	if err != nil {
		return err
	}
	if err := c.checkSignedEvidence(ctx, response.LastDecision); err != nil {
		return err
	}
	c.hasCheckedPeers.Store(true)
	return nil
}

// checkShards compares the state with the shards' last decisions. Until it succeeds, this process aborts no round, because
// a silent shard may hold that round's commit. A commit need not wait: each shard is checked when it calls WatchShardRounds.
func (c *Control) checkShards(ctx context.Context) error {
	owners, activeShards := c.group.head.Load().PartitionMap.GetOwners(), c.env.Topology().ListActiveShards()
	heads, fetchErr := c.fetchShardHeads(ctx, slices.DeleteFunc(c.listShards(), func(shard uint32) bool {
		return owners != nil && !slices.Contains(owners, shard) && !slices.Contains(activeShards, shard)
	}))
	for _, head := range heads {
		if err := c.checkEvidence(ctx, head.LastDecision); err != nil {
			return err
		}
	}
	return fetchErr
}

// runShardCheck sets hasCheckedShards once checkShards succeeds, or a round that opens from now on commits. Every
// owner has then passed the check of WatchShardRounds, so a replica that cannot reach some shard still aborts rounds.
func (c *Control) runShardCheck(ctx context.Context) {
	c.env.RetryStep(ctx, "read the control group's state", c.group.ReadBarrier)
	openedRound := controlstate.GetLastOpenedRound(c.group.head.Load())
	hasNewCommit := func(head *controlstate.Head) bool {
		return head.LastDecision.GetCommitted() && head.LastDecision.Round > openedRound
	}
	c.group.runUntil(ctx, hasNewCommit, func(ctx context.Context) {
		c.env.RetryStep(ctx, "compare the state with every shard's before any abort", c.checkShards)
	})
	c.hasCheckedShards.Store(ctx.Err() == nil)
}

func (c *Control) listShards() (numbers []uint32) {
	for _, shard := range c.env.Topology().Shards {
		numbers = append(numbers, shard.Number)
	}
	return numbers
}

// fetchShardHeads returns the heads that arrive within round_timeout, and an error if any does not.
func (c *Control) fetchShardHeads(ctx context.Context, shards []uint32) (map[uint32]*shardstate.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, c.env.Network.RoundTimeout)
	defer cancel()
	responses, problems := make([]*shardstate.Head, len(shards)), make([]error, len(shards))
	var workers sync.WaitGroup
	for index, shard := range shards {
		workers.Go(func() {
			responses[index], problems[index] = transport.Call(ctx, c.env.Pool, c.env.Topology().FindShard(shard).GetReplicas(),
				func(ctx context.Context, connection grpc.ClientConnInterface) (*shardstate.Head, error) {
					return hushrpc.NewMailboxShardClient(connection).GetShardHead(ctx, &hushpb.GetShardHeadRequest{Shard: shard})
				})
		})
	}
	workers.Wait()
	heads := map[uint32]*shardstate.Head{}
	for index, shard := range shards {
		if problems[index] == nil {
			heads[shard] = responses[index]
		}
	}
	return heads, errors.Join(problems...)
}

func (c *Control) checkSignedEvidence(ctx context.Context, signed *hushpb.Signed) error {
	if signed == nil {
		return nil
	}
	evidence := new(hushpb.Decision)
	if err := c.env.Network.Verify(directory.Mailbox, signed, evidence); err != nil {
		return err
	}
	return c.checkEvidence(ctx, evidence)
}

// checkEvidence halts the group if it lacks a decision that another group holds. A replica that
// merely lags causes no halt, because the state machine repeats the comparison.
func (c *Control) checkEvidence(ctx context.Context, evidence *hushpb.Decision) error {
	var isSuspect bool
	if err := c.group.readState(func(reader *kv.Reader, head *controlstate.Head) {
		isSuspect = controlstate.ExposesLoss(reader, head, evidence)
	}); err != nil || !isSuspect {
		return err
	}
	return c.group.proposeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Evidence{Evidence: evidence}})
}

// resumeAfterLoss waits for a halt, and ends it once the operator has accepted the loss.
func (c *Control) resumeAfterLoss(ctx context.Context) error {
	halted, err := c.group.waitForHead(ctx, func(head *controlstate.Head) bool { return head.LostDecision != nil })
	if err != nil {
		return err
	}
	if err := waitForAcceptedLoss(ctx, c.env, "mailbox control is halted: another group holds a decision that it has lost", halted.LostDecision.Round); err != nil {
		return err
	}
	heads, err := c.fetchShardHeads(ctx, c.listShards())
	if err != nil {
		return err
	}
	if shard := partitionmap.FindMissingOwner(heads, halted.PartitionMap.GetOwners()); shard != 0 {
		return fmt.Errorf("the topology lacks shard %d, which holds the only copy of some records", shard)
	}
	resume := &hushpb.MailboxControlCommand_Resume{HaltCount: halted.HaltCount, PartitionMap: partitionmap.Recover(heads, c.env.Topology().ListActiveShards())}
	resume.LastLostRound = min(c.env.Topology().AcceptedLossRound, c.env.Network.RoundAt(c.env.Clock.Now().Add(maxClockSkew)))
	for _, head := range heads {
		// Evidence of a larger loss starts a new halt, to which this Resume does not apply.
		if err := c.checkEvidence(ctx, head.LastDecision); err != nil {
			return err
		}
		if head.LastDecision != nil {
			resume.Decisions = append(resume.Decisions, head.LastDecision)
		}
	}
	return c.group.proposeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Resume_{Resume: resume}})
}
