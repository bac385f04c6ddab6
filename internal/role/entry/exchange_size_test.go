package entry_test

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// The exchange between a hop's workers has P² unpadded parts, so docs/rounds.md asks for 32 onions in each.
func TestSmallRoundHasOnePartition(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true, PartitionCount: 2})
	cluster.WaitReady()
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	for range 3 {
		link.deliverWrite()
	}
	var err error
	if count := cluster.SumMetric(directory.Entry, "hush_entry_partitions", ""); count != 1 {
		err = fmt.Errorf("rounds of one onion have %v partitions, expected 1", count)
	}
	testutil.ExpectFailure(t, "a small round keeps its partition count", err)
}
