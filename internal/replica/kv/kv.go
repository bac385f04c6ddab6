// Package kv gives state machines a compact interface to Pebble. The first byte of a key is its table.
//
// Errors are sticky, as in bufio.Writer: after the first one, reads find nothing and writes do
// nothing, and Read or Write returns it. The caller must then discard whatever it computed.
package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// NumberKeySize is the size of a key from BuildKey without its suffixes.
const NumberKeySize = 1 + 8

// These tune RunParallel. journal/thirty-days.md has the measurements.
const (
	// A lookup may wait for the disk, so each core gets several workers, until their number fills the disk's queue.
	workersPerCore, diskQueueDepth = 4, 32
	// minItemsPerWorker keeps the setup cost of a worker's iterators small.
	minItemsPerWorker = 32
	// itemsPerTask is small because the items that need the disk are often adjacent.
	itemsPerTask = 16
)

// BuildKey returns a key that sorts by table, then by number, then by the suffixes.
func BuildKey(table byte, number uint64, suffixes ...[]byte) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), table), number)
	for _, suffix := range suffixes {
		key = append(key, suffix...)
	}
	return key
}

// ParseKey is the inverse of BuildKey.
func ParseKey(key []byte) (number uint64, suffix []byte) {
	return binary.BigEndian.Uint64(key[1:]), key[NumberKeySize:]
}

// Reader reads from a snapshot or a batch. It is not safe for concurrent use: see RunParallel.
type Reader struct {
	source pebble.Reader
	// sourceMutex serializes NewIter: a batch's iterators may be used, but not created, concurrently.
	sourceMutex *sync.Mutex
	lookups     []*tableLookup
	err         error
}

// tableLookup serves Get for one table. Unlike pebble.Reader.Get, an iterator keeps its files and blocks between
// nearby keys.
type tableLookup struct {
	options  pebble.IterOptions // bounded by the table
	iterator *pebble.Iterator
	// isStale is true if iterator does not see the batch's latest writes.
	isStale bool
}

// Read calls read with a Reader on source, and returns the first error.
func Read(source pebble.Reader, read func(*Reader)) error {
	reader := &Reader{source: source, sourceMutex: new(sync.Mutex)}
	read(reader)
	reader.closeLookups()
	return reader.err
}

// SetError records err, unless it is nil or another error came first.
func (r *Reader) SetError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *Reader) closeLookups() {
	for _, lookup := range r.lookups {
		r.SetError(lookup.iterator.Close())
	}
}

func (r *Reader) getLookupIterator(table byte) *pebble.Iterator {
	for _, lookup := range r.lookups {
		if lookup.options.LowerBound[0] == table {
			if lookup.isStale {
				lookup.iterator.SetOptions(&lookup.options)
				lookup.isStale = false
			}
			return lookup.iterator
		}
	}
	r.sourceMutex.Lock()
	defer r.sourceMutex.Unlock()
	// Each erasure moves every key to the last level, and many lookups are for absent keys.
	options := pebble.IterOptions{LowerBound: []byte{table}, UpperBound: []byte{table + 1}, UseL6Filters: true}
	iterator, err := r.source.NewIter(&options)
	if r.SetError(err); err == nil {
		r.lookups = append(r.lookups, &tableLookup{options: options, iterator: iterator})
	}
	return iterator
}

// Get returns the value of key, or nil if it is absent. The value is valid until the next Get or write.
// Ascending keys are fastest.
func (r *Reader) Get(key []byte) []byte {
	iterator := r.getLookupIterator(key[0])
	if r.err != nil {
		return nil
	}
	// With the default comparer, a key's prefix is the whole key.
	if isAtKey := iterator.Valid() && bytes.Equal(iterator.Key(), key); !isAtKey && !iterator.SeekPrefixGE(key) {
		r.SetError(iterator.Error())
		return nil
	}
	value, err := iterator.ValueAndErr()
	if r.SetError(err); value == nil && err == nil {
		return []byte{}
	}
	return value
}

// GetMessage decodes the value of key into message, and reports whether the key exists.
func (r *Reader) GetMessage(key []byte, message proto.Message) bool {
	value := r.Get(key)
	r.SetError(proto.Unmarshal(value, message))
	return value != nil
}

// Scan yields each key in [start, end) and a function that loads its value. Both are valid for one
// iteration. The scan does not see writes made during it.
func (r *Reader) Scan(start, end []byte) iter.Seq2[[]byte, func() []byte] {
	return r.scanRange(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

// ScanBackward is Scan in descending order.
func (r *Reader) ScanBackward(start, end []byte) iter.Seq2[[]byte, func() []byte] {
	return r.scanRange(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (r *Reader) scanRange(start, end []byte, seekFirst, seekNext func(*pebble.Iterator) bool) iter.Seq2[[]byte, func() []byte] {
	return func(yield func([]byte, func() []byte) bool) {
		if r.err != nil || bytes.Compare(start, end) >= 0 {
			return
		}
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			r.SetError(err)
			return
		}
		loadValue := func() []byte {
			value, err := iterator.ValueAndErr()
			r.SetError(err)
			return value
		}
		for isValid := seekFirst(iterator); isValid && r.err == nil && yield(iterator.Key(), loadValue); {
			isValid = seekNext(iterator)
		}
		r.SetError(iterator.Close())
	}
}

// RunParallel splits items into contiguous ranges and processes them concurrently. Concurrent calls get
// different Readers, on which they may call only Get.
func RunParallel[T any](r *Reader, items []T, process func(*Reader, []T)) {
	coreCount := runtime.GOMAXPROCS(0)
	maxWorkerCount := max(coreCount, min(workersPerCore*coreCount, diskQueueDepth))
	workerErrors := make([]error, min(maxWorkerCount, (len(items)+minItemsPerWorker-1)/minItemsPerWorker))
	var claimedCount atomic.Int64
	claimTask := func() []T {
		end := int(claimedCount.Add(itemsPerTask))
		return items[min(end-itemsPerTask, len(items)):min(end, len(items))]
	}
	runWorker := func(index int) {
		reader := &Reader{source: r.source, sourceMutex: r.sourceMutex, err: r.err}
		for task := claimTask(); len(task) > 0; task = claimTask() {
			process(reader, task)
		}
		reader.closeLookups()
		workerErrors[index] = reader.err
	}
	var workers sync.WaitGroup
	for index := range workerErrors {
		if index < len(workerErrors)-1 {
			workers.Go(func() { runWorker(index) })
		} else {
			runWorker(index)
		}
	}
	workers.Wait()
	r.SetError(cmp.Or(workerErrors...))
}

// Writer adds to an indexed batch, and reads its own writes.
type Writer struct {
	*Reader
	batch *pebble.Batch
}

// Write calls write with a Writer on batch, and returns the first error.
func Write(batch *pebble.Batch, write func(Writer)) error {
	return Read(batch, func(reader *Reader) { write(Writer{reader, batch}) })
}

func (w Writer) invalidateLookups() {
	for _, lookup := range w.lookups {
		lookup.isStale = true
	}
}

// Set stores value. Neither argument may be a result of Get.
func (w Writer) Set(key, value []byte) {
	if w.invalidateLookups(); w.err == nil {
		w.err = w.batch.Set(key, value, nil)
	}
}

// Append adds suffix to the value of key, which need not exist, without reading it.
func (w Writer) Append(key, suffix []byte) {
	if w.invalidateLookups(); w.err == nil {
		w.err = w.batch.Merge(key, suffix, nil) // Pebble's default merger concatenates.
	}
}

// Delete removes key.
func (w Writer) Delete(key []byte) {
	if w.invalidateLookups(); w.err == nil {
		w.err = w.batch.Delete(key, nil)
	}
}

// DeleteRange removes the keys in [start, end).
func (w Writer) DeleteRange(start, end []byte) {
	if w.invalidateLookups(); w.err == nil && bytes.Compare(start, end) < 0 {
		w.err = w.batch.DeleteRange(start, end, nil)
	}
}
