package mailbox

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestWriteLimitFollowsTheFreeSpace(t *testing.T) {
	for _, test := range []struct {
		totalMiB, availableMiB uint64
		reserveMiB             uint32
		expected               hushpb.WriteLimit
	}{
		{20_000, 1000, 0, 0}, {20_000, 999, 0, 1}, {20_000, 249, 0, 2},
		{2_000_000, 8192, 0, 0}, {2_000_000, 8191, 0, 1}, {2_000_000, 8191, 100, 0}, {2_000_000, 8191, 40_000, 2},
	} {
		if actual := computeWriteLimit(vfs.DiskUsage{TotalBytes: test.totalMiB << 20, AvailBytes: test.availableMiB << 20}, test.reserveMiB); actual != test.expected {
			t.Errorf("%+v: the limit is %v", test, actual)
		}
	}
}

func TestOnlyAShardThatCanOwnAddressesLimitsTheOthers(t *testing.T) {
	limits := map[uint32]hushpb.WriteLimit{2: hushpb.WriteLimit_WRITE_LIMIT_REPORTS_ONLY}
	for name, test := range map[string]struct {
		partitionMap *hushpb.PartitionMap
		expected     hushpb.WriteLimit
	}{
		"draining":  {&hushpb.PartitionMap{Owners: []uint32{1, 2}}, 1},
		"importing": {&hushpb.PartitionMap{Owners: []uint32{1, 1}, Migration: &hushpb.PartitionMigration{NextOwners: []uint32{1, 2}}}, 1},
		"drained":   {&hushpb.PartitionMap{Owners: []uint32{1, 1}}, 0},
	} {
		if actual := spreadWriteLimit(limits, test.partitionMap, []uint32{1})[1]; actual != test.expected {
			t.Errorf("while the full shard is %s, the other's limit is %v, expected %v", name, actual, test.expected)
		}
	}
}
