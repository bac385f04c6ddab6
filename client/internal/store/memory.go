package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/google/btree"
)

type item struct {
	// prefix is the first 8 bytes of key, padded with zeros. It decides most comparisons without a cache miss.
	prefix     uint64
	key, value []byte
}

func newItem(key, value []byte) item {
	var prefix [8]byte
	copy(prefix[:], key)
	return item{binary.BigEndian.Uint64(prefix[:]), key, value}
}

func isLess(a, b item) bool {
	return a.prefix < b.prefix || a.prefix == b.prefix && bytes.Compare(a.key, b.key) < 0
}

// memoryStore keeps its committed contents after Close, so that a test can open a client on it again.
type memoryStore struct {
	items *btree.BTreeG[item]
	// undoLog is nil, or holds the value that each uncommitted write replaced. A nil value means absent.
	undoLog *[]item
}

var undoLogPool = sync.Pool{New: func() any { return new([]item) }}

// treeDegree lets one node hold the up to 63 items of a small profile, which saves a level of cache misses.
const treeDegree = 32

// NewMemory returns an empty store that never fails.
func NewMemory() Store { return &memoryStore{items: btree.NewG(treeDegree, isLess)} }

func (s *memoryStore) Get(key []byte) []byte {
	found, _ := s.items.Get(newItem(key, nil))
	return found.value
}

func (s *memoryStore) Put(key, value []byte) {
	previous, _ := s.items.ReplaceOrInsert(newItem(key, value))
	s.appendUndo(newItem(key, previous.value))
}

func (s *memoryStore) Delete(key []byte) {
	if previous, ok := s.items.Delete(newItem(key, nil)); ok {
		s.appendUndo(previous)
	}
}

func (s *memoryStore) appendUndo(previous item) {
	if s.undoLog == nil {
		s.undoLog = undoLogPool.Get().(*[]item)
	}
	*s.undoLog = append(*s.undoLog, previous)
}

func (s *memoryStore) Scan(span Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if !span.IsDescending {
			s.items.AscendRange(newItem(span.Start, nil), newItem(span.End, nil), func(i item) bool { return yield(i.key, i.value) })
			return
		}
		s.items.DescendLessOrEqual(newItem(span.End, nil), func(i item) bool {
			return bytes.Equal(i.key, span.End) || bytes.Compare(i.key, span.Start) >= 0 && yield(i.key, i.value)
		})
	}
}

func (s *memoryStore) Commit() error {
	if s.undoLog != nil {
		*s.undoLog = slices.Delete(*s.undoLog, 0, len(*s.undoLog))
		undoLogPool.Put(s.undoLog)
		s.undoLog = nil
	}
	return nil
}

func (s *memoryStore) Close() error {
	if s.undoLog == nil {
		return nil
	}
	for _, previous := range slices.Backward(*s.undoLog) {
		if previous.value == nil {
			s.items.Delete(previous)
		} else {
			s.items.ReplaceOrInsert(previous)
		}
	}
	return s.Commit()
}
