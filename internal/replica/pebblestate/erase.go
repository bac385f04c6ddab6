package pebblestate

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// erasureRangeSize is about the most bytes of tables in one step of EraseDeleted. Other compactions run between steps.
var erasureRangeSize uint64 = 128 << 20

// A keyRange includes both bounds, as pebble.DB.Compact does.
type keyRange struct {
	start, end []byte
	size       uint64 // of its tables, without their blob files
}

// EraseDeleted implements replica.DurableStateMachine. Pebble drops an old value only when a compaction meets it together
// with its replacement or tombstone, so this compacts every level into the last, one key range at a time. It rewrites
// only the tables that changes overlap, and copies no blob file. Old files are unlinked in the background.
//
// A blob file is deleted with its last value. A role that separates values must therefore keep those that expire at
// different times in different tables, with a pebble.SpanPolicyFunc.
func (s *State) EraseDeleted(ctx context.Context, throttle func(byteCount int) error) error {
	return s.useDatabase(func(db *database) error {
		if err := db.flush(); err != nil {
			return err
		}
		levels, err := db.SSTables()
		if err != nil {
			return err
		}
		var lastSequence pebble.SeqNum
		tables := slices.Concat(levels...)
		for _, table := range tables {
			lastSequence = max(lastSequence, table.LargestSeqNum)
		}
		for _, keys := range splitKeySpace(tables) {
			if err := db.eraseRange(ctx, keys, lastSequence); err != nil {
				return err
			}
			if err := throttle(int(keys.size)); err != nil {
				return err
			}
		}
		return nil
	})
}

// splitKeySpace returns adjacent ranges that cover tables, which it sorts.
func splitKeySpace(tables []pebble.SSTableInfo) (ranges []keyRange) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	next := keyRange{start: []byte{}}
	for index, table := range tables {
		next.size += table.Size
		next.end = append(slices.Clip(table.Largest.UserKey), 0)
		if (next.size >= erasureRangeSize || index == len(tables)-1) && bytes.Compare(next.start, next.end) < 0 {
			ranges, next = append(ranges, next), keyRange{start: next.end}
		}
	}
	return ranges
}

// eraseRange erases what the writes up to lastSequence have made obsolete in keys.
func (db *database) eraseRange(ctx context.Context, keys keyRange, lastSequence pebble.SeqNum) error {
	if err := db.compactRange(ctx, keys); err != nil {
		return err
	}
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(keys.start, keys.end), pebble.WithProperties())
	if err != nil {
		return err
	}
	// A table can reach the last level with tombstones, which hold deleted keys, or with the values that a view needed.
	// Pebble rewrites it only if a newer table overlaps it.
	hasRewrittenKey := false
	for _, table := range slices.Concat(levels...) {
		if table.SmallestSeqNum <= lastSequence && (table.Virtual || table.Properties.NumDeletions > 0 || table.Properties.SnapshotPinnedKeys > 0) {
			hasRewrittenKey = true
			if err := db.rewriteKey(slices.MaxFunc([][]byte{table.Smallest.UserKey, keys.start}, bytes.Compare)); err != nil {
				return err
			}
		}
	}
	if !hasRewrittenKey {
		return nil
	}
	return db.compactRange(ctx, keys)
}

// rewriteKey writes the current value of key, or its absence, again.
func (db *database) rewriteKey(key []byte) error {
	db.writeMutex.Lock()
	defer db.writeMutex.Unlock()
	batch := db.NewBatch()
	value, err := getValue(db, key)
	if errors.Is(err, pebble.ErrNotFound) {
		err = batch.Delete(key, nil)
	} else if err == nil {
		err = batch.Set(key, value, nil)
	}
	if err := db.checkError(err); err != nil {
		return err
	}
	return db.commitBatch(batch)
}

// compactRange first waits for the open views, whose values Pebble would keep. It also returns if the database fails,
// which ends the scheduling of compactions.
func (db *database) compactRange(ctx context.Context, keys keyRange) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(db.failure, cancel)()
	if err := db.waitForOpenViews(ctx); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil && db.failure.Err() == nil {
		return err
	}
	// Pebble v2.1.7 keeps a canceled compaction that it has picked, and panics if it is then scheduled. So ctx ends only the wait.
	return db.runWriteUntil(ctx, func() error { return db.Compact(db.scheduling, keys.start, keys.end, false) })
}
