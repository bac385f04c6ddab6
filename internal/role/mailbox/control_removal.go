package mailbox

import (
	"slices"

	"hushmarket.example/hush/internal/role"
)

var _ role.ShardUser = (*Control)(nil)

// NeedsShard implements role.ShardUser. A state that is empty, or may have been rolled back, rules out no shard.
func (c *Control) NeedsShard(number uint32) bool {
	partitionMap := c.group.head.Load().PartitionMap
	return c.checkAvailable() != nil || partitionMap == nil ||
		slices.Contains(partitionMap.Owners, number) || slices.Contains(partitionMap.Migration.GetNextOwners(), number)
}
