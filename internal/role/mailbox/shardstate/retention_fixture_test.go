package shardstate

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role/mailbox/bloblog"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// One of 4 shards has 60 million records a day over 4, and 8,000 messages and 2,000 reports a second over 4 at the peak.
const (
	usualRoundRecordCount = 88
	peakRoundRecordCount  = 2000
	// The fixture begins with peakRoundCount rounds of the peak, so a run expires records as fast as it writes them.
	peakRoundCount  = 1000
	peakRecordCount = peakRoundCount * peakRoundRecordCount
	// A block is blockMailboxCount consecutive mailboxes. It has the first record of each, and then the second.
	blockMailboxCount = 4000
	blockRecordCount  = 2 * blockMailboxCount
	peakBlockCount    = peakRecordCount / blockRecordCount
	// tableSize is the size at which a shard ends a table, or flushes a blob file.
	tableSize         = 32 << 20
	tableMailboxCount = 800_000
	// addressMultiplier is a prime above every mailbox count.
	addressMultiplier = 2_654_435_761
)

// retentionFixture describes a shard that has stored records for their whole lifetime. Records and mailboxes are numbered by age.
// It has the real keys and number of files, but only the values that a run reads: those of the peak, of one page of mailboxes
// in each block, and of the last day's mailboxes. The other values are empty.
type retentionFixture struct {
	Config
	blockCount uint64
}

func newRetentionFixture(recordCount uint64) retentionFixture {
	parameters := directory.NewDefaultParameters()
	trailerSize := franking.Layout{CommitmentBatch: int(parameters.CommitmentBatch)}.TrailerSize()
	f := retentionFixture{blockCount: recordCount / blockRecordCount}
	lastRound := locateRecord(f.blockCount*blockRecordCount - 1).round
	f.Config = Config{
		Shard: 1, Layout: onion.Layout{RecordBodySize: int(parameters.RecordBodySize), RecordsPerReply: 1, TrailerSize: trailerSize},
		LifetimeRounds: lastRound, ReportRounds: lastRound, BatchBytes: 1_000_000, BatchKeys: 4096,
	}
	return f
}

func (f retentionFixture) countMailboxes() uint64 { return f.blockCount * blockMailboxCount }

func locateRecord(number uint64) position {
	if number < peakRecordCount {
		return position{round: 1 + number/peakRoundRecordCount, offset: number % peakRoundRecordCount}
	}
	number -= peakRecordCount
	return position{round: 1 + peakRoundCount + number/usualRoundRecordCount, offset: number % usualRoundRecordCount}
}

// findFirstRecentBlock returns the first block of the last day.
func (f retentionFixture) findFirstRecentBlock() uint64 { return f.blockCount * 29 / 30 }

// hasRecords reports whether the pages of a mailbox's records have their values.
func hasRecords(mailboxNumber uint64) bool {
	return mailboxNumber < peakRecordCount/2 || mailboxNumber%blockMailboxCount < recordsPerPage
}

func findMailbox(recordNumber uint64) uint64 {
	return recordNumber/blockRecordCount*blockMailboxCount + recordNumber%blockMailboxCount
}

// deriveAddress permutes the mailboxes over the address space, in a way that can be inverted to list them in key order.
func (f retentionFixture) deriveAddress(mailboxNumber uint64) address {
	derived := sha256.Sum256(binary.BigEndian.AppendUint64(nil, mailboxNumber))
	rank := mailboxNumber * addressMultiplier % f.countMailboxes()
	binary.BigEndian.PutUint64(derived[:], rank*(math.MaxUint64/f.countMailboxes()))
	return derived
}

func deriveWriteID(recordNumber uint64) (id writeID) {
	binary.BigEndian.PutUint64(id[:], recordNumber)
	return id
}

func (f retentionFixture) encodeMailbox(number uint64) (key, value []byte) {
	key = (&mailbox{address: f.deriveAddress(number)}).buildKey()
	if !hasRecords(number) && number/blockMailboxCount < f.findFirstRecentBlock() {
		return key, nil
	}
	first := number/blockMailboxCount*blockRecordCount + number%blockMailboxCount
	value = appendNumbers(make([]byte, 0, 64), 0, 2, locateRecord(first).round)
	for _, recordNumber := range []uint64{first, first + blockMailboxCount} {
		value = link{position: locateRecord(recordNumber), writeID: deriveWriteID(recordNumber)}.appendTo(value)
	}
	return key, value
}

func (f retentionFixture) encodePage(firstRecord uint64) []byte {
	if !hasRecords(findMailbox(firstRecord)) {
		return nil
	}
	page := make([]byte, recordsPerPage*f.getRecordSize())
	for offset := range uint64(recordsPerPage) {
		number, encoded := firstRecord+offset, page[int(offset)*f.getRecordSize():]
		derived, id := f.deriveAddress(findMailbox(number)), deriveWriteID(number)
		copy(encoded, derived[:])
		copy(encoded[writeIDOffset:], id[:])
	}
	return page
}

func (f retentionFixture) openState(path string, disk vfs.FS) *pebblestate.State {
	return testutil.RequireValue(pebblestate.Open(path, pebblestate.Config{Apply: f.Apply, ConfigureOptions: func(options *pebble.Options) {
		f.ConfigureOptions(options)
		options.FS, options.MaxOpenFiles = disk, *openFileCount
	}}))
}

func findDatabase(statePath string) string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(statePath, "pebble-*[0-9]")))[0]
}

// writeDatabase gives the state that follows a day of rounds after an erasure, which moves every key to the last level.
func (f retentionFixture) writeDatabase(tb testing.TB, path string) {
	testutil.RequireNoError(tb, f.openState(path, vfs.Default).Close())
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true, MemTableSize: 64 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Short spans end the files of empty pages where their size would have ended them.
	bloblog.Log{Table: pageTable, SpanRounds: uint64(tableSize / f.getRecordSize() / usualRoundRecordCount)}.ConfigureOptions(options)
	options.EnsureDefaults()
	db := testutil.RequireValue(pebble.Open(findDatabase(path), options))
	firstRecentBlock := f.findFirstRecentBlock()
	tablePaths := f.writeMailboxTables(path, options.MakeWriterOptions(6, db.TableFormat()), firstRecentBlock*blockMailboxCount)
	testutil.RequireNoError(tb, db.Ingest(tb.Context(), tablePaths))

	for block := range f.blockCount {
		if block == firstRecentBlock {
			testutil.RequireNoError(tb, db.Compact(tb.Context(), []byte{pageTable}, []byte{pageTable + 1}, false))
		}
		f.writeBlock(tb, db, block, block >= firstRecentBlock)
	}
	commitWrites(tb, db, func(writer kv.Writer) {
		statehead.Store(writer, &Head{LastDecision: &hushpb.Decision{Round: f.LifetimeRounds, Committed: true}})
	})
	testutil.RequireNoError(tb, db.Flush())
	testutil.RequireNoError(tb, db.Close())
}

func (f retentionFixture) writeBlock(tb testing.TB, db *pebble.DB, block uint64, hasMailboxes bool) {
	commitWrites(tb, db, func(writer kv.Writer) {
		for number := block * blockRecordCount; number < (block+1)*blockRecordCount; number += recordsPerPage {
			writer.Set(locateRecord(number).buildPageKey(), f.encodePage(number))
		}
		for number := block * blockMailboxCount; hasMailboxes && number < (block+1)*blockMailboxCount; number++ {
			writer.Set(f.encodeMailbox(number))
		}
	})
}

func commitWrites(tb testing.TB, db *pebble.DB, write func(kv.Writer)) {
	batch := db.NewBatch()
	defer batch.Close()
	testutil.RequireNoError(tb, kv.Write(batch, write))
	testutil.RequireNoError(tb, batch.Commit(pebble.NoSync))
}

// writeMailboxTables writes the mailboxes below endNumber in key order, and returns the paths of their tables.
func (f retentionFixture) writeMailboxTables(path string, options sstable.WriterOptions, endNumber uint64) []string {
	count := f.countMailboxes()
	inverse := new(big.Int).ModInverse(big.NewInt(addressMultiplier), new(big.Int).SetUint64(count)).Uint64()
	tablePaths := make([]string, (count+tableMailboxCount-1)/tableMailboxCount)
	parallel.RunTasks(len(tablePaths), func(index int) {
		tablePaths[index] = filepath.Join(path, fmt.Sprint(index, ".sst"))
		file := testutil.RequireValue(vfs.Default.Create(tablePaths[index], vfs.WriteCategoryUnspecified))
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		for rank := uint64(index) * tableMailboxCount; rank < min(uint64(index+1)*tableMailboxCount, count); rank++ {
			if number := rank * inverse % count; number < endNumber {
				testutil.PanicOnError(writer.Set(f.encodeMailbox(number)))
			}
		}
		testutil.PanicOnError(writer.Close())
	})
	return tablePaths
}
