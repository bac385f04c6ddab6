package chunkstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role/mailbox/dbfiles"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/internal/testutil/usage"
	"hushmarket.example/hush/onion"
)

var (
	storedChunkCount = flag.Uint64("chunks", 1_000_000, "the number of whole chunks in the benchmark's store")
	indexEntryCount  = flag.Uint64("index-entries", 40_000_000, "the number of further index entries, which have no chunk")
)

const (
	// A round stores 250 chunks a second, and reads 250 of any age.
	roundChunkCount, roundReadCount = 125, 125
	// These equal the intervals of packages chunkstore and replica.
	roundsPerErasure, roundsPerCheckpoint = 120, 16
)

// retentionRun drives one replica's state machine as its leader does, without Raft. Chunks are numbered by age.
type retentionRun struct {
	Config
	state *pebblestate.State
}

func deriveChunk(number uint64) *Chunk {
	address := sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))
	return &Chunk{Address: address[:], Data: bytes.Repeat(address[:], onion.ChunkSize/len(address)+1)[:onion.ChunkSize]}
}

func (r retentionRun) applyCommand(command *Command) {
	testutil.RequireValue(r.state.Apply(1, hushpb.Marshal(command)))
}

func (r retentionRun) readState(read func(*kv.Reader)) {
	testutil.PanicOnError(r.state.View(func(source pebble.Reader) error { return kv.Read(source, read) }))
}

func buildStoreCommand(round uint64) *Command {
	store := &hushpb.ChunkCommand_Store{Round: round}
	for number := round * roundChunkCount; number < (round+1)*roundChunkCount; number++ {
		store.Chunks = append(store.Chunks, deriveChunk(number))
	}
	return &Command{Command: &hushpb.ChunkCommand_Store_{Store: store}}
}

// writeIndexEntries spreads entries evenly over the address space.
func writeIndexEntries(b *testing.B, path string, config Config) {
	const batchSize = 10_000
	var number uint64
	writeBatch := func(batch *pebble.Batch, _ uint64, _ []byte) ([]byte, error) {
		return nil, kv.Write(batch, func(writer kv.Writer) {
			for end := number + batchSize; number < end; number++ {
				address := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, number))
				binary.BigEndian.PutUint64(address[:], number*(math.MaxUint64 / *indexEntryCount))
				writer.Set(buildIndexKey(address[:]), address[:16])
			}
		})
	}
	state := testutil.RequireValue(pebblestate.Open(path, pebblestate.Config{Apply: writeBatch, ConfigureOptions: config.ConfigureOptions}))
	for range *indexEntryCount / batchSize {
		testutil.RequireValue(state.Apply(1, nil))
	}
	testutil.RequireNoError(b, state.Close())
}

// readChunks reads chunks from all rounds that are visible as of round asOf.
func (r retentionRun) readChunks(b *testing.B, asOf uint64) {
	expected, addresses := make([]*Chunk, roundReadCount), make([][]byte, roundReadCount)
	for index := range expected {
		expected[index] = deriveChunk(asOf*roundChunkCount - rand.Uint64N((r.LifetimeRounds-1)*roundChunkCount))
		addresses[index] = expected[index].Address
	}
	r.readState(func(reader *kv.Reader) {
		chunks := r.FindChunks(reader, addresses, asOf)
		if !slices.EqualFunc(chunks, expected, func(a, b *Chunk) bool { return bytes.Equal(a.Data, b.Data) }) {
			b.Errorf("the %d chunks that were found as of round %d differ from the %d stored", len(chunks), asOf, len(expected))
		}
	})
}

// eraseExpired returns the time of each command.
func (r retentionRun) eraseExpired(round uint64) (durations []time.Duration) {
	for {
		var isDue bool
		if r.readState(func(reader *kv.Reader) { isDue = HasRoundsBefore(reader, round) }); !isDue {
			return durations
		}
		startTime := time.Now()
		r.applyCommand(&Command{Command: &hushpb.ChunkCommand_EraseBeforeRound{EraseBeforeRound: round}})
		durations = append(durations, time.Since(startTime))
		time.Sleep(notify.ComputeTickDelay(directory.DefaultRoundInterval))
	}
}

// BenchmarkRetention times the rounds of a store in which as many chunks expire as arrive, with every file older than 10 s
// evicted from the page cache. An op is a round. docs/attachments.md has the command.
func BenchmarkRetention(b *testing.B) {
	path, config := b.TempDir(), Config{LifetimeRounds: *storedChunkCount / roundChunkCount}
	writeIndexEntries(b, path, config)
	r := retentionRun{config, testutil.RequireValue(pebblestate.Open(path, pebblestate.Config{Apply: config.Apply, ConfigureOptions: config.ConfigureOptions}))}
	defer func() { testutil.RequireNoError(b, r.state.Close()) }()
	round := uint64(1)
	for ; round <= r.LifetimeRounds; round++ {
		r.applyCommand(buildStoreCommand(round))
	}
	testutil.RequireNoError(b, r.state.EraseDeleted(b.Context(), func(int) error { return nil }))
	dbfiles.StartEviction(b, path)

	var storeTimes, readTimes, eraseTimes []time.Duration
	var background sync.WaitGroup
	var eraseMutex sync.Mutex
	scheduled, startCPUTime, startSize := time.Now(), usage.ReadCPUTime(), dbfiles.MeasureDirectory(path)
	for ; b.Loop(); round++ {
		command, asOf := buildStoreCommand(round), round-1
		scheduled = scheduled.Add(directory.DefaultRoundInterval)
		time.Sleep(time.Until(scheduled))
		if round%roundsPerErasure == 0 {
			background.Go(func() {
				eraseMutex.Lock()
				defer eraseMutex.Unlock()
				eraseTimes = append(eraseTimes, r.eraseExpired(asOf-r.LifetimeRounds)...)
			})
		}
		if round%roundsPerCheckpoint == 0 {
			background.Go(func() { testutil.RequireValue(r.state.Sync()) })
		}
		var reads sync.WaitGroup
		reads.Go(func() {
			r.readChunks(b, asOf)
			readTimes = append(readTimes, time.Since(scheduled))
		})
		r.applyCommand(command)
		storeTimes = append(storeTimes, time.Since(scheduled))
		reads.Wait()
	}
	background.Wait()
	usage.ReportPercentiles(b, "store", storeTimes)
	usage.ReportPercentiles(b, "read", readTimes)
	usage.ReportPercentiles(b, "erase", eraseTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((usage.ReadCPUTime()-startCPUTime).Seconds()*1000/float64(b.N), "cpu-ms/round")
	b.ReportMetric(startSize/1e9, "GB-before")
	b.ReportMetric(dbfiles.MeasureDirectory(path)/1e9, "GB-after")
}
