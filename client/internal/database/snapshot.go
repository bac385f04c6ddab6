package database

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/store"
)

// snapshotBatchSize is the size at which a batch takes no further item.
const snapshotBatchSize = 1 << 20

// Item is one key with its value.
type Item struct{ Key, Value []byte }

// Snapshot reads the store as it was at one moment, while transactions continue. It holds only the values that those replace.
type Snapshot struct {
	db *DB
	// span is the part that remains to be read.
	span store.Span
	// replaced holds the original value of each key of span that has been written since. It is nil if the key was absent.
	replaced map[string][]byte
	// stopCause is the cause with which db may have stopped, or nil.
	stopCause error
}

// OpenSnapshot requires the lock, and no transaction. The caller must call Close.
func (db *DB) OpenSnapshot(span store.Span, stopCause error) *Snapshot {
	snapshot := &Snapshot{db: db, span: span, replaced: map[string][]byte{}, stopCause: stopCause}
	db.snapshots = append(db.snapshots, snapshot)
	return snapshot
}

// preserveValue precedes each write of key.
func (db *DB) preserveValue(key []byte) {
	for _, s := range db.snapshots {
		isUnread := bytes.Compare(key, s.span.Start) >= 0 && bytes.Compare(key, s.span.End) < 0
		if _, isPreserved := s.replaced[string(key)]; isUnread && !isPreserved {
			s.replaced[string(key)] = db.store.Get(key)
		}
	}
}

// ReadBatch returns the next items in order, or none at the end. It takes the lock.
func (s *Snapshot) ReadBatch() (items []Item, err error) {
	s.db.View(func() {
		if s.db.err != s.stopCause && s.db.err != nil { //nolint:errorlint // Only that very cause leaves the store whole.
			err = s.db.err
			return
		}
		for len(items) == 0 && bytes.Compare(s.span.Start, s.span.End) < 0 {
			items = s.takeBatch()
		}
		err = s.db.store.Commit() // It returns the error of a failed read.
	})
	return items, err
}

func (s *Snapshot) takeBatch() (items []Item) {
	size, nextKey := 0, s.span.End
	for key, value := range s.db.store.Scan(s.span) {
		if _, isReplaced := s.replaced[string(key)]; !isReplaced {
			items = append(items, Item{key, value})
		}
		if size += len(key) + len(value); size >= snapshotBatchSize {
			nextKey = append(bytes.Clone(key), 0)
			break
		}
	}
	for key, value := range s.replaced {
		if key < string(nextKey) {
			if delete(s.replaced, key); value != nil {
				items = append(items, Item{[]byte(key), value})
			}
		}
	}
	s.span.Start = nextKey
	slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(a.Key, b.Key) })
	return items
}

// Close takes the lock.
func (s *Snapshot) Close() {
	s.db.View(func() {
		s.db.snapshots = slices.DeleteFunc(s.db.snapshots, func(other *Snapshot) bool { return other == s })
	})
}
