package operatorcli_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestReplaceShardsUnderLoad(t *testing.T) {
	f := newFixture(t)
	roundInterval := 250 * time.Millisecond
	if runtime.GOMAXPROCS(0) < int(testutil.ClusterLarge) {
		roundInterval = directory.DefaultRoundInterval // With shorter rounds, 27 nodes overload 2 cores.
	}
	cluster, _ := f.startClusterWithInterval(roundInterval)
	f.runUnderLoad(f.createInvite(cluster), func() {
		for _, operator := range []directory.Operator{directory.Entry, directory.Mailbox} {
			testutil.PanicOnError(cluster.ChangeTopology(f.ctx, operator, func(topology *hushpb.Topology) {
				topology.Shards = append(topology.Shards, &hushpb.Shard{Number: 2, Replicas: provision.AddNodes(topology, 3)})
			}))
			testutil.PanicOnError(cluster.WaitReady(f.ctx))
			testutil.PanicOnError(cluster.ChangeTopology(f.ctx, operator, func(topology *hushpb.Topology) { topology.Shards[0].Draining = true }))
		}
		removeShard := func(operator directory.Operator) error {
			return cluster.ChangeTopology(f.ctx, operator, func(topology *hushpb.Topology) { topology.Shards = topology.Shards[1:] })
		}
		if err := removeShard(directory.Mailbox); !errors.Is(err, provision.ErrNotDrained) {
			t.Fatalf("removing a mailbox shard that holds addresses returned %v", err)
		}
		nodetest.WaitUntil(t, "mailbox shard 1 has drained", func() bool {
			time.Sleep(cluster.Network.RoundInterval) // Each attempt signs and syncs a topology.
			return removeShard(directory.Mailbox) == nil
		})
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
		testutil.PanicOnError(removeShard(directory.Entry))
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
	})
}

func TestReplaceWorkersAndReplicasUnderLoad(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	f.runUnderLoad(f.createInvite(cluster), func() {
		testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Exit, func(topology *hushpb.Topology) { topology.Workers = provision.AddNodes(topology, 2) }))
		testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Entry, func(topology *hushpb.Topology) { topology.PartitionCount = 2 }))
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
		testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Exit, func(topology *hushpb.Topology) {
			topology.Workers, topology.Nodes = topology.Workers[:1], topology.Nodes[:4]
		}))
		if pid := testutil.RequireValue(cluster.FindProcess("hop5-5")); pid != 0 {
			t.Fatalf("the removed worker still runs as process %d", pid)
		}

		for _, operator := range []directory.Operator{directory.Entry, directory.Mailbox} {
			testutil.PanicOnError(cluster.KillNode(cluster.Store.Topology(operator).Control[0]))
			testutil.PanicOnError(cluster.ChangeTopology(f.ctx, operator, func(topology *hushpb.Topology) {
				name := provision.AddNodes(topology, 1)[0]
				topology.Control[0], topology.Shards[0].Replicas[0], topology.Nodes = name, name, topology.Nodes[1:]
				if operator == directory.Entry {
					topology.Workers[0] = name
				}
			}))
		}
		// hop3-1 still runs, and cannot distribute the topology that removes it.
		testutil.PanicOnError(cluster.ChangeTopology(f.ctx, directory.Hops[2], func(topology *hushpb.Topology) {
			name := provision.AddNodes(topology, 1)[0]
			topology.Control[0], topology.Workers[0], topology.Nodes = name, name, topology.Nodes[1:]
		}))
		testutil.PanicOnError(cluster.WaitReady(f.ctx))
		for _, group := range []string{"hop1", "hop3", "mailbox"} {
			nodetest.WaitUntil(t, "the replacement has succeeded the dead voter", func() bool {
				for _, replica := range testutil.RequireValue(cluster.GetNodeStatus(f.ctx, group+"-4")).Detail.Replicas {
					if !slices.Equal(replica.Voters, []string{group + "-2", group + "-3", group + "-4"}) {
						return false
					}
				}
				return true
			})
		}

		previousPID := testutil.RequireValue(cluster.FindProcess("hop1-2"))
		testutil.PanicOnError(cluster.RestartNodes(f.ctx, []string{"hop1-2", "hop1-3", "mailbox-2"}, func(string) {}))
		if pid := testutil.RequireValue(cluster.FindProcess("hop1-2")); pid == 0 || pid == previousPID {
			t.Fatalf("after the restart, hop1-2 has process ID %d; before, %d", pid, previousPID)
		}
	})
}
