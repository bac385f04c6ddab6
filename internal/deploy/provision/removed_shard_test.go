package provision

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestSigningRefusesARemovedShardNumber(t *testing.T) {
	for _, operator := range []directory.Operator{directory.Entry, directory.Mailbox} {
		d, store := createNetwork(t, Shape{EntryShardCount: 2, MailboxShardCount: 2})
		signEdit := func(edit func(*hushpb.Topology), occupiedShards ...uint32) error {
			edited := testutil.RequireValue(d.LoadStore()).Topology(operator).Topology
			edit(edited)
			testutil.RequireNoError(t, AssignAddresses(edited, AllocateLoopback))
			testutil.RequireNoError(t, d.WriteTopology(edited))
			signed, err := d.SignTopology(store.Network, operator, occupiedShards)
			if err != nil {
				return err
			}
			return d.MarkPublished(signed)
		}
		addShard := func(number uint32) func(*hushpb.Topology) {
			return func(edited *hushpb.Topology) {
				edited.Shards = append(edited.Shards, &hushpb.Shard{Number: number, Replicas: AddNodes(edited, 3)})
			}
		}
		testutil.RequireNoError(t, signEdit(func(edited *hushpb.Topology) { edited.Shards[1].Draining = true }))
		testutil.RequireNoError(t, signEdit(func(edited *hushpb.Topology) { edited.Shards = edited.Shards[:1] }, 1))
		testutil.RequireNoError(t, signEdit(addShard(3)))
		testutil.RequireNoError(t, signEdit(func(*hushpb.Topology) {}))
		expectError(t, signEdit(addShard(2)), "shard 2 was removed")
		if version := testutil.RequireValue(d.LoadStore()).Topology(operator).Version; version != 4 {
			t.Errorf("version after three changes is %d, expected 4", version)
		}
	}
}
