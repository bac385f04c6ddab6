package controlstate

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

const maxDecisionBatch = 1024

// ShardCursor is a position in one shard's WatchShardRounds stream.
type ShardCursor struct {
	Shard        uint32
	DecidedRound uint64

	mapVersion    uint64
	assignedRound uint64
}

// ReadNext returns the stream's next message and advances the cursor, or returns nil. Decisions come
// first, so that a shard finds a lost round before it stages another.
func (c *ShardCursor) ReadNext(reader *kv.Reader, head *Head) *hushpb.WatchShardRoundsResponse {
	// A new shard skips the decisions from before its time.
	c.DecidedRound = max(c.DecidedRound, cmp.Or(head.FirstCommittedRounds[c.Shard], head.LastDecision.GetRound(), 1)-1)
	if decisions := ListDecisions(reader, c.DecidedRound, maxDecisionBatch); len(decisions) > 0 {
		c.DecidedRound = decisions[len(decisions)-1].Round
		return &hushpb.WatchShardRoundsResponse{Decisions: decisions, ControlLossRound: head.AcceptedLossRound}
	}
	if version := head.PartitionMap.GetVersion(); version > c.mapVersion {
		c.mapVersion = version
		return &hushpb.WatchShardRoundsResponse{PartitionMap: head.PartitionMap}
	}
	for _, pending := range head.PendingRounds {
		plan := pending.Open.Plan
		owners := partitionmap.GetOwners(head.PartitionMap, plan.Round)
		if plan.Round > c.assignedRound && !pending.Aborted && slices.Contains(owners, c.Shard) && !slices.Contains(pending.StagedShards, c.Shard) {
			c.assignedRound = plan.Round
			partitions := owners.SelectPartitions(c.Shard)
			return &hushpb.WatchShardRoundsResponse{
				Assignment: &hushpb.RoundAssignment{
					Plan: plan, AddressPartitions: partitions[:], Answers: listAnswers(reader, pending, partitions, true), WriteLimit: pending.Open.WriteLimits[c.Shard],
				},
			}
		}
	}
	return nil
}
