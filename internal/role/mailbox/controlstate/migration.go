package controlstate

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// handoverDecisionCount is how many rounds are decided after a handover before the previous owners
// drop their copies. By then no reply pass needs their results.
const handoverDecisionCount = 4 * directory.MaxUndecidedRounds

// planMigration starts, replaces or cancels a migration so that activeShards will share the
// partitions evenly. A migration that has handed over must finish first.
func (t transaction) planMigration(activeShards []uint32) {
	current := t.head.PartitionMap
	target := partitionmap.Owners(current.GetOwners()).Balance(activeShards)
	switch {
	case current == nil:
		t.head.PartitionMap = &hushpb.PartitionMap{Version: 1, Owners: target}
	case current.Migration.GetHandoverRound() != 0, slices.Equal(target, current.Migration.GetNextOwners()):
	case !slices.Equal(target, current.Owners):
		t.setMigration(&hushpb.PartitionMigration{Id: current.Version + 1, NextOwners: target})
	case current.Migration != nil:
		t.setMigration(nil)
	}
}

func (t transaction) setMigration(migration *hushpb.PartitionMigration) {
	t.head.PartitionMap.Version++
	t.head.PartitionMap.Migration, t.head.ImportedShards = migration, nil
}

// recordImported hands over at the next round to open, once every new owner has caught up.
func (t transaction) recordImported(report *hushpb.ImportedReport) {
	migration := t.head.PartitionMap.GetMigration()
	if migration == nil || migration.Id != report.MigrationId || migration.HandoverRound != 0 || slices.Contains(t.head.ImportedShards, report.Shard) {
		return
	}
	t.head.ImportedShards = append(t.head.ImportedShards, report.Shard)
	for partition, nextOwner := range migration.NextOwners {
		if nextOwner != t.head.PartitionMap.Owners[partition] && !slices.Contains(t.head.ImportedShards, nextOwner) {
			return
		}
	}
	migration.HandoverRound = GetLastOpenedRound(t.head) + 1
	t.setMigration(migration)
}

// finishMigration is called after each committed round.
func (t transaction) finishMigration() {
	migration := t.head.PartitionMap.Migration
	if migration.GetHandoverRound() != 0 && len(ListDecisions(t.Reader, migration.HandoverRound-1, handoverDecisionCount)) == handoverDecisionCount {
		t.head.PartitionMap.Owners = migration.NextOwners
		t.setMigration(nil)
	}
}
