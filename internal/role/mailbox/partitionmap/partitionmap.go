// Package partitionmap holds the pure functions on the assignment of virtual address partitions to shards.
package partitionmap

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Owners holds the shard number of each virtual partition, or 0 for none. It may be empty.
type Owners []uint32

// GetOwners returns the owners in an undecided round.
func GetOwners(partitionMap *hushpb.PartitionMap, round uint64) Owners {
	if handoverRound := partitionMap.GetMigration().GetHandoverRound(); handoverRound != 0 && round >= handoverRound {
		return partitionMap.Migration.NextOwners
	}
	return partitionMap.GetOwners()
}

// ListShards returns the shards that own a partition, ascending.
func (o Owners) ListShards() []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(o)))
}

// SelectPartitions returns the partitions that shard owns.
func (o Owners) SelectPartitions(shard uint32) *dataflow.AddressPartitions {
	partitions := new(dataflow.AddressPartitions)
	for partition, owner := range o {
		if owner == shard {
			partitions.Add(partition)
		}
	}
	return partitions
}

// Balance returns owners that divide the partitions evenly among activeShards, which must not be
// empty, and differ from o in as few partitions as possible.
func (o Owners) Balance(activeShards []uint32) Owners {
	heldCounts := map[uint32]int{}
	for _, owner := range o {
		heldCounts[owner]++
	}
	// The remainder of the division goes to the shards that already hold the most.
	shards := slices.Clone(activeShards)
	slices.SortStableFunc(shards, func(a, b uint32) int { return cmp.Compare(heldCounts[b], heldCounts[a]) })
	quotas := map[uint32]int{}
	for partition := range dataflow.AddressPartitionCount {
		quotas[shards[partition%len(shards)]]++
	}
	balanced := make(Owners, dataflow.AddressPartitionCount)
	for partition, owner := range o {
		if quotas[owner] > 0 {
			balanced[partition] = owner
			quotas[owner]--
		}
	}
	for partition, owner := range balanced {
		if owner == 0 {
			for quotas[shards[0]] == 0 {
				shards = shards[1:]
			}
			balanced[partition] = shards[0]
			quotas[shards[0]]--
		}
	}
	return balanced
}

// ListImports returns, by source shard, the partitions that the current migration moves to shard.
func ListImports(partitionMap *hushpb.PartitionMap, shard uint32) map[uint32]*dataflow.AddressPartitions {
	imports := map[uint32]*dataflow.AddressPartitions{}
	for partition, nextOwner := range partitionMap.GetMigration().GetNextOwners() {
		if source := partitionMap.Owners[partition]; nextOwner == shard && source != shard {
			if imports[source] == nil {
				imports[source] = new(dataflow.AddressPartitions)
			}
			imports[source].Add(partition)
		}
	}
	return imports
}

// Recover rebuilds a lost map from the shards' heads, given by shard number. A partition goes to the
// shard that committed it last, or to one of activeShards if none did.
func Recover(heads map[uint32]*hushpb.MailboxShardHead, activeShards []uint32) *hushpb.PartitionMap {
	recovered := &hushpb.PartitionMap{Owners: make(Owners, dataflow.AddressPartitionCount)}
	var lastRounds [dataflow.AddressPartitionCount]uint64
	for shard, head := range heads {
		recovered.Version = max(recovered.Version, head.PartitionMap.GetVersion())
		for _, committed := range head.CommittedRounds {
			partitions := (*dataflow.AddressPartitions)(committed.AddressPartitions)
			for partition, lastRound := range lastRounds {
				if partitions.Contains(partition) && committed.Round > lastRound {
					recovered.Owners[partition], lastRounds[partition] = shard, committed.Round
				}
			}
		}
	}
	for partition, fallback := range Owners(recovered.Owners).Balance(activeShards) {
		recovered.Owners[partition] = cmp.Or(recovered.Owners[partition], fallback)
	}
	return recovered
}

// FindMissingOwner returns a shard that is not in heads, and that owners gives a partition which none of heads has
// committed. Recover would abandon that shard's records. It returns 0 if there is none.
func FindMissingOwner(heads map[uint32]*hushpb.MailboxShardHead, owners Owners) uint32 {
	isCommitted := func(partition int) bool {
		for _, head := range heads {
			for _, committed := range head.CommittedRounds {
				if (*dataflow.AddressPartitions)(committed.AddressPartitions).Contains(partition) {
					return true
				}
			}
		}
		return false
	}
	for partition, owner := range owners {
		if heads[owner] == nil && !isCommitted(partition) {
			return owner
		}
	}
	return 0
}
