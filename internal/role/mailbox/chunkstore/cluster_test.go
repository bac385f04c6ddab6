package chunkstore_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var replicatedMailbox = nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}}

func getChunkDirectory(cluster *nodetest.Cluster, nodeName string) string {
	return filepath.Join(cluster.GetDataDirectory(nodeName), role.ChunkGroup(1).Name)
}

func waitForChunkCount(t *testing.T, cluster *nodetest.Cluster, expected int, nodeNames ...string) {
	t.Helper()
	for _, name := range nodeNames {
		nodetest.WaitUntil(t, name+" is ready and holds the expected chunks", func() bool {
			return cluster.GetMetric(name, "hush_chunk_store_ready", "") == 1 &&
				cluster.GetMetric(name, "hush_chunk_store_chunks", "") == float64(expected)
		})
	}
}

func findChunkLeader(cluster *nodetest.Cluster, nodeName string) string {
	groups := cluster.GetNode(nodeName).GetStatus().Groups
	return groups[len(groups)-1].Leader
}

func TestUploadSurvivesTheLeaderAndAnEmptyDiskIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, replicatedMailbox)
	member, file, nodeNames := joinCluster(t, cluster), generateFile(13*onion.ChunkSize-1), cluster.ListNodes(directory.Mailbox)
	waitForChunkCount(t, cluster, 0, nodeNames...)
	var stoppedName string
	testutil.RequireNoError(t, member.tryUpload(file, func(session.UploadProgress) error {
		if stoppedName == "" {
			stoppedName = findChunkLeader(cluster, nodeNames[0])
			cluster.StopNode(stoppedName)
		}
		return nil
	}))
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetDataDirectory(stoppedName)))
	cluster.StartNode(stoppedName)
	waitForChunkCount(t, cluster, 13, nodeNames...) // The padding of the size class stores nothing.

	file.messageRound = member.sendMessage()
	joinCluster(t, cluster).requireDownload(file)
	if count := cluster.SumMetric(directory.Mailbox, "hush_chunk_store_losses", ""); count != 0 {
		t.Errorf("%v losses were announced, expected none", count)
	}
}

func TestChunksAreImmutableAndGuarded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	file := member.sendFile(4000)
	firstRound := file.progress.FirstRound
	if testutil.RequireNoError(t, member.tryUpload(file, nil)); file.progress.FirstRound != firstRound {
		t.Errorf("a repeated upload was first stored in round %d, expected %d", file.progress.FirstRound, firstRound)
	}
	file.Operations[0].Body = make([]byte, onion.ChunkSize)
	if err := member.tryUpload(file, nil); !errors.Is(err, session.ErrChunkRefused) {
		t.Errorf("another chunk at the same address got %v, expected ErrChunkRefused", err)
	}
	member.requireDownload(file)

	// A reader knows the address, and not its preimage.
	planted := generateFile(1)
	planted.Operations[0].Address = testutil.RequireValue(rendition.NewAssembly(planted.Descriptor, planted.Locator)).BuildRead(0).Address
	testutil.RequireNoError(t, member.tryUpload(planted, nil))
	planted.messageRound = member.sendMessage()
	if _, err := member.tryDownload(planted); !errors.Is(err, session.ErrFileUnavailable) {
		t.Errorf("a file that was stored without its secret gave %v, expected ErrFileUnavailable", err)
	}

	_, err := member.UploadChunks(member.ctx, session.Upload{Operations: rendition.ListCoverSlots(0)})
	testutil.RequireNoError(t, err)
	waitForChunkCount(t, cluster, 2, "mailbox-1")

	const slotCount = 50_000_000/onion.ChunkSize - 1 // A full budget would cover them.
	progress, err := member.UploadChunks(member.ctx, session.Upload{Operations: make([]onion.Operation, slotCount)})
	if refusal, isRefusal := errors.AsType[*session.UploadBudgetError](err); !isRefusal || progress.CountRemaining() != slotCount {
		t.Errorf("an upload over the budget got %v, expected an UploadBudgetError before its first slot", err)
	} else if wait := time.Until(refusal.RetryTime); wait < 10*time.Minute {
		t.Errorf("the budget covers the upload after %v, expected over 10 minutes", wait)
	}
}

func TestSurvivorRestoresTheChunksOfAMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, replicatedMailbox)
	joinCluster(t, cluster).sendFile(100)
	nodeNames := cluster.ListNodes(directory.Mailbox)
	waitForChunkCount(t, cluster, 1, nodeNames...)
	for index, name := range nodeNames {
		cluster.StopNode(name)
		options := daemon.BootstrapOptions{RaftGroups: []string{role.ShardGroup(1).Name}, Incarnation: 2}
		options.KeepState, options.DiscardState = index == 2, index != 2
		testutil.RequireNoError(t, daemon.Bootstrap(cluster.Store.Topology(directory.Mailbox), name, cluster.GetDataDirectory(name), options))
	}
	for _, name := range nodeNames {
		cluster.StartNode(name)
	}
	waitForChunkCount(t, cluster, 1, nodeNames...)
	nodetest.WaitUntil(t, "the new incarnation lists a possible loss", func() bool {
		return cluster.GetMetric(nodeNames[0], "hush_chunk_store_losses", "") == 1
	})
}

func TestSurvivorWithoutAMarkerKeepsItsChunks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	joinCluster(t, cluster).sendFile(100)
	cluster.StopNode("mailbox-1")
	testutil.RequireNoError(t, os.Remove(getChunkDirectory(cluster, "mailbox-1")+".marker"))
	options := daemon.BootstrapOptions{RaftGroups: []string{role.ChunkGroup(1).Name}, Incarnation: 2, KeepState: true}
	topology := cluster.Store.Topology(directory.Mailbox)
	testutil.RequireNoError(t, daemon.Bootstrap(topology, "mailbox-1", cluster.GetDataDirectory("mailbox-1"), options))
	if _, err := os.Stat(filepath.Join(getChunkDirectory(cluster, "mailbox-1"), "state")); err != nil {
		t.Fatalf("the bootstrap has discarded the survivor's state: %v", err)
	}
	cluster.StartNode("mailbox-1")
	waitForChunkCount(t, cluster, 1, "mailbox-1")
}

func TestDownloadResumesWithItsSavedPages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	file := member.sendFile(onion.ChunkSize)
	member.SetLowData(true)
	assembly, errInterrupted := testutil.RequireValue(rendition.NewAssembly(file.Descriptor, file.Locator)), errors.New("interrupted")
	var saved []rendition.Page
	download := session.Download{Assembly: assembly, MessageRound: file.messageRound, SavePages: func(pages []rendition.Page, _ int) error {
		saved = append(saved, pages...)
		return errInterrupted
	}}
	if _, err := member.DownloadRendition(member.ctx, download); !errors.Is(err, errInterrupted) {
		t.Fatalf("the first attempt returned %v, expected the error of SavePages", err)
	}
	download.Assembly = testutil.RequireValue(rendition.NewAssembly(file.Descriptor, file.Locator))
	for _, page := range saved {
		testutil.RequireNoError(t, download.Assembly.AddPage(page))
	}
	download.SavePages = func(pages []rendition.Page, _ int) error {
		saved = append(saved, pages...)
		return nil
	}
	plaintext, err := joinCluster(t, cluster).DownloadRendition(member.ctx, download)
	if err != nil || !slices.Equal(plaintext, file.plaintext) || len(saved) != 5 {
		t.Fatalf("two attempts fetched %d pages, with error %v, expected the file in 5", len(saved), err)
	}
}

func TestFullOrBrokenChunkStoreStopsNoText(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	file := member.sendFile(100)
	setReserve := func(reserveMiB uint32, expectedFullCount float64) {
		cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.ChunkReserveMib = reserveMiB })
		nodetest.WaitUntil(t, "the reserve applies", func() bool {
			return cluster.GetMetric("mailbox-1", "hush_chunk_store_full_replicas", "") == expectedFullCount
		})
	}
	setReserve(math.MaxUint32, 1)
	if err := member.tryUpload(generateFile(100), nil); !errors.Is(err, session.ErrChunkRefused) {
		t.Errorf("an upload to a full store got %v, expected ErrChunkRefused", err)
	}
	if status := cluster.GetNode("mailbox-1").GetStatus(); !status.Ready || status.RoleProblem == "" {
		t.Errorf("the node has Ready %v and problem %q, expected a ready node with a problem", status.Ready, status.RoleProblem)
	}
	member.sendMessage()
	member.requireDownload(file)
	setReserve(0, 0)
	member.sendFile(100)

	// The store cannot start, because its directory is a file.
	cluster.StopNode("mailbox-1")
	path := getChunkDirectory(cluster, "mailbox-1")
	testutil.RequireNoError(t, errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600)))
	cluster.StartNode("mailbox-1")
	downloaded := make(chan error, 1)
	go func() {
		_, err := member.tryDownload(file)
		downloaded <- err
	}()
	nodetest.WaitUntil(t, "a read round answers without its chunk", func() bool {
		return cluster.GetMetric("mailbox-1", "hush_chunk_store_lookups_total", "unavailable") > 0
	})
	member.sendMessage()
	if names := cluster.GetNode("mailbox-1").GetStatus().StartingGroups; !slices.Equal(names, []string{role.ChunkGroup(1).Name}) {
		t.Errorf("the starting groups are %v, expected only the chunk store", names)
	}
	cluster.StopNode("mailbox-1")
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".moved", path)))
	cluster.StartNode("mailbox-1")
	testutil.RequireNoError(t, <-downloaded) // An outage is not an absent file.
}

func TestLossOfOnlyTheChunkStoreIsAnnounced(t *testing.T) {
	t.Parallel()
	for _, isRollback := range []bool{true, false} {
		t.Run(map[bool]string{true: "rollback", false: "wipe"}[isRollback], func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
			member, path, backup := joinCluster(t, cluster), getChunkDirectory(cluster, "mailbox-1"), t.TempDir()
			editDisk := func(edit func() error) {
				cluster.StopNode("mailbox-1")
				testutil.RequireNoError(t, edit())
				cluster.StartNode("mailbox-1")
			}
			earlier := member.sendFile(100)
			editDisk(func() error { return os.CopyFS(backup, os.DirFS(path)) })
			file := member.sendFile(100)
			editDisk(func() error {
				if isRollback {
					return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backup)))
				}
				options := daemon.BootstrapOptions{RaftGroups: []string{role.ChunkGroup(1).Name}, Incarnation: 2, DiscardState: true}
				return daemon.Bootstrap(cluster.Store.Topology(directory.Mailbox), "mailbox-1", cluster.GetDataDirectory("mailbox-1"), options)
			})
			isAnnounced := func(file *testFile) bool {
				member.mutex.Lock()
				defer member.mutex.Unlock()
				return slices.ContainsFunc(member.losses, func(loss *hushpb.AcceptedLoss) bool { return loss.IsChunksOnly && file.progress.MayBeLost(loss) })
			}
			nodetest.WaitUntil(t, "an index announces the loss", func() bool { return isAnnounced(file) && (isRollback || isAnnounced(earlier)) })
			if _, err := member.tryDownload(file); !errors.Is(err, session.ErrFileUnavailable) {
				t.Errorf("the lost file gave %v, expected ErrFileUnavailable", err)
			}
			testutil.RequireNoError(t, member.tryUpload(file, nil))
			file.messageRound = member.sendMessage()
			member.requireDownload(file)
		})
	}
}

func TestChunksOutlastADrainAndAnAddedShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}, ShardCount: 2})
	member, nodeNames := joinCluster(t, cluster), cluster.ListNodes(directory.Mailbox)
	file := member.sendFile(12 * onion.ChunkSize)
	setDraining := func(first, second bool, expectedPartitions float64) {
		cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) {
			topology.Shards[0].Draining, topology.Shards[1].Draining = first, second
		})
		nodetest.WaitUntil(t, "the migration ends", func() bool {
			return cluster.GetMetric(nodeNames[0], "hush_mailbox_shard_partitions", "2") == expectedPartitions &&
				cluster.GetMetric(nodeNames[0], "hush_mailbox_migration_id", "") == 0
		})
	}
	setDraining(false, true, 0)
	waitForChunkCount(t, cluster, 12, nodeNames[:3]...)
	waitForChunkCount(t, cluster, 0, nodeNames[3:]...)

	// Shard 2 now owns half of the addresses, and holds none of their chunks.
	setDraining(false, false, 512)
	file.messageRound = member.sendMessage()
	getCommitIndex := func() uint64 {
		groups := cluster.GetNode(nodeNames[0]).GetStatus().Groups
		return groups[len(groups)-1].CommitIndex
	}
	joinCluster(t, cluster).requireDownload(file) // A member who has just come online has the most read slots.
	waitForChunkCount(t, cluster, 0, nodeNames[3:]...)

	// An election commits too.
	nodetest.WaitUntil(t, "a download from the other shard needs no commit", func() bool {
		commitIndex := getCommitIndex()
		joinCluster(t, cluster).requireDownload(file)
		return getCommitIndex() == commitIndex
	})
}

// setClockOffset returns once moderation's agreed time has followed. An invite from before that would have expired.
func setClockOffset(t *testing.T, cluster *nodetest.Cluster, offset time.Duration) {
	expectedMs := uint64(time.Now().Add(offset).UnixMilli())
	cluster.SetClockOffset(offset)
	credential := modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))
	console := testutil.RequireValue(modclient.New(credential))
	defer console.Close()
	nodetest.WaitUntil(t, "moderation has the new time", func() bool {
		summary, err := console.GetSummary(t.Context(), new(emptypb.Empty))
		return err == nil && summary.NowUnixMs >= expectedMs
	})
}

func TestChunksExpire(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	file := joinCluster(t, cluster).sendFile(100)
	setClockOffset(t, cluster, directory.ChunkLifetime-time.Hour)
	member := joinCluster(t, cluster)
	file.messageRound = member.sendMessage()
	member.requireDownload(file)

	setClockOffset(t, cluster, directory.ChunkLifetime+time.Hour)
	waitForChunkCount(t, cluster, 0, "mailbox-1")
	member = joinCluster(t, cluster)
	file.messageRound = member.sendMessage()
	if _, err := member.tryDownload(file); !errors.Is(err, session.ErrFileUnavailable) {
		t.Errorf("an expired file gave %v, expected ErrFileUnavailable", err)
	}
}

func TestSilentDrainingShardCountsAsHoldingChunks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}, ShardCount: 2})
	joinCluster(t, cluster).sendFile(12 * onion.ChunkSize)
	// The chunks cannot move, because their new owner is full.
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.ChunkReserveMib = math.MaxUint32 })
	nodetest.WaitUntil(t, "shard 1 is full", func() bool { return cluster.GetMetric("mailbox-1", "hush_chunk_store_full_replicas", "") == 3 })
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	hasMigrated := func() bool {
		return cluster.GetMetric("mailbox-1", "hush_mailbox_shard_partitions", "1") == 1024 &&
			cluster.GetMetric("mailbox-1", "hush_mailbox_migration_id", "") == 0
	}
	nodetest.WaitUntil(t, "the addresses have moved", hasMigrated)
	for _, name := range []string{"mailbox-4", "mailbox-5", "mailbox-6", "mailbox-1"} {
		cluster.StopNode(name)
	}
	cluster.StartNode("mailbox-1")
	nodetest.WaitUntil(t, "the control replica has restarted", hasMigrated)
	if cluster.GetMetric("mailbox-1", "hush_mailbox_shard_partitions", "2") == 0 {
		t.Error("the restarted control replica permits the removal of shard 2")
	}
}
