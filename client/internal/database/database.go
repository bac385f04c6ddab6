// Package database runs the transactions of one profile on a store, and holds the profile lock.
package database

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/base/notify"
)

// Hooks extends every transaction. Each method is called with the lock held.
type Hooks interface {
	// BeginTransaction precedes the change, and PrepareCommit follows it. Both may write.
	BeginTransaction()
	PrepareCommit()
	// EndTransaction follows the commit, or the failure that prevented it.
	EndTransaction(isCommitted bool)
	// HandleStop follows each call of Stop.
	HandleStop()
}

// DB is a store with a lock. Run, Evaluate, View and WaitUntil take the lock. Every other function
// requires it, and those that write require a transaction.
type DB struct {
	hooks Hooks
	// changed is broadcast after each transaction.
	changed notify.Signal

	mutex sync.Mutex
	store store.Store
	// err is the argument of Stop. Memory and store may differ once it is set.
	err error
	// dirtyRecords is nil between transactions, so that an idle DB holds no buffer.
	dirtyRecords *[]Record
	hasWrites    bool
	snapshots    []*Snapshot
}

var recordBuffers = sync.Pool{New: func() any { return new([]Record) }}

// Init prepares a zero DB, which its owner can therefore hold by value.
func (db *DB) Init(backend store.Store, hooks Hooks) { db.store, db.hooks = backend, hooks }

// Run runs change as one transaction. There is no rollback, so change validates before it modifies.
// A failure of the store stops db.
func (db *DB) Run(change func() error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.runLocked(change)
}

// RunAndStop runs changes as consecutive transactions, and then calls Stop with cause, unless one fails. No other transaction intervenes.
func (db *DB) RunAndStop(cause error, changes ...func() error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	for _, change := range changes {
		if err := db.runLocked(change); err != nil {
			return err
		}
	}
	db.Stop(cause)
	return nil
}

func (db *DB) runLocked(change func() error) error {
	defer db.changed.Broadcast()
	if db.err != nil {
		return db.err
	}
	db.dirtyRecords, db.hasWrites = recordBuffers.Get().(*[]Record), false
	defer db.releaseRecords()
	db.hooks.BeginTransaction()
	err := change()
	if db.err == nil {
		db.hooks.PrepareCommit()
	}
	if db.err == nil {
		db.commitRecords()
	}
	if db.hooks.EndTransaction(db.err == nil); db.err != nil {
		return db.err
	}
	return err
}

// Evaluate is Run for a function with a result.
func Evaluate[T any](db *DB, compute func() (T, error)) (result T, err error) {
	if err = db.Run(func() (err error) { result, err = compute(); return err }); err != nil {
		return *new(T), err
	}
	return result, nil
}

func (db *DB) commitRecords() {
	for _, dirty := range *db.dirtyRecords {
		db.PutValue(dirty.GetKey(), dirty)
	}
	if err := db.store.Commit(); err != nil {
		db.Stop(fmt.Errorf("the profile's store failed, and must be opened again: %w", err))
	}
}

func (db *DB) releaseRecords() {
	*db.dirtyRecords = slices.Delete(*db.dirtyRecords, 0, len(*db.dirtyRecords))
	recordBuffers.Put(db.dirtyRecords)
	db.dirtyRecords = nil
}

// View calls read with the lock and without a transaction, even if db has stopped.
func (db *DB) View(read func()) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	read()
}

// WaitUntil blocks until condition, which runs as the argument of View does, returns true, or until db stops.
func (db *DB) WaitUntil(ctx context.Context, condition func() bool) error {
	var stopErr error
	if err := db.changed.WaitUntil(ctx, func() (isDone bool) {
		db.View(func() { stopErr, isDone = db.err, db.err != nil || condition() })
		return isDone
	}); err != nil {
		return err
	}
	return stopErr
}

// Stop makes the current transaction, and every later one, return err without a commit.
func (db *DB) Stop(err error) {
	db.err = err
	db.hooks.HandleStop()
	db.changed.Broadcast()
}

// Err returns the argument of the last call of Stop, or nil.
func (db *DB) Err() error { return db.err }

// Close closes the store. db must have stopped, and so needs no lock.
func (db *DB) Close() error { return db.store.Close() }
