package mailbox_test

import (
	"context"
	"crypto/sha256"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/role/mailbox/dbfiles"
	"hushmarket.example/hush/internal/testutil"
)

var (
	absenceDuration  = flag.Duration("absence", time.Minute, "BenchmarkCatchUp commits the rounds of this duration, without pauses, while a replica is stopped")
	rebuildDirectory = flag.String("rebuild-directory", "", "an empty directory, such as on another disk, for the replica that BenchmarkRebuild rebuilds")
)

const (
	// shardRecordCount is one shard's part of a round of the burst, with the 4 shards of docs/scaling.md.
	shardRecordCount = (burstMessageCount + (fragmentCount+1)*burstReportCount) / 4
	// maxRebuildPeak bounds the disk usage of a rebuild, relative to the data.
	maxRebuildPeak = 1.2
)

type shardReplica struct {
	*replica.Group
	storedShard
	loadCount   atomic.Int32 // 1 plus the number of restored snapshots
	appliedSize atomic.Int64 // the bytes of the commands that this process has applied
}

// Close hides that of the state machine, which its group closes.
func (*shardReplica) Close() {}

func (r *shardReplica) openState(directory string) (_ replica.StateMachine, err error) {
	r.State, err = pebblestate.Open(directory, pebblestate.Config{
		Apply: func(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
			r.appliedSize.Add(int64(len(command)))
			return r.config.Apply(batch, index, command)
		},
		ConfigureOptions: r.config.ConfigureOptions,
		AfterLoad:        func(pebble.Reader) error { r.loadCount.Add(1); return nil },
	})
	return r.State, err
}

// commitRound stages and commits a round of writes through Raft.
func (r *shardReplica) commitRound() {
	var proposals sync.WaitGroup
	for _, buildCommand := range r.generateRound(shardRecordCount) {
		proposals.Go(func() { testutil.RequireValue(r.Propose(r.b.Context(), hushpb.Marshal(buildCommand()))) })
	}
	proposals.Wait()
	testutil.RequireValue(r.Propose(r.b.Context(), hushpb.Marshal(newCommitCommand(r.lastRound))))
}

// hashState returns a digest of every key and value. No command may be in progress.
func (r *shardReplica) hashState() [sha256.Size]byte {
	testutil.PanicOnError(r.ReadBarrier(r.b.Context()))
	snapshot, digest := testutil.RequireValue(r.Snapshot()), sha256.New()
	defer snapshot.Close()
	testutil.RequireValue(snapshot.WriteTo(digest))
	return [sha256.Size]byte(digest.Sum(nil))
}

// rejoinCluster is three replicas of the largest fixture. The one at followerIndex rejoins.
type rejoinCluster struct {
	*replicatest.Cluster[*shardReplica]
	b                          *testing.B
	leaderIndex, followerIndex int
}

func startRejoinCluster(b *testing.B) *rejoinCluster {
	root, recordCount := populateFixtures(b), slices.Max(*fixtureRecordCounts)
	var directories [replicatest.NodeCount]string
	cluster := replicatest.Start(b, func(node *replicatest.Node) (shard *shardReplica, err error) {
		if directories[node.Index] == "" {
			directories[node.Index] = node.Directory
			cloneFixture(b, root, recordCount, filepath.Join(node.Directory, "state"))
		}
		shard = &shardReplica{storedShard: newStoredShard(b, recordCount)}
		shard.Group, err = node.Host.StartGroup(replica.GroupConfig{Name: "shard", Directory: node.Directory, Members: node.Members, Open: shard.openState})
		return shard, err
	})
	startEviction(b, directories[:]...)
	b.ReportMetric(0, "ns/op")
	leaderIndex := cluster.WaitLeader()
	c := &rejoinCluster{cluster, b, leaderIndex, (leaderIndex + 1) % replicatest.NodeCount}
	c.runWithRounds("before", func() { time.Sleep(20 * time.Second) })
	return c
}

// runWithRounds commits a round in each round interval while run runs. It reports the time from their scheduled starts to their commits.
func (c *rejoinCluster) runWithRounds(phase string, run func()) {
	var seconds []float64
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.b.Context())
	running.Go(func() {
		for startTime := time.Now(); len(seconds) == 0 || notify.Sleep(ctx, time.Until(startTime)) == nil; startTime = startTime.Add(directory.DefaultRoundInterval) {
			c.Get(c.leaderIndex).commitRound()
			seconds = append(seconds, time.Since(startTime).Seconds())
		}
	})
	defer func() {
		cancel()
		running.Wait()
		reportPercentiles(c.b, "round-"+phase, seconds)
	}()
	run()
}

func (c *rejoinCluster) requireEqualStates() {
	var digests [2][sha256.Size]byte
	parallel.RunTasks(len(digests), func(index int) { digests[index] = c.Get([]int{c.leaderIndex, c.followerIndex}[index]).hashState() })
	if digests[0] != digests[1] {
		c.b.Errorf("the rejoined replica's state has digest %x, expected %x", digests[1], digests[0])
	}
}

// BenchmarkCatchUp stops a replica for the rounds of -absence, and times its return while the rounds continue. It fails
// if the replica needs a snapshot. Use -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	c := startRejoinCluster(b)
	leader := c.Get(c.leaderIndex)
	c.Stop(c.followerIndex)
	startTime, initialSize := time.Now(), leader.appliedSize.Load()
	for range *absenceDuration / directory.DefaultRoundInterval {
		leader.commitRound()
	}
	missedSize, spillDirectory := float64(leader.appliedSize.Load()-initialSize), filepath.Join(c.GetDirectory(c.leaderIndex), "spill")
	b.ReportMetric(time.Since(startTime).Seconds(), "s/absence")
	b.ReportMetric(missedSize/1e9, "GB-missed")
	b.ReportMetric(dbfiles.MeasureDirectory(spillDirectory)/1e9, "GB-spilled")
	c.runWithRounds("catch-up", func() {
		startTime = time.Now()
		c.Restart(c.followerIndex)
		follower := c.Get(c.followerIndex)
		testutil.RequireNoError(b, follower.WaitReady(b.Context()))
		b.ReportMetric(time.Since(startTime).Seconds(), "s/catch-up")
		b.ReportMetric(float64(follower.appliedSize.Load())/1e9, "GB-applied")
		if snapshotCount := follower.loadCount.Load() - 1; snapshotCount != 0 {
			b.Errorf("the replica restored %d snapshots, expected 0", snapshotCount)
		}
		if !testutil.PollUntil(time.Minute, time.Second, func() bool { return dbfiles.MeasureDirectory(spillDirectory) < missedSize/2 }) {
			b.Error("the leader has kept its spill files for a minute after the catch-up")
		}
	})
	c.requireEqualStates()
}

// BenchmarkRebuild wipes a replica, and restarts it halfway through its rebuild, while the rounds continue. It fails if
// the replica starts over or exceeds maxRebuildPeak, which needs a fixture of at least 4,000,000 records. Use -benchtime 1x.
func BenchmarkRebuild(b *testing.B) {
	c := startRejoinCluster(b)
	followerDirectory := c.GetDirectory(c.followerIndex)
	if c.Wipe(c.followerIndex); *rebuildDirectory != "" {
		testutil.RequireNoError(b, os.Symlink(*rebuildDirectory, followerDirectory))
	}
	var size, peakSize, dataSize, interruptedSize, keptSize float64
	sampleSizesUntil := func(condition func() bool) {
		for ; !condition(); time.Sleep(250 * time.Millisecond) {
			size, dataSize = dbfiles.MeasureDirectory(followerDirectory), float64(c.Get(c.leaderIndex).GetDiskSize())
			peakSize, keptSize = max(peakSize, size), min(keptSize, size)
		}
	}
	c.runWithRounds("rebuild", func() {
		startTime := time.Now()
		c.Restart(c.followerIndex)
		sampleSizesUntil(func() bool { return size > dataSize/2 })
		b.ReportMetric(time.Since(startTime).Seconds(), "s/first-half")
		interruptedSize, keptSize = size, size
		c.Restart(c.followerIndex)
		sampleSizesUntil(func() bool { return c.Get(c.followerIndex).Status().Ready })
		b.ReportMetric(time.Since(startTime).Seconds(), "s/rebuild")
		startTime = time.Now()
		sampleSizesUntil(func() bool { return time.Since(startTime) > 10*time.Second }) // Compactions continue.
	})
	b.ReportMetric(dataSize/1e9, "GB-of-data")
	b.ReportMetric(peakSize/dataSize, "peak/data")
	b.ReportMetric(keptSize/interruptedSize, "kept/staged")
	if peakSize > maxRebuildPeak*dataSize || keptSize < interruptedSize/2 {
		b.Errorf("the disk usage for %.0f bytes of data peaked at %.0f, and fell from %.0f to %.0f after the restart", dataSize, peakSize, interruptedSize, keptSize)
	}
	c.requireEqualStates()
}
