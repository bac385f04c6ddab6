package mailbox_test

import (
	"context"
	"flag"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

var absenceDuration = flag.Duration("absence", 30*time.Second, "how long BenchmarkRejoin stops a replica")

type shardReplica struct {
	*replica.Group
	storedShard
	loadCount atomic.Int32 // 1 plus the number of restored snapshots
}

// Close hides that of the state machine, which its group closes.
func (*shardReplica) Close() {}

// roundDriver commits a round of the burst's writes through Raft twice a second.
type roundDriver struct {
	mutex   sync.Mutex
	seconds []float64 // from each round's scheduled start until its commit
}

func (d *roundDriver) runRounds(ctx context.Context, shard *shardReplica) {
	for startTime := time.Now(); notify.Sleep(ctx, time.Until(startTime)) == nil; startTime = startTime.Add(500 * time.Millisecond) {
		var proposals sync.WaitGroup
		for _, buildCommand := range shard.generateRound() {
			proposals.Go(func() { testutil.RequireValue(shard.Propose(shard.b.Context(), hushpb.Marshal(buildCommand()))) })
		}
		proposals.Wait()
		testutil.RequireValue(shard.Propose(shard.b.Context(), hushpb.Marshal(newCommitCommand(shard.getLastRound()))))
		d.mutex.Lock()
		d.seconds = append(d.seconds, time.Since(startTime).Seconds())
		d.mutex.Unlock()
	}
}

// reportRounds reports the rounds since the previous call.
func (d *roundDriver) reportRounds(b *testing.B, phase string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reportPercentiles(b, "round-"+phase, d.seconds)
	d.seconds = nil
}

func measureDirectory(directory string) (size float64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error { // Files are deleted concurrently.
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += float64(info.Size())
			}
		}
		return nil
	})
	return size
}

// BenchmarkRejoin runs three replicas of the largest fixture under the burst's writes. One stops and catches up. It then
// loses its disk, and is restarted halfway through its rebuild. Use -benchtime 1x.
func BenchmarkRejoin(b *testing.B) {
	root, recordCount := populateFixtures(b), slices.Max(*fixtureRecordCounts)
	var isCloned [replicatest.NodeCount]bool
	cluster := replicatest.Start(b, func(node *replicatest.Node) (shard *shardReplica, err error) {
		if !isCloned[node.Index] {
			isCloned[node.Index] = true
			cloneFixture(b, root, recordCount, filepath.Join(node.Directory, "state"))
		}
		shard = &shardReplica{storedShard: newStoredShard(b, recordCount)}
		shard.Group, err = node.Host.StartGroup(replica.GroupConfig{
			Name: "shard", Directory: node.Directory, Members: node.Members,
			Open: func(directory string) (_ replica.StateMachine, err error) {
				shard.State, err = pebblestate.Open(directory, pebblestate.Config{
					Apply: shard.config.Apply, ConfigureOptions: shard.config.ConfigureOptions,
					AfterLoad: func(pebble.Reader) error { shard.loadCount.Add(1); return nil },
				})
				return shard.State, err
			},
		})
		return shard, err
	})
	leader := cluster.WaitLeader()
	follower := (leader + 1) % replicatest.NodeCount
	var driver roundDriver
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	running.Go(func() { driver.runRounds(ctx, cluster.Get(leader)) })
	time.Sleep(20 * time.Second)
	driver.reportRounds(b, "before")

	cluster.Stop(follower)
	time.Sleep(*absenceDuration)
	driver.reportRounds(b, "absence")
	b.ReportMetric(measureDirectory(filepath.Join(cluster.GetDirectory(leader), "spill"))/1e6, "MB-spilled")
	startTime := time.Now()
	cluster.Restart(follower)
	testutil.RequireNoError(b, cluster.Get(follower).WaitReady(ctx))
	b.ReportMetric(time.Since(startTime).Seconds(), "s/catch-up")
	b.ReportMetric(float64(cluster.Get(follower).loadCount.Load()-1), "snapshots/catch-up")
	driver.reportRounds(b, "catch-up")

	cluster.Wipe(follower)
	startTime = time.Now()
	cluster.Restart(follower)
	var peakSize, dataSize float64
	for isInterrupted := false; !cluster.Get(follower).Status().Ready; time.Sleep(250 * time.Millisecond) {
		peakSize, dataSize = max(peakSize, measureDirectory(cluster.GetDirectory(follower))), float64(cluster.Get(leader).GetDiskSize())
		if !isInterrupted && peakSize > dataSize/2 {
			isInterrupted = true
			b.ReportMetric(time.Since(startTime).Seconds(), "s/first-half")
			cluster.Restart(follower)
		}
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "s/rebuild")
	b.ReportMetric(dataSize/1e9, "GB-of-data")
	b.ReportMetric(peakSize/dataSize, "peak/data")
	driver.reportRounds(b, "rebuild")
	cancel()
	running.Wait()
	rebuilt := cluster.Get(follower)
	testutil.RequireNoError(b, rebuilt.ReadBarrier(b.Context()))
	rebuilt.recordCount = cluster.Get(leader).recordCount
	rebuilt.timeUniformReads(rebuilt.recordCount) // It fails if a record is missing.
	b.ReportMetric(0, "ns/op")
}
