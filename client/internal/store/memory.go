package store

import (
	"bytes"
	"iter"
	"slices"

	"github.com/google/btree"
)

type item struct{ key, value []byte }

// memoryStore keeps its committed contents after Close, so that a test can open a client on it again.
type memoryStore struct {
	items *btree.BTreeG[item]
	// undoLog holds the value that each uncommitted write replaced. A nil value means absent.
	undoLog []item
}

// NewMemory returns an empty store that never fails.
func NewMemory() Store {
	isLess := func(a, b item) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &memoryStore{items: btree.NewG(8, isLess)}
}

func (s *memoryStore) Get(key []byte) []byte {
	found, _ := s.items.Get(item{key: key})
	return found.value
}

func (s *memoryStore) Put(key, value []byte) {
	previous, _ := s.items.ReplaceOrInsert(item{key, value})
	s.undoLog = append(s.undoLog, item{key, previous.value})
}

func (s *memoryStore) Delete(key []byte) {
	if previous, ok := s.items.Delete(item{key: key}); ok {
		s.undoLog = append(s.undoLog, previous)
	}
}

func (s *memoryStore) Scan(span Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if !span.IsDescending {
			s.items.AscendRange(item{key: span.Start}, item{key: span.End}, func(i item) bool { return yield(i.key, i.value) })
			return
		}
		s.items.DescendLessOrEqual(item{key: span.End}, func(i item) bool {
			return bytes.Equal(i.key, span.End) || bytes.Compare(i.key, span.Start) >= 0 && yield(i.key, i.value)
		})
	}
}

func (s *memoryStore) Commit() error {
	s.undoLog = nil
	return nil
}

func (s *memoryStore) Close() error {
	for _, previous := range slices.Backward(s.undoLog) {
		if previous.value == nil {
			s.items.Delete(previous)
		} else {
			s.items.ReplaceOrInsert(previous)
		}
	}
	s.undoLog = nil
	return nil
}
