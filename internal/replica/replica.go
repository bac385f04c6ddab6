// Package replica replicates a deterministic state machine with Raft.
//
// A Host runs any number of Groups in one process. Once Group.Propose returns a result, a quorum has synced the
// command. That holds across crashes, power loss of the whole group, and a minority of replicas returning with an
// old, empty or corrupt disk: a starting replica neither votes nor answers until it has heard from enough peers
// to intersect every quorum that it could have been in. docs/replication.md describes the protocol.
//
// # Files
//
// A group's Directory holds:
//
//	log/*.wal             segments of about 16 MiB, in the format of package wal
//	log/*.spare           released segments, which are overwritten
//	snapshots/*.snapshot  see snapshot_file.go. A DurableStateMachine has one only while it installs a peer's
//	spill/                entries that another replica still needs (spill.go). A damaged file is deleted
//	state/                the state machine's own files, and a partly received snapshot
//	erased                the time and checkpoint of the last erasure (erasure.go)
//	trusted               a request of TrustDisk
//	corrupt               a marker with which the next start deletes everything
//
// # Limits
//
//   - A group has at most 16,384 pending proposals, of 128 MiB in all, and 65,536 pending read barriers.
//   - The log after the snapshot index is also held in memory, so a state machine must keep advancing that index.
//   - A follower catches up from a snapshot of any size, if it receives and restores it faster than the group commits
//     that many bytes. Only a StagingStateMachine resumes an interrupted transfer.
//   - Scrubbing reads through the operating system's cache. It skips the open log segment and Pebble's manifest, which a
//     start verifies. A read error is not corruption: it clears Status.Scrubbed, and the pass is repeated.
//   - Erasure covers only what the replica has applied. It waits for a snapshot transfer, and a replica that was stopped
//     for over a day runs it as it starts.
//   - If Pebble cannot write its manifest, the process exits. If a Pebble write has stalled, Close waits until the disk
//     is writable. A start opens no database with less than MinFreeBytes free.
//   - A replaced replica is removed once its successor votes, or after 5 s of silence.
package replica

import (
	"bytes"
	"context"
	"errors"
	"io"

	"hushmarket.example/hush/internal/replica/wal"
)

// MaxCommandSize is the largest command, in bytes, that Group.Propose accepts.
const MaxCommandSize = 16 << 20

var (
	// ErrCorrupt marks damaged local state. A replica that meets it discards its directory and rejoins as empty.
	ErrCorrupt = wal.ErrCorrupt
	// ErrStopped is returned by a Group whose Host was closed or that hit a fatal error.
	ErrStopped = errors.New("replica: group is stopped")
	// ErrOverloaded is returned by Propose and ReadBarrier when too many calls are pending. Nothing was proposed.
	ErrOverloaded = errors.New("replica: too many pending requests")
	// ErrCommandTooLarge is returned by Propose for a command larger than MaxCommandSize.
	ErrCommandTooLarge = errors.New("replica: command exceeds MaxCommandSize")
)

// A StateMachine is the replicated state. Its methods are called from one goroutine at a time; it must
// synchronize with its own readers.
type StateMachine interface {
	// Apply executes a committed command deterministically. Indexes increase but have gaps. command is immutable
	// and may be retained. A command can be committed more than once, also after later commands and after its
	// Propose call has returned. An error stops the replica, so report a refusal in result.
	Apply(index uint64, command []byte) (result []byte, err error)
	// Snapshot captures the state. It is called between Apply calls, up to a few times a second, and must be cheap.
	// A snapshot may be closed without being written.
	Snapshot() (Snapshot, error)
	// Restore replaces the whole state with a snapshot whose Index was index. Apply then resumes after index.
	// reader returns io.EOF only at the end of a complete snapshot whose checksum has been verified.
	Restore(index uint64, reader io.Reader) error
	// Close is the last call.
	Close() error
}

// A Snapshot is an immutable view of a StateMachine. WriteTo is called at most once, concurrently with later
// Apply calls.
type Snapshot interface {
	// Index is the index of the last command that the snapshot covers. It may be lower than the last applied
	// index, and 0 means that there is no snapshot yet. The log is kept from Index()+1. Restoring the snapshot and
	// applying the later commands must reproduce the state. Index never decreases, and after Restore it is at
	// least the restored index.
	Index() uint64
	io.WriterTo
	io.Closer
}

// A DurableStateMachine keeps its own state on disk. No snapshot file is kept for it, and Snapshot is called
// only to catch up a peer. Restore must be atomic and durable when it returns.
type DurableStateMachine interface {
	StateMachine
	// Sync makes applied commands durable and returns the index of the last durable one, which must be stored
	// atomically with the state. It is called once after Open, to learn where Apply resumes, and before the log
	// is truncated. It may run concurrently with Apply and Restore.
	Sync() (appliedIndex uint64, err error)
	// Scrub verifies the checksums of the immutable files, and wraps ErrCorrupt if one is damaged. It calls throttle
	// before each read, and returns the first error of throttle. It may run concurrently with every method but Close.
	Scrub(throttle func(byteCount int) error) error
	// EraseDeleted removes from the files the keys and values that were deleted or overwritten before the call. It calls
	// throttle after each step. It may run concurrently with every method, and ctx ends before Close.
	EraseDeleted(ctx context.Context, throttle func(byteCount int) error) error
}

// NewBytesSnapshot returns a Snapshot at index whose content is data. The caller must not modify data afterwards.
func NewBytesSnapshot(index uint64, data []byte) Snapshot {
	return bytesSnapshot{bytes.NewReader(data), index}
}

type bytesSnapshot struct {
	*bytes.Reader
	index uint64
}

func (s bytesSnapshot) Index() uint64 { return s.index }
func (s bytesSnapshot) Close() error  { return nil }

// Status describes one replica of a group.
type Status struct {
	Name string // group name
	// Ready is true if the replica has recovered, is a voter, knows a leader, and has applied everything that was
	// committed before it started.
	Ready bool
	// HasRecovered is true once the replica takes part in Raft, with or without a leader.
	HasRecovered bool
	// Scrubbed is true once the replica has been ready, and so has the group's data, and has verified all of its immutable
	// files since it started. It is false again while a later scrub cannot read one.
	Scrubbed bool
	// IsStalled is true while a write of the log has been blocked for over 10 s. The replica then syncs nothing, even if it is Ready.
	IsStalled bool
	// IsIsolated is GroupConfig.IsIsolated.
	IsIsolated   bool
	IsLeader     bool
	Leader       string // node name; empty if unknown
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	Voters       []string // node names, sorted
	Learners     []string // node names, sorted
	// IncompatiblePeers names the members that last called with another GroupConfig.Version, sorted.
	IncompatiblePeers []string
	// IncarnationID differs between the bootstraps of a group. It is 0 while the replica is empty.
	IncarnationID uint64
}
