package mailbox

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

var _ role.ShardUser = (*Control)(nil)

// NeedsShard implements role.ShardUser. A state that is empty, or may have been rolled back, rules out no shard.
func (c *Control) NeedsShard(number uint32) bool {
	return c.checkAvailable() != nil || mayHoldRecords(c.group.head.Load(), number, c.env.Network.CountRounds(directory.ReportWindow))
}

// mayHoldRecords also holds for a shard from before an accepted loss, until its records have expired: the loss replaces
// the partition map, which then proves no draining.
func mayHoldRecords(head *controlstate.Head, number uint32, retentionRounds uint64) bool {
	if lossRound := head.AcceptedLossRound; lossRound != 0 && head.FirstCommittedRounds[number] <= lossRound && head.LastDecision.GetRound() <= lossRound+retentionRounds {
		return true
	}
	partitionMap := head.PartitionMap
	return partitionMap == nil || slices.Contains(partitionMap.Owners, number) || slices.Contains(partitionMap.Migration.GetNextOwners(), number)
}
