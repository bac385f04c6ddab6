// Package store is the client's transactional, ordered key-value store. It has two backends: an
// encrypted SQLite file, and memory. Neither is safe for concurrent use.
//
// A profile's directory holds:
//
//	profile.key         version 2 || salt (16) || the database key, encrypted under Argon2id of the NFC passphrase || CRC-32
//	profile.db          SQLite, with every page checksummed and encrypted with Adiantum. client/internal/schema/tables.go lists the keys
//	profile.lock        admits one process at a time
//	profile.unfinished  an empty marker, with which a join or a restore continues the store, or moves it to unfinished-*/
//	profile.damaged     an empty marker, with which a restore moves the store to damaged-*/
//	moving.backup       the backup of a move, until the store is deleted
//	moved.backup        the same from then on
//
// Values are CBOR. Two copies of profile.db show which pages changed between them.
package store

import (
	"bytes"
	"errors"
	"iter"
)

// Errors of Open.
var (
	ErrNotFound        = errors.New("no profile exists")
	ErrLocked          = errors.New("the profile is in use by another process")
	ErrWrongPassphrase = errors.New("wrong passphrase")
	// ErrDamaged may also come from any later Commit.
	ErrDamaged = errors.New("the profile is damaged")

	errEmptyPassphrase = errors.New("the passphrase is empty")
)

// Store always has one open transaction, which sees its own writes.
//
// Errors are sticky. After the first, reads return nothing, writes do nothing, and every Commit
// returns that error. The failed transaction is then either wholly durable or wholly lost, so the
// caller must close the store and recover by opening it again.
type Store interface {
	// Get returns the value of key, or nil. The caller must not modify it.
	Get(key []byte) []byte
	// Put sets key to the non-empty value. It may retain both slices, so nobody may modify them.
	Put(key, value []byte)
	Delete(key []byte)
	// Scan yields the keys in span with their values. The caller must not modify them, and must not
	// call Put or Delete until the iteration ends.
	Scan(span Span) iter.Seq2[[]byte, []byte]
	// Commit makes the writes since the previous Commit durable, atomically.
	Commit() error
	// Close discards uncommitted writes.
	Close() error
}

// Span selects the keys from Start, inclusive, to End, exclusive.
type Span struct {
	Start, End   []byte
	IsDescending bool
}

// SelectPrefix returns the ascending span of the keys that start with prefix, which must hold a byte below 0xff.
func SelectPrefix(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{Start: prefix, End: end}
}
