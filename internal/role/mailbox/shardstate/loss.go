package shardstate

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// lossListVersion is the first Command.Version that maintains Head.Losses.
const lossListVersion = 3

// addLoss merges a range of rounds into Head.Losses, and removes the ranges that had expired by lastRound.
func (t transaction) addLoss(firstRound, lastRound uint64) {
	merged := &hushpb.AcceptedLoss{FirstRound: firstRound, LastRound: lastRound}
	t.head.Losses = append(slices.DeleteFunc(t.head.Losses, func(loss *hushpb.AcceptedLoss) bool {
		isAdjacent := loss.FirstRound <= lastRound+1 && firstRound <= loss.LastRound+1
		if isAdjacent {
			merged.FirstRound, merged.LastRound = min(merged.FirstRound, loss.FirstRound), max(merged.LastRound, loss.LastRound)
		}
		return isAdjacent || loss.LastRound+t.ReportRounds < lastRound
	}), merged)
}

// recordSkippedRounds records the loss of the rounds after the last applied decision, up to lastRound.
func (t transaction) recordSkippedRounds(lastRound uint64) {
	if t.version >= lossListVersion {
		intactRound := t.head.LastDecision.GetRound()
		if t.head.LastLossRound != 0 && len(t.head.CommittedRounds) == 0 {
			intactRound = min(intactRound, t.head.LastLossRound) // Aborted rounds do not split a range.
		}
		t.addLoss(intactRound+1, lastRound)
	}
	t.head.LastLossRound = lastRound
}

// recordMissingPartitions records the loss of all rounds so far, if next gives the shard a partition that it has neither
// owned nor imported. Either the shard has lost the import, or control has reassigned the partition of a lost shard.
func (t transaction) recordMissingPartitions(next *hushpb.PartitionMap) {
	previous, lastRound := t.head.PartitionMap, t.head.LastDecision.GetRound()
	// Without a map, the shard is new, or it is wiped and an intact control group has shown it all of its rounds.
	if t.version < lossListVersion || lastRound == 0 || previous == nil && !next.IsRecovered {
		return
	}
	owners := partitionmap.GetOwners(previous, lastRound)
	if t.IsImportPending(t.head, lastRound) {
		owners = previous.Owners
	}
	held := owners.SelectPartitions(t.Shard)
	for partition, owner := range next.Owners {
		if owner == t.Shard && !held.Contains(partition) {
			t.addLoss(1, lastRound)
			t.head.LastLossRound = lastRound
			return
		}
	}
}
