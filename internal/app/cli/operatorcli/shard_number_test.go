package operatorcli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestPublishRefusesARemovedShardNumber(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	changeTopology := func(edit func(*hushpb.Topology)) error { return cluster.ChangeTopology(f.ctx, directory.Mailbox, edit) }
	addShard := func(number uint32) error {
		return changeTopology(func(topology *hushpb.Topology) {
			topology.Shards = append(topology.Shards, &hushpb.Shard{Number: number, Replicas: provision.AddNodes(topology, 3), Draining: true})
		})
	}
	checkRefusal := func() {
		t.Helper()
		if err := addShard(1); err == nil || !strings.Contains(err.Error(), "shard 1 was removed") {
			t.Fatalf("adding shard 1 returned %v, expected a refusal of its number", err)
		}
	}
	testutil.PanicOnError(addShard(2))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	testutil.PanicOnError(changeTopology(func(topology *hushpb.Topology) {
		topology.Shards[0].Draining, topology.Shards[1].Draining = true, false
	}))
	nodetest.WaitUntil(t, "mailbox shard 1 has drained", func() bool {
		time.Sleep(cluster.Network.RoundInterval) // Each attempt signs and syncs a topology.
		return changeTopology(func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] }) == nil
	})
	checkRefusal()

	// A topology of an earlier release has only these fields, so only mailbox control knows the number.
	current := proto.CloneOf(cluster.Store.Topology(directory.Mailbox).Topology)
	earlier := &hushpb.Topology{Operator: current.Operator, Version: current.Version + 1, Nodes: current.Nodes, Control: current.Control, Shards: current.Shards}
	key := testutil.RequireValue(cluster.Deployment.LoadIdentityKey(cluster.Network, directory.Mailbox))
	testutil.PanicOnError(os.WriteFile(cluster.Deployment.GetSignedTopologyPath(directory.Mailbox), hushpb.Marshal(cluster.Network.Sign(key, earlier)), 0o600))
	testutil.PanicOnError(os.Remove(filepath.Join(string(cluster.Deployment), "mailbox", "base.topology")))
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	testutil.PanicOnError(cluster.Reload())
	checkRefusal()
}
