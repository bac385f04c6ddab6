package database

import (
	"fmt"
	"iter"
	"slices"

	"hushmarket.example/hush/client/internal/store"
)

// Get returns the value of key, or nil. It, Put, Delete and Scan have the contracts of [store.Store].
func (db *DB) Get(key []byte) []byte { return db.store.Get(key) }

// Put sets key to value.
func (db *DB) Put(key, value []byte) {
	db.hasWrites = true
	db.preserveValue(key)
	db.store.Put(key, value)
}

// Delete deletes key, if it exists.
func (db *DB) Delete(key []byte) {
	db.hasWrites = true
	db.preserveValue(key)
	db.store.Delete(key)
}

// HasWrites reports whether the transaction has called Put or Delete. The commit calls Put for each saved record.
func (db *DB) HasWrites() bool { return db.hasWrites }

// Scan yields the keys in span with their values.
func (db *DB) Scan(span store.Span) iter.Seq2[[]byte, []byte] { return db.store.Scan(span) }

// HasKey reports whether key has a value.
func (db *DB) HasKey(key []byte) bool { return db.store.Get(key) != nil }

// ListKeys returns the keys that start with prefix, in order.
func (db *DB) ListKeys(prefix []byte) (keys [][]byte) {
	for key := range db.store.Scan(store.SelectPrefix(prefix)) {
		keys = append(keys, key)
	}
	return keys
}

// DeletePrefix deletes the keys that start with prefix.
func (db *DB) DeletePrefix(prefix []byte) {
	for _, key := range db.ListKeys(prefix) {
		db.Delete(key)
	}
}

// PutValue sets key to the encoding of value.
func (db *DB) PutValue(key []byte, value any) { db.Put(key, store.Encode(value)) }

// LoadValue decodes the value of key into *value, and reports whether there is one. A malformed value stops db.
func (db *DB) LoadValue(key []byte, value any) bool {
	encoded := db.store.Get(key)
	return encoded != nil && db.decodeValue(encoded, value)
}

func (db *DB) decodeValue(encoded []byte, value any) bool {
	err := store.Decode(encoded, value)
	if err != nil {
		db.Stop(fmt.Errorf("the profile is corrupt: %w", err))
	}
	return err == nil
}

// ScanValues yields the decoded values in span.
func ScanValues[T any](db *DB, span store.Span) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, encoded := range db.store.Scan(span) {
			if value := new(T); !db.decodeValue(encoded, value) || !yield(value) {
				return
			}
		}
	}
}

// ListValues returns the decoded values of the keys that start with prefix, in order.
func ListValues[T any](db *DB, prefix []byte) []*T {
	return slices.Collect(ScanValues[T](db, store.SelectPrefix(prefix)))
}

// Record is a pointer to a struct that stays in memory, and whose exported fields are stored.
type Record interface{ GetKey() []byte }

// SaveRecord stores record as it is at the end of the transaction.
func (db *DB) SaveRecord(record Record) {
	if !db.IsDirty(record) {
		*db.dirtyRecords = append(*db.dirtyRecords, record)
	}
}

// DeleteRecord deletes record from the store, and cancels SaveRecord.
func (db *DB) DeleteRecord(record Record) {
	*db.dirtyRecords = slices.DeleteFunc(*db.dirtyRecords, func(dirty Record) bool { return dirty == record })
	db.Delete(record.GetKey())
}

// IsDirty reports whether the transaction will store record.
func (db *DB) IsDirty(record Record) bool { return slices.Contains(*db.dirtyRecords, record) }

// HasDirtyRecords reports whether the transaction will store any record.
func (db *DB) HasDirtyRecords() bool { return len(*db.dirtyRecords) > 0 }
