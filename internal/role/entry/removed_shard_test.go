package entry_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Offline members and earlier invites know only the addresses of the removed shard.
func TestNodeOfARemovedShardServesTheTopologyAndJoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, 500*time.Millisecond)
	member := newMember(t, cluster, 1)
	cluster.ChangeTopology(directory.Entry, func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] })
	for _, name := range firstShard {
		nodetest.WaitUntil(t, name+" has dropped its shard", func() bool { return len(cluster.GetNode(name).GetStatus().Groups) == 2 })
	}
	cluster.WaitReady()
	link, answer := member.sendHello("hop1-1")
	if version := link.store.Topology(directory.Entry).Version; answer.Refusal.GetReason() != hushpb.Refusal_REASON_WRONG_SHARD || version != 2 {
		t.Errorf("the answer is %v with topology version %d, expected WRONG_SHARD with version 2", answer, version)
	}
	checkJoin(t, member)
}
