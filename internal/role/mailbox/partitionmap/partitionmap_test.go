package partitionmap

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestBalanceIsEvenAndMinimal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var owners Owners
		for range 5 {
			shards := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Uint32Range(1, 40), 1, 30, rapid.ID).Draw(t, "shards")))
			balanced, counts := owners.Balance(shards), map[uint32]int{}
			for _, owner := range balanced {
				counts[owner]++
			}
			for shard, count := range counts {
				if share := dataflow.AddressPartitionCount / len(shards); !slices.Contains(shards, shard) || count < share || count > share+1 {
					t.Fatalf("shard %d has %d partitions among shards %v", shard, count, shards)
				}
			}
			isSource, isTarget := map[uint32]bool{}, map[uint32]bool{}
			for partition, source := range owners {
				if target := balanced[partition]; target != source {
					if isSource[source], isTarget[target] = true, true; isSource[target] || isTarget[source] {
						t.Fatalf("shard %d or %d both gains and loses partitions", source, target)
					}
				}
			}
			if owners = balanced; !slices.Equal(owners.Balance(shards), owners) {
				t.Fatalf("a second Balance for shards %v moves partitions", shards)
			}
		}
	})
}

func TestRecoverUsesLastCommittedOwner(t *testing.T) {
	before := Owners{}.Balance([]uint32{2, 3})
	after, heads := before.Balance([]uint32{1, 2, 3}), map[uint32]*hushpb.MailboxShardHead{}
	for _, shard := range after.ListShards() {
		heads[shard] = &hushpb.MailboxShardHead{PartitionMap: &hushpb.PartitionMap{Version: uint64(shard)}, CommittedRounds: []*hushpb.MailboxShardHead_Round{
			{Round: 5, AddressPartitions: before.SelectPartitions(shard)[:]},
			{Round: 6, AddressPartitions: after.SelectPartitions(shard)[:]},
		}}
	}
	if recovered := Recover(heads, []uint32{1}); recovered.Version != 3 || !slices.Equal(recovered.Owners, after) {
		t.Fatalf("recovered map is %v, expected version 3 and owners %v", recovered, after)
	}
}
