package mailbox_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/mailbox/shardstate"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// generateLoad returns count writes to new mailboxes, numbered from storedCount, and readCount
// reads of uniformly random earlier ones.
func generateLoad(m *mailboxtest.Model, random *rand.Rand, storedCount, count, readCount int) dataflow.Parts {
	var operations []mailboxtest.Operation
	for number := range count {
		operations = append(operations, m.GenerateWrite(random, sha256.Sum256(fmt.Append(nil, storedCount+number)), random.Uint32N(4)))
	}
	for range readCount {
		address := sha256.Sum256(fmt.Append(nil, random.IntN(max(storedCount, 1))))
		operations = append(operations, mailboxtest.Operation{Operation: onion.Operation{Kind: onion.OperationRead, Address: address}})
	}
	return m.SelectParts(operations, allPartitions)
}

// BenchmarkRound measures one replicated shard, from the exit's output to the indexes and to the results.
func BenchmarkRound(b *testing.B) {
	for _, load := range []struct{ writeCount, readCount int }{{10, 10}, {4000, 4000}, {16_000, 16_000}, {200_000, 0}} {
		b.Run(fmt.Sprintf("writes=%d/reads=%d", load.writeCount, load.readCount), func(b *testing.B) {
			h := startHarness(b, 1)
			h.runRounds(1)
			var indexTime, resultTime time.Duration
			for iteration := 0; b.Loop(); iteration++ {
				parts := generateLoad(h.Model, h.random, iteration*load.writeCount, load.writeCount, load.readCount)
				getStartTime := sync.OnceValue(time.Now)
				plan := h.openRound(func(_ context.Context, _ *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
					getStartTime()
					return parts[partition:], nil
				})
				h.waitForDecision(plan, true)
				indexTime += time.Since(getStartTime())
				if elements, err := h.fetchResults(plan, 1); len(elements) != load.writeCount+load.readCount {
					b.Fatalf("%d results, error %v", len(elements), err)
				}
				resultTime += time.Since(getStartTime())
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(indexTime.Seconds()*1000/float64(b.N), "ms-to-indexes")
			b.ReportMetric(resultTime.Seconds()*1000/float64(b.N), "ms-to-results")
		})
	}
}

// unsyncedFS omits fsync, whose latency depends on the disk's other users and not on the record count.
type (
	unsyncedFS   struct{ vfs.FS }
	unsyncedFile struct{ vfs.File }
)

func (u unsyncedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := u.FS.Create(path, category)
	return unsyncedFile{file}, err
}

func (u unsyncedFS) OpenDir(path string) (vfs.File, error) {
	file, err := u.FS.OpenDir(path)
	return unsyncedFile{file}, err
}

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return false, nil }

// BenchmarkStorage measures how one replica's costs grow with its record count. It fills two databases, and then
// opens and reads them alternately. An op is a round of uniformly random reads on one core.
func BenchmarkStorage(b *testing.B) {
	const roundSize, runCount = 16_000, 3
	parameters := directory.NewDefaultParameters()
	trailerSize := franking.Layout{CommitmentBatch: int(parameters.CommitmentBatch)}.TrailerSize()
	layout := onion.Layout{RecordBodySize: int(parameters.RecordBodySize), RecordsPerReply: 1, TrailerSize: trailerSize}
	config := shardstate.Config{Shard: 1, Layout: layout, LifetimeRounds: 1 << 20, BatchBytes: 1 << 20}
	root, generator, random := b.TempDir(), mailboxtest.NewModel(b, layout, 0, nil), rand.New(rand.NewPCG(1, 2))
	openState := func(b *testing.B, roundCount int) *pebblestate.State {
		state, err := pebblestate.Open(filepath.Join(root, fmt.Sprint(roundCount)), pebblestate.Config{
			Apply: config.Apply,
			ConfigureOptions: func(options *pebble.Options) {
				shardstate.ConfigureOptions(options)
				options.FS = unsyncedFS{vfs.Default}
			},
		})
		testutil.RequireNoError(b, err)
		return state
	}
	roundCounts := []int{25, 250}
	for _, roundCount := range roundCounts {
		state := openState(b, roundCount)
		for round := range roundCount {
			storeRound(b, state, config, uint64(round+1), generateLoad(generator, random, round*roundSize, roundSize, 0))
		}
		testutil.RequireNoError(b, state.Close())
	}
	for _, roundCount := range slices.Repeat(roundCounts, runCount) {
		b.Run(fmt.Sprintf("records=%d", roundCount*roundSize), func(b *testing.B) {
			openStart := time.Now()
			state := openState(b, roundCount)
			defer state.Close()
			openTime := time.Since(openStart)
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			var readTime time.Duration
			for b.Loop() {
				input, err := config.ParseInput(generateLoad(generator, random, roundCount*roundSize, 0, roundSize))
				testutil.RequireNoError(b, err)
				readStart := time.Now()
				testutil.RequireNoError(b, state.View(func(source pebble.Reader) error {
					return kv.Read(source, func(reader *kv.Reader) {
						for _, part := range config.ComputeResults(reader, uint64(roundCount), input, nil) {
							if slices.ContainsFunc(part.Elements, func(result []byte) bool { return len(result) < trailerSize }) {
								b.Error("a result holds no record")
							}
						}
					})
				}))
				readTime += time.Since(readStart)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(readTime.Seconds()*1e6/float64(b.N*roundSize), "µs/read")
			b.ReportMetric(openTime.Seconds()*1000, "ms-to-open")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		})
	}
}

// storeRound stages and commits a round.
func storeRound(b *testing.B, state *pebblestate.State, config shardstate.Config, round uint64, parts dataflow.Parts) {
	input, err := config.ParseInput(parts)
	testutil.RequireNoError(b, err)
	_, builders := config.SplitStageCommands(&hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: round}, AddressPartitions: allPartitions}, input)
	var commands [][]byte
	for _, buildCommand := range builders {
		commands = append(commands, hushpb.Marshal(buildCommand()))
	}
	decide := &hushpb.MailboxShardCommand_Decide{Decisions: []*hushpb.Decision{{Round: round, Committed: true, MailboxShards: []uint32{1}}}}
	for _, command := range append(commands, hushpb.Marshal(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Decide_{Decide: decide}})) {
		_, err := state.Apply(round, command)
		testutil.RequireNoError(b, err)
	}
}
