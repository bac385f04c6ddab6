// Package pebblestate is a replica.DurableStateMachine on Pebble.
//
// Each command's effects and its index are one atomic batch. Pebble's own write-ahead log is disabled: after a
// crash the database is at an earlier command, and the Raft log supplies the rest. Stage builds a second database
// and Restore switches to it atomically, so readers never block and never see a partial state.
package pebblestate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica"
)

var appliedIndexKey = []byte("\x00applied_index")

// Config holds a role's logic. The empty key and keys that start with a zero byte are reserved for this package.
type Config struct {
	// Apply adds the effects of command to batch, which is indexed. The rules of replica.StateMachine.Apply hold.
	Apply func(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error)
	// AfterCommit, if set, runs on the goroutine of Apply once the batch of index is visible to View.
	AfterCommit func(index uint64)
	// AfterLoad, if set, runs in Open and after each Restore, to rebuild in-memory state. View already returns the
	// restored state when it runs.
	AfterLoad func(reader pebble.Reader) error
	// ConfigureOptions, if set, adjusts the Pebble options before each database is opened. If it enables value
	// separation, TargetGarbageRatio must be 1: Pebble v2.1.7 panics when a blob file rewrite meets corruption.
	ConfigureOptions func(options *pebble.Options)
	Logger           *slog.Logger // optional
}

// State is the state machine.
type State struct {
	config    Config
	directory string
	removers  sync.WaitGroup // delete superseded databases once their readers finish

	mutex   sync.Mutex
	current *database // nil after Close
}

var _ replica.DurableStateMachine = (*State)(nil)

// Open opens or creates the state in directory. Call it from replica.GroupConfig.Open.
func Open(directory string, config Config) (*State, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &State{config: config, directory: directory}
	var err error
	if s.current, err = s.openCurrentDatabase(); err != nil {
		return nil, err
	}
	if err := s.runAfterLoad(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *State) runAfterLoad() error {
	if s.config.AfterLoad == nil {
		return nil
	}
	return s.View(s.config.AfterLoad)
}

// acquireDatabase returns the current database, which stays open until the caller calls users.Done.
func (s *State) acquireDatabase() (*database, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil {
		return nil, replica.ErrStopped
	}
	if err := s.current.getFailure(); err != nil {
		return nil, err
	}
	s.current.users.Add(1)
	return s.current, nil
}

func (s *State) useDatabase(use func(db *database) error) error {
	db, err := s.acquireDatabase()
	if err != nil {
		return err
	}
	defer db.users.Done()
	return db.checkError(use(db))
}

// View calls read with a consistent view of the state, valid until read returns. It is safe for concurrent use.
// If read meets corruption, the error wraps replica.ErrCorrupt and the next Apply stops the replica.
func (s *State) View(read func(pebble.Reader) error) error {
	return s.useDatabase(func(db *database) error {
		view, closeView := db.openView()
		defer func() { _ = closeView() }()
		return read(view)
	})
}

// Apply implements replica.StateMachine.
func (s *State) Apply(index uint64, command []byte) (result []byte, err error) {
	err = s.useDatabase(func(db *database) (err error) {
		db.writeMutex.Lock()
		defer db.writeMutex.Unlock()
		batch := db.NewIndexedBatch()
		result, err = s.config.Apply(batch, index, command)
		if err := db.checkError(err); err != nil {
			return err
		}
		if err := batch.Set(appliedIndexKey, binary.BigEndian.AppendUint64(nil, index), nil); err != nil {
			return err
		}
		return db.commitBatch(batch)
	})
	if err != nil {
		return nil, err
	}
	if s.config.AfterCommit != nil {
		s.config.AfterCommit(index)
	}
	return result, nil
}

// Sync implements replica.DurableStateMachine.
func (s *State) Sync() (appliedIndex uint64, err error) {
	err = s.useDatabase(func(db *database) (err error) {
		if appliedIndex, err = readAppliedIndex(db); err != nil {
			return err
		}
		return db.flush()
	})
	return appliedIndex, err
}

// Close waits for readers, flushes and closes the database.
func (s *State) Close() error {
	s.mutex.Lock()
	db := s.current
	s.current = nil
	s.mutex.Unlock()
	if db == nil {
		return nil
	}
	s.removers.Wait()
	_ = db.flush()      // This only shortens the next start's replay.
	db.fail(errClosing) // This ends the compactions of a canceled erasure.
	return db.close()
}

// getValue returns a copy of the value of key, or pebble.ErrNotFound. Use it instead of pebble.Reader.Get, which
// returns an empty value and no error if it cannot read a value that is stored apart from its key.
func getValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if err != nil {
		return nil, err
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

func readAppliedIndex(reader pebble.Reader) (uint64, error) {
	value, err := getValue(reader, appliedIndexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("%w: applied index has %d bytes, expected 8", replica.ErrCorrupt, len(value))
	}
	return binary.BigEndian.Uint64(value), nil
}
