package mailbox

import (
	"cmp"
	"context"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

var _ role.ShardUser = (*Control)(nil)

// NeedsShard implements role.ShardUser. A state that is empty, or may have been rolled back, rules out no shard.
func (c *Control) NeedsShard(number uint32) bool {
	head := c.group.head.Load()
	return c.checkAvailable() != nil || slices.Contains(listChunkHolders(head, c.env.Topology()), number) ||
		mayHoldRecords(head, number, c.env.Network.CountRounds(directory.ReportWindow))
}

func (s controlService) ListUnusedShards(ctx context.Context, _ *hushpb.ListUnusedShardsRequest) (*hushpb.ListUnusedShardsResponse, error) {
	if err := cmp.Or(s.group.ReadBarrier(ctx), s.checkAvailable()); err != nil {
		return nil, err
	}
	head := s.group.head.Load()
	response := &hushpb.ListUnusedShardsResponse{DecidedRound: head.LastDecision.GetRound()}
	for _, shard := range s.env.Topology().Shards {
		if isUnused(head, shard.Number, s.env.Network.CountRounds(directory.ReportWindow)) {
			response.Shards = append(response.Shards, shard.Number)
		}
	}
	return response, nil
}

// isUnused reports whether the shard holds at most copies of other shards' records.
func isUnused(head *controlstate.Head, number uint32, retentionRounds uint64) bool {
	return head.FirstCommittedRounds[number] == 0 && !slices.Contains(head.PartitionMap.GetOwners(), number) && !mayPrecedeLoss(head, number, retentionRounds)
}

// mayPrecedeLoss reports whether the shard may hold unexpired records from before an accepted loss.
func mayPrecedeLoss(head *controlstate.Head, number uint32, retentionRounds uint64) bool {
	lossRound := head.AcceptedLossRound
	return lossRound != 0 && head.FirstCommittedRounds[number] <= lossRound && head.LastDecision.GetRound() <= lossRound+retentionRounds
}

// mayHoldRecords also holds for a shard from before an accepted loss, until its records have expired: the loss replaces
// the partition map, which then proves no draining.
func mayHoldRecords(head *controlstate.Head, number uint32, retentionRounds uint64) bool {
	if mayPrecedeLoss(head, number, retentionRounds) {
		return true
	}
	partitionMap := head.PartitionMap
	return partitionMap == nil || slices.Contains(partitionMap.Owners, number) || slices.Contains(partitionMap.Migration.GetNextOwners(), number)
}
