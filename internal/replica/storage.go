package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
	"hushmarket.example/hush/internal/replica/wal"
)

// The entries of a replica's directory.
const (
	logDirectoryName      = "log"
	snapshotDirectoryName = "snapshots"
	spillDirectoryName    = "spill"
	stateDirectoryName    = "state"
	corruptMarkerName     = "corrupt" // while it exists, everything else is to be deleted
	// survivorMarkerName holds the incarnation that BootstrapSurvivor wrote. A start deletes it.
	survivorMarkerName = "survivor"
)

// Bootstrap writes the initial state of a new group to directory. Call it once for each member, with the same
// members and incarnation. An empty directory never bootstraps by itself. To restart a group whose disks were all
// lost, use a new incarnation: replicas of different incarnations ignore each other. If directory already holds a
// replica, the error wraps fs.ErrExist.
func Bootstrap(directory, nodeName string, members []string, incarnation uint64) error {
	return writeFirstRecord(directory, nodeName, members, func(stored *hushpb.ReplicaRecord) (*hushpb.ReplicaRecord, error) {
		if stored != nil {
			return nil, fmt.Errorf("replica: directory %s already holds a replica: %w", directory, fs.ErrExist)
		}
		return consensus.NewBootstrapRecord(nodeName, members, incarnation), nil
	})
}

// BootstrapSurvivor is Bootstrap for the one member that keeps its state after a majority of the disks is lost. Call
// it for exactly one member, and Bootstrap for the others. The new incarnation starts with the survivor's whole log.
// That can lack committed commands, so the result is equivalent to a rollback of every disk.
// A call may be repeated until the replica starts.
func BootstrapSurvivor(directory, nodeName string, members []string, incarnation uint64) error {
	return writeFirstRecord(directory, nodeName, members, func(stored *hushpb.ReplicaRecord) (*hushpb.ReplicaRecord, error) {
		if err := checkCorruptMarker(directory); err != nil {
			return nil, err
		}
		hasState := stored.GetCheckpoint().GetIndex()+uint64(len(stored.GetEntries())) > consensus.BootstrapIndex
		if !hasState || stored.Name != nodeName {
			return nil, fmt.Errorf("replica: directory %s holds no state of node %q", directory, nodeName)
		}
		record := consensus.NewSurvivorRecord(stored, members, incarnation)
		markerPath, marker := filepath.Join(directory, survivorMarkerName), fmt.Append(nil, record.IncarnationId)
		if earlier, _ := os.ReadFile(markerPath); record.IncarnationId == stored.IncarnationId && !slices.Equal(earlier, marker) {
			return nil, fmt.Errorf("replica: directory %s already belongs to incarnation %d, expected a new incarnation", directory, incarnation)
		}
		return record, durable.WriteFile(markerPath, marker)
	})
}

// writeFirstRecord atomically appends the first record of an incarnation.
func writeFirstRecord(directory, nodeName string, members []string, buildRecord func(stored *hushpb.ReplicaRecord) (*hushpb.ReplicaRecord, error)) error {
	if !slices.Contains(members, nodeName) {
		return fmt.Errorf("replica: nodeName %q is not in members %q", nodeName, members)
	}
	log, stored, err := wal.Open(filepath.Join(directory, logDirectoryName))
	if err != nil {
		return err
	}
	record, err := buildRecord(stored)
	if err == nil {
		err = log.Append(record)
	}
	return errors.Join(err, log.Close())
}

// storage is the content of a replica's directory.
type storage struct {
	directory      string
	log            *wal.Log // used by the log writer only
	snapshots      snapshotDirectory
	spill          spillDirectory
	machine        StateMachine
	durableMachine DurableStateMachine // machine, or nil if it is not durable
	stagingMachine StagingStateMachine // likewise

	// Used by the applier only. checkpointIndex <= appliedIndex.
	appliedIndex, checkpointIndex uint64
}

// openStorage opens config.Directory, or empties it if it is corrupt.
func openStorage(config GroupConfig, nodeName string, logger *slog.Logger) (*storage, *hushpb.ReplicaRecord, error) {
	for isRetry := false; ; isRetry = true {
		s := &storage{directory: config.Directory, snapshots: snapshotDirectory(filepath.Join(config.Directory, snapshotDirectoryName))}
		s.spill = spillDirectory(filepath.Join(config.Directory, spillDirectoryName))
		stored, err := s.load(config, nodeName)
		if err == nil {
			return s, stored, nil
		}
		err = classifyReadError(err, config.Directory, config.Members())
		if err = errors.Join(err, s.close()); isRetry || !errors.Is(err, ErrCorrupt) {
			return nil, nil, err
		}
		logger.Error("discarding the replica's directory; it will rejoin as empty", "error", err)
		if err := discardDirectory(config.Directory); err != nil {
			return nil, nil, err
		}
	}
}

func (s *storage) load(config GroupConfig, nodeName string) (stored *hushpb.ReplicaRecord, err error) {
	if err := os.Remove(filepath.Join(s.directory, survivorMarkerName)); err == nil {
		if err := durable.SyncDirectory(s.directory); err != nil {
			return nil, err
		}
	}
	if err := checkCorruptMarker(s.directory); err != nil {
		return nil, err
	}
	if s.log, stored, err = wal.Open(filepath.Join(s.directory, logDirectoryName)); err != nil {
		return nil, err
	}
	if stored != nil && stored.Name != nodeName {
		return nil, fmt.Errorf("directory %s belongs to node %q, expected %q", s.directory, stored.Name, nodeName)
	}
	stateDirectory, checkpointIndex := filepath.Join(s.directory, stateDirectoryName), stored.GetCheckpoint().GetIndex()
	if err := errors.Join(durable.MkdirAll(stateDirectory), s.snapshots.initialize(checkpointIndex)); err != nil {
		return nil, err
	}
	if err := removeTrustMarker(s.directory); err != nil {
		return nil, err
	}
	machine, err := config.Open(stateDirectory)
	if err != nil {
		return nil, err
	}
	s.machine = machine
	s.stagingMachine, _ = machine.(StagingStateMachine)
	if s.durableMachine, _ = machine.(DurableStateMachine); s.durableMachine != nil {
		if s.appliedIndex, err = s.durableMachine.Sync(); err != nil {
			return nil, err
		}
	}
	if lastIndex := checkpointIndex + uint64(len(stored.GetEntries())); s.appliedIndex > lastIndex {
		return nil, fmt.Errorf("%w: applied index %d exceeds last log index %d", ErrCorrupt, s.appliedIndex, lastIndex)
	}
	return stored, s.advanceToCheckpoint(checkpointIndex)
}

// advanceToCheckpoint restores the snapshot at index if the state machine is behind it, and deletes the snapshots
// that are no longer needed. At startup this also completes an installation that a crash interrupted.
func (s *storage) advanceToCheckpoint(index uint64) error {
	if s.appliedIndex < index && index != consensus.BootstrapIndex {
		if err := s.snapshots.restoreMachine(index, s.machine); err != nil {
			return fmt.Errorf("restore snapshot %d: %w", index, err)
		}
	}
	s.appliedIndex, s.checkpointIndex = max(s.appliedIndex, index), index
	if s.durableMachine != nil {
		return s.snapshots.removeBefore(index + 1)
	}
	return s.snapshots.removeBefore(index)
}

func (s *storage) takeSnapshot() (Snapshot, error) {
	snapshot, err := s.machine.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("take snapshot: %w", err)
	}
	if index := snapshot.Index(); max(index, consensus.BootstrapIndex) < s.checkpointIndex || index > s.appliedIndex {
		err := fmt.Errorf("snapshot index %d is outside [checkpoint index %d, applied index %d]", index, s.checkpointIndex, s.appliedIndex)
		return nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, nil
}

func (s *storage) close() (err error) {
	if s.machine != nil {
		err = s.machine.Close()
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	return err
}

func checkCorruptMarker(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, corruptMarkerName)); err == nil {
		return fmt.Errorf("%w: detected by an earlier process", ErrCorrupt)
	}
	return nil
}

func markCorrupt(directory string) error {
	return durable.WriteFile(filepath.Join(directory, corruptMarkerName), nil)
}

// discardDirectory empties directory. The marker makes this atomic: after a crash the next start continues.
func discardDirectory(directory string) error {
	if err := markCorrupt(directory); err != nil {
		return err
	}
	for _, name := range []string{logDirectoryName, snapshotDirectoryName, spillDirectoryName, stateDirectoryName, corruptMarkerName} {
		if err := errors.Join(os.RemoveAll(filepath.Join(directory, name)), durable.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// removeDirectory is discardDirectory, and also deletes directory itself.
func removeDirectory(directory string) error {
	if err := discardDirectory(directory); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(directory), durable.SyncDirectory(filepath.Dir(directory)))
}

// EraseDirectory is Host.EraseGroup for a process that runs no Host.
func EraseDirectory(directory string) error { return removeDirectory(directory) }

// ReadIncarnationID returns Status.IncarnationID of the stopped replica in directory, or 0 if a start would find no state.
func ReadIncarnationID(directory string) (uint64, error) {
	if errors.Is(checkCorruptMarker(directory), ErrCorrupt) {
		return 0, nil
	}
	log, stored, err := wal.Open(filepath.Join(directory, logDirectoryName))
	if errors.Is(err, ErrCorrupt) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return stored.GetIncarnationId(), log.Close()
}
