// Package pebblestate is a replica.DurableStateMachine on Pebble.
package pebblestate

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica"
)

// Config holds a role's logic. Keys that start with a zero byte are reserved for this package.
type Config struct {
	// Apply adds the effects of command to batch, which is indexed. The rules of replica.StateMachine.Apply hold.
	Apply func(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error)
	// AfterCommit, if set, runs on the goroutine of Apply once the batch of index is visible to View.
	AfterCommit func(index uint64)
	// AfterLoad, if set, runs in Open and after each Restore, to rebuild in-memory state. It must not call View.
	AfterLoad func(reader pebble.Reader) error
	// ConfigureOptions, if set, adjusts the Pebble options before each database is opened.
	ConfigureOptions func(options *pebble.Options)
	Logger           *slog.Logger // optional
}

// State is the state machine.
type State struct{ replica.DurableStateMachine }

// Open opens or creates the state in directory. Call it from replica.GroupConfig.Open.
func Open(directory string, config Config) (*State, error) { return nil, errors.ErrUnsupported }

// View calls read with a consistent view of the state, valid until read returns. Calls must not nest.
func (s *State) View(read func(pebble.Reader) error) error { return errors.ErrUnsupported }
