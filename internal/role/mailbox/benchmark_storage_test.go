package mailbox_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/spf13/cobra"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/dbfiles"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var (
	fixtureDirectory = flag.String("fixtures", "", "a directory that keeps the benchmarks' populated databases between runs")
	isEvicting       = flag.Bool("evict", false, "drop the databases' files from the page cache every second, except for those of the last 10 s")
	storageCoreCount = flag.Int("cores", 1, "GOMAXPROCS during the measurements of BenchmarkStorage")
)

var fixtureRecordCounts = &recordCounts{400_000, 4_000_000}

func init() {
	flag.Var(fixtureRecordCounts, "records", "the record counts of the benchmarks' databases, as an ascending JSON array")
}

type recordCounts []int

func (c *recordCounts) String() string         { return fmt.Sprint(*c) }
func (c *recordCounts) Set(value string) error { return json.Unmarshal([]byte(value), c) }

// TestMain lets BenchmarkRestart run this binary as a node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		root := &cobra.Command{Use: "hush"}
		root.AddCommand(operatorcli.NewNodeCommand())
		os.Exit(cli.Execute(root))
	}
	m.Run()
}

// storedShard is one replica's state machine on disk. Each record has its own mailbox, which gives the most keys.
type storedShard struct {
	*pebblestate.State
	*loadGenerator
	b           *testing.B
	config      shardstate.Config
	recordCount int
	lastRound   uint64
}

// newStoredShard leaves State nil.
func newStoredShard(b *testing.B, recordCount int) storedShard {
	parameters := directory.NewDefaultParameters()
	trailerSize := franking.Layout{CommitmentBatch: int(parameters.CommitmentBatch)}.TrailerSize()
	layout := onion.Layout{RecordBodySize: int(parameters.RecordBodySize), RecordsPerReply: 1, TrailerSize: trailerSize}
	config := shardstate.Config{Shard: 1, Layout: layout, LifetimeRounds: 1 << 20, BatchBytes: 1_000_000}
	return storedShard{nil, newLoadGenerator(layout), b, config, recordCount, uint64(recordCount / burstMessageCount)}
}

func openShard(b *testing.B, path string, recordCount int) *storedShard {
	shard := newStoredShard(b, recordCount)
	shard.State = testutil.RequireValue(pebblestate.Open(path, pebblestate.Config{Apply: shard.config.Apply, ConfigureOptions: shard.config.ConfigureOptions}))
	return &shard
}

func (s *storedShard) applyCommand(command *shardstate.Command) {
	_, err := s.Apply(consensus.BootstrapIndex, hushpb.Marshal(command))
	testutil.RequireNoError(s.b, err)
}

// generateRound returns the builders of the commands that stage the next round, of writeCount writes.
func (s *storedShard) generateRound(writeCount int) []func() *shardstate.Command {
	s.startRound()
	s.lastRound++
	for range writeCount {
		s.addWrite(deriveAddress(chatClass, s.recordCount), 0)
		s.recordCount++
	}
	assignment := &hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: s.lastRound}, AddressPartitions: allPartitions}
	_, builders := s.config.SplitStageCommands(assignment, testutil.RequireValue(s.config.ParseInput(s.parts)))
	return builders
}

// storeRound stages and commits a round of writes, and returns the duration of the commit.
func (s *storedShard) storeRound() time.Duration {
	for _, buildCommand := range s.generateRound(burstMessageCount) {
		s.applyCommand(buildCommand())
	}
	if s.lastRound%8 == 0 { // The interval of a replica's checkpoints at this rate.
		testutil.RequireValue(s.Sync())
	}
	startTime := time.Now()
	s.applyCommand(newCommitCommand(s.lastRound))
	return time.Since(startTime)
}

// storeRoundsUntil has the effect of calls to storeRound, and generates rounds while it applies earlier ones.
func (s *storedShard) storeRoundsUntil(recordCount int) {
	rounds := make(chan [][]byte, 8)
	go func() {
		defer close(rounds)
		for s.recordCount < recordCount {
			var commands [][]byte
			for _, buildCommand := range s.generateRound(burstMessageCount) {
				commands = append(commands, hushpb.Marshal(buildCommand()))
			}
			rounds <- append(commands, hushpb.Marshal(newCommitCommand(s.lastRound)))
		}
	}()
	var syncs sync.WaitGroup
	defer syncs.Wait()
	roundCount := 0
	for commands := range rounds {
		for _, command := range commands {
			testutil.RequireValue(s.Apply(consensus.BootstrapIndex, command))
		}
		if roundCount++; roundCount%8 == 0 {
			syncs.Wait()
			syncs.Go(func() { testutil.RequireValue(s.Sync()) })
		}
	}
}

// timeReads returns the duration of the reads that addReads generates.
func (s *storedShard) timeReads(addReads func()) time.Duration {
	s.startRound()
	addReads()
	var results dataflow.Parts
	input, startTime := testutil.RequireValue(s.config.ParseInput(s.parts)), time.Now()
	testutil.RequireNoError(s.b, s.View(func(source pebble.Reader) error {
		return kv.Read(source, func(reader *kv.Reader) { results = s.config.ComputeResults(reader, s.lastRound, input, nil) })
	}))
	defer s.checkResults(s.b, results)
	return time.Since(startTime)
}

func (s *storedShard) timeUniformReads(recordCount int) time.Duration {
	return s.timeReads(func() {
		for range burstMessageCount {
			s.addRead(deriveAddress(chatClass, s.random.IntN(recordCount)), 0, true)
		}
	})
}

// populateFixtures returns a directory with a database for each of fixtureRecordCounts. Each extends the previous one.
func populateFixtures(b *testing.B) string {
	root := cmp.Or(*fixtureDirectory, b.TempDir())
	for index, recordCount := range *fixtureRecordCounts {
		path := filepath.Join(root, fmt.Sprint(recordCount))
		if _, err := os.Stat(path); err == nil {
			continue
		}
		initialCount := 0
		if index > 0 {
			initialCount = (*fixtureRecordCounts)[index-1]
			cloneFixture(b, root, initialCount, path)
		}
		shard := openShard(b, path, initialCount)
		shard.storeRoundsUntil(recordCount)
		testutil.RequireNoError(b, shard.Close())
	}
	return root
}

func cloneFixture(b *testing.B, root string, recordCount int, destination string) {
	dbfiles.CloneDatabase(b, filepath.Join(root, fmt.Sprint(recordCount)), destination)
}

// startEviction implements -evict for directories.
func startEviction(b *testing.B, directories ...string) {
	if *isEvicting {
		dbfiles.StartEviction(b, directories...)
	}
}

// BenchmarkStorage measures how one replica's costs grow with its record count. An op is a round of
// writes, then realistic reads, then uniformly random reads.
func BenchmarkStorage(b *testing.B) {
	root := populateFixtures(b)
	for _, recordCount := range slices.Repeat(*fixtureRecordCounts, 3) {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			path := b.TempDir()
			cloneFixture(b, root, recordCount, path)
			startEviction(b, path)
			startTime := time.Now()
			shard := openShard(b, path, recordCount)
			defer shard.Close()
			openTime := time.Since(startTime)
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(*storageCoreCount))
			var commitTime, realisticTime, uniformTime time.Duration
			for b.Loop() {
				commitTime += shard.storeRound()
				realisticTime += shard.timeReads(func() {
					shard.addRealisticReads(burstMessageCount, shard.recordCount, func(number int) messageLocation { return messageLocation{address: deriveAddress(chatClass, number)} })
				})
				uniformTime += shard.timeUniformReads(recordCount)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			for unit, total := range map[string]time.Duration{"µs/commit": commitTime, "µs/realistic-read": realisticTime, "µs/uniform-read": uniformTime} {
				b.ReportMetric(total.Seconds()*1e6/float64(b.N*burstMessageCount), unit)
			}
			b.ReportMetric(openTime.Seconds()*1000, "ms-to-open")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		})
	}
}

// BenchmarkRestart kills a mailbox node of a running network of processes. An op is the time from its start until it
// is ready, which includes recovery and catching up with its groups.
func BenchmarkRestart(b *testing.B) {
	root := populateFixtures(b)
	for _, recordCount := range slices.Repeat(*fixtureRecordCounts, 3) {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			cluster := testutil.RequireValue(localcluster.Create(b.TempDir(), provision.TestNetwork{}, localcluster.Options{Attached: true}))
			defer func() { testutil.RequireNoError(b, cluster.Stop()) }()
			replicas := cluster.Store.Topology(directory.Mailbox).FindShard(1).Replicas
			var path string
			for _, name := range replicas {
				path = filepath.Join(cluster.GetDataDirectory(name), role.ShardGroup(1).Name, "state")
				cloneFixture(b, root, recordCount, path)
				resetHead(b, path)
			}
			// The offset puts the network's rounds after the fixture's.
			testutil.RequireNoError(b, errors.Join(cluster.SetClockOffset(time.Hour), cluster.Start(), cluster.WaitReady(b.Context())))
			var seconds []float64
			for b.Loop() {
				name := replicas[len(seconds)%len(replicas)]
				testutil.RequireNoError(b, errors.Join(cluster.WaitReady(b.Context()), cluster.KillNode(name)))
				startTime := time.Now()
				testutil.RequireNoError(b, cluster.StartNode(name))
				if !testutil.PollUntil(time.Minute, 2*time.Millisecond, func() bool {
					return testutil.RequireValue(cluster.GetNodeStatus(b.Context(), name)).State == localcluster.StateReady
				}) {
					b.Fatalf("node %s is not ready a minute after its start", name)
				}
				seconds = append(seconds, time.Since(startTime).Seconds())
			}
			testutil.RequireNoError(b, cluster.Stop())
			shard := openShard(b, path, recordCount)
			defer shard.Close()
			shard.timeUniformReads(recordCount) // It fails if the replica has discarded the fixture.
			b.ReportMetric(0, "ns/op")
			reportPercentiles(b, "to-ready", seconds)
		})
	}
}

// resetHead removes a fixture's decisions, which a new network's control group has not made.
func resetHead(b *testing.B, path string) {
	state, err := pebblestate.Open(path, pebblestate.Config{
		ConfigureOptions: shardstate.Config{LifetimeRounds: 1 << 20}.ConfigureOptions,
		Apply: func(batch *pebble.Batch, _ uint64, _ []byte) ([]byte, error) {
			return nil, kv.Write(batch, func(writer kv.Writer) { statehead.Store(writer, new(shardstate.Head)) })
		},
	})
	testutil.RequireNoError(b, err)
	_, err = state.Apply(consensus.BootstrapIndex, nil)
	testutil.RequireNoError(b, errors.Join(err, state.Close()))
}
