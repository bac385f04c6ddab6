package database

import "hushmarket.example/hush/client/internal/store"

// Transient is a value that is needed only while a mailbox may retain the records of Round.
type Transient[T any] struct {
	Round uint64
	Value T
}

// PutTransient sets key to a Transient.
func PutTransient[T any](db *DB, key []byte, round uint64, value T) {
	db.PutValue(key, Transient[T]{round, value})
}

// FindTransient returns the Value of the Transient under key, or nil.
func FindTransient[T any](db *DB, key []byte) *T {
	var stored Transient[T]
	if !db.LoadValue(key, &stored) {
		return nil
	}
	return &stored.Value
}

// DeleteTransients deletes the values in span, all of which are Transients, whose Round is less than firstRetainedRound.
func (db *DB) DeleteTransients(span store.Span, firstRetainedRound uint64) {
	var expiredKeys [][]byte
	for key, encoded := range db.store.Scan(span) {
		var stored struct{ Round uint64 }
		if db.decodeValue(encoded, &stored) && stored.Round < firstRetainedRound {
			expiredKeys = append(expiredKeys, key)
		}
	}
	for _, key := range expiredKeys {
		db.Delete(key)
	}
}
