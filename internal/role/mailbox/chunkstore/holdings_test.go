package chunkstore_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const drainChunkCount = 24

// pausedDrain is a network whose draining shard has moved its addresses, and none of its chunks.
// mailbox-1 hosts control and shard 1, and mailbox-2 hosts shard 2.
type pausedDrain struct {
	*nodetest.Cluster
	t      *testing.T
	member *testMember
	file   *testFile
	// sourceName and ownerName host the draining shard and the other.
	sourceName, ownerName string
}

func startPausedDrain(t *testing.T, drainingShard uint32) *pausedDrain {
	t.Parallel()
	d := &pausedDrain{Cluster: startCluster(t, nodetest.Options{IsUnreplicated: true, ShardCount: 2}), t: t}
	names := d.ListNodes(directory.Mailbox)
	d.sourceName, d.ownerName = names[drainingShard-1], names[2-drainingShard]
	d.member = joinCluster(t, d.Cluster)
	d.file = d.member.sendFile(drainChunkCount * onion.ChunkSize)
	d.changeTopology(func(topology *hushpb.Topology) { topology.ChunkReserveMib = math.MaxUint32 })
	d.waitForMetric(d.ownerName, "hush_chunk_store_full_replicas", "", 1)
	d.changeTopology(func(topology *hushpb.Topology) { topology.Shards[drainingShard-1].Draining = true })
	d.waitForMetric("mailbox-1", "hush_mailbox_shard_partitions", "", 1024+1)
	return d
}

func (d *pausedDrain) changeTopology(change func(*hushpb.Topology)) {
	d.ChangeTopology(directory.Mailbox, change)
}

func (d *pausedDrain) waitForMetric(nodeName, name, label string, expected float64) {
	d.t.Helper()
	nodetest.WaitUntil(d.t, name+" has its expected value on "+nodeName, func() bool { return d.GetMetric(nodeName, name, label) == expected })
}

func (d *pausedDrain) finishDrain() {
	d.t.Helper()
	d.changeTopology(func(topology *hushpb.Topology) { topology.ChunkReserveMib = 0 })
	d.waitForMetric("mailbox-1", "hush_mailbox_shard_partitions", "", 1024)
	d.member.sendMessage()
}

// editDisks calls edit with the data directory of each named node, while all of them are stopped.
func editDisks(t *testing.T, cluster *nodetest.Cluster, edit func(nodeName, dataDirectory string) error, nodeNames ...string) {
	t.Helper()
	for _, name := range nodeNames {
		cluster.StopNode(name)
	}
	for _, name := range nodeNames {
		testutil.RequireNoError(t, edit(name, cluster.GetDataDirectory(name)))
	}
	for _, name := range nodeNames {
		cluster.StartNode(name)
	}
}

func backUpDisks(t *testing.T, cluster *nodetest.Cluster, nodeNames ...string) (restore func()) {
	root := t.TempDir()
	editDisks(t, cluster, func(name, path string) error { return os.CopyFS(filepath.Join(root, name), os.DirFS(path)) }, nodeNames...)
	cluster.WaitReady()
	return func() {
		editDisks(t, cluster, func(name, path string) error {
			return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(filepath.Join(root, name))))
		}, nodeNames...)
	}
}

func (d *pausedDrain) acceptLoss(haltedName string) {
	nodetest.WaitUntil(d.t, haltedName+" halts", func() bool {
		return d.GetMetric(haltedName, "hush_mailbox_shard_lost_round", "")+d.GetMetric(haltedName, "hush_mailbox_control_lost_round", "") > 0
	})
	d.changeTopology(func(topology *hushpb.Topology) { topology.AcceptedLossRound = d.Network.RoundAt(time.Now()) })
}

// waitForLoss returns once an index has announced a loss that covers every chunk of file.
func (m *testMember) waitForLoss(file *testFile) {
	m.t.Helper()
	nodetest.WaitUntil(m.t, "an index announces the loss", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return slices.ContainsFunc(m.losses, func(loss *hushpb.AcceptedLoss) bool {
			return loss.FirstRound <= file.progress.FirstRound && file.progress.LastRound <= loss.LastRound
		})
	})
}

func (m *testMember) requireNoLoss() {
	m.t.Helper()
	m.sendMessage()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.losses) > 0 {
		m.t.Errorf("the losses %v were announced, expected none", m.losses)
	}
}

func TestDrainingShardAnnouncesItsLoss(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]role.Group{"every disk": role.ShardGroup(2), "only the chunk store": role.ChunkGroup(2)} {
		t.Run(name, func(t *testing.T) {
			d := startPausedDrain(t, 2)
			editDisks(t, d.Cluster, func(name, path string) error {
				options := daemon.BootstrapOptions{RaftGroups: []string{group.Name}, Incarnation: 2, DiscardState: true}
				return daemon.Bootstrap(d.Store.Topology(directory.Mailbox), name, path, options)
			}, d.sourceName)
			d.member.waitForLoss(d.file)
		})
	}
}

func TestRollbackAnnouncesTheChunksOfALaterHandover(t *testing.T) {
	t.Parallel()
	for name, drainingShard := range map[string]uint32{"of the new owner": 1, "of the new owner and control": 2} {
		t.Run(name, func(t *testing.T) {
			d := startPausedDrain(t, drainingShard)
			restore := backUpDisks(t, d.Cluster, d.ownerName)
			d.finishDrain()
			d.member.requireNoLoss()
			restore()
			d.acceptLoss(d.ownerName)
			d.member.waitForLoss(d.file)
		})
	}
}

func TestRestoreKeepsARemovedShardThatHoldsChunks(t *testing.T) {
	d := startPausedDrain(t, 2)
	removed := d.Store.Topology(directory.Mailbox).Shards[1]
	restore := backUpDisks(t, d.Cluster, d.ListNodes(directory.Operators...)...)
	d.finishDrain()
	d.changeTopology(func(topology *hushpb.Topology) { topology.Shards = topology.Shards[:1] })
	isErased := func() bool {
		_, err := os.Stat(filepath.Join(d.GetDataDirectory(d.sourceName), role.ShardGroup(2).Name))
		return err != nil
	}
	nodetest.WaitUntil(t, "the drained shard is erased", isErased)

	restore()
	d.WaitReady()
	d.waitForMetric("mailbox-1", "hush_mailbox_shard_partitions", "2", 1)
	if testutil.PollUntil(4*time.Second, 50*time.Millisecond, isErased) {
		t.Fatal("the restored shard was erased with its chunks")
	}
	d.changeTopology(func(topology *hushpb.Topology) { topology.Shards = append(topology.Shards, removed) })
	d.member = joinCluster(t, d.Cluster)
	d.finishDrain()
	waitForChunkCount(t, d.Cluster, drainChunkCount, d.ownerName)
	d.member.requireNoLoss()
}

// Without a directory or a marker on any replica, the store creates itself, as it does after an upgrade.
func TestLossOfTheStoresAndTheirMarkersIsAnnounced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, replicatedMailbox)
	member, nodeNames := joinCluster(t, cluster), cluster.ListNodes(directory.Mailbox)
	file := member.sendFile(100)
	editDisks(t, cluster, func(name, _ string) error {
		return errors.Join(os.RemoveAll(getChunkDirectory(cluster, name)), os.RemoveAll(getChunkDirectory(cluster, name)+".marker"))
	}, nodeNames...)
	waitForChunkCount(t, cluster, 0, nodeNames...)
	member.waitForLoss(file)
}

func TestNodeIsNeitherReadyNorScrubbedBeforeItsChunkStoreIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, replicatedMailbox)
	member, nodeNames := joinCluster(t, cluster), cluster.ListNodes(directory.Mailbox)
	member.sendFile(100)
	waitForChunkCount(t, cluster, 1, nodeNames...)
	// An empty replica needs both peers, and this one's chunk store cannot start.
	path := getChunkDirectory(cluster, "mailbox-2")
	editDisks(t, cluster, func(string, string) error {
		return errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600))
	}, "mailbox-2")
	member.sendMessage()
	nodetest.WaitUntil(t, "the records of mailbox-2 have recovered", func() bool {
		return cluster.GetMetric("mailbox-2", "hush_replica_ready", "") == 2
	})
	editDisks(t, cluster, func(_, path string) error { return os.RemoveAll(path) }, "mailbox-1")
	nodetest.WaitUntil(t, "the records of mailbox-1 are rebuilt, and its chunk store runs", func() bool {
		status := cluster.GetNode("mailbox-1").GetStatus()
		return len(status.Groups) == 3 && status.Groups[0].Scrubbed && status.Groups[1].Scrubbed && status.HasAgreedTime && status.HasDirectory
	})
	if status := cluster.GetNode("mailbox-1").GetStatus(); status.Ready || status.Groups[2].Scrubbed {
		t.Errorf("Ready is %t and the empty replica is %+v, expected neither ready nor scrubbed", status.Ready, status.Groups[2])
	}
	if cluster.GetNode("mailbox-2").GetStatus().Ready {
		t.Error("a node whose chunk store cannot start is ready")
	}

	editDisks(t, cluster, func(string, string) error { return errors.Join(os.Remove(path), os.Rename(path+".moved", path)) }, "mailbox-2")
	cluster.WaitReady()
	if count := cluster.GetMetric("mailbox-1", "hush_chunk_store_chunks", ""); count != 1 {
		t.Errorf("the ready node holds %v chunks, expected 1", count)
	}
	member.requireNoLoss()
}
