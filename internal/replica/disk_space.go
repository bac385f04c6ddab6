package replica

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// Spill files leave 1/spillReserveDivisor of the disk free, or maxSpillReserve bytes if that is less. That is twice
	// the default reserve at which a mailbox shard refuses writes.
	spillReserveDivisor = 10
	maxSpillReserve     = 16 << 30
	// A snapshot needs its own size plus 1/stagingMarginDivisor of it, for compactions and for growth during the transfer.
	stagingMarginDivisor = 5
)

// MinFreeBytes is the size of a log segment, without which a replica cannot append.
const MinFreeBytes = 16 << 20

// CheckFreeSpace returns an error that wraps syscall.ENOSPC if usage has less than MinFreeBytes available.
func CheckFreeSpace(usage vfs.DiskUsage) error {
	if usage.AvailBytes >= MinFreeBytes {
		return nil
	}
	return fmt.Errorf("the disk of data_dir is full: %d bytes are free, expected at least %d: %w", usage.AvailBytes, MinFreeBytes, syscall.ENOSPC)
}

var getDiskUsage = vfs.Default.GetDiskUsage

// computeSpillBudget returns the most bytes that spill files may have. They have spilledSize now. They take at most half
// of the space that would otherwise be free, so they are released as the state fills the disk.
func computeSpillBudget(usage vfs.DiskUsage, spilledSize uint64) uint64 {
	freeSize := usage.AvailBytes + spilledSize
	reserve := max(freeSize/2, min(usage.TotalBytes/spillReserveDivisor, maxSpillReserve))
	return freeSize - min(freeSize, reserve)
}

// errObsoleteState makes the next start delete the directory, as corruption does.
var errObsoleteState = obsoleteStateError{}

type obsoleteStateError struct{}

func (obsoleteStateError) Is(target error) bool { return target == ErrCorrupt }
func (obsoleteStateError) Error() string {
	return "replica: the disk cannot hold both the obsolete state and a snapshot, so the replica rejoins as empty"
}

// checkStagingSpace returns nil if the rest of the snapshot of header fits beside a state of stateSize bytes. It returns
// errObsoleteState if the replica should delete that state first. An empty replica needs its peers to replace its ID,
// so it does that only if they can.
func checkStagingSpace(usage vfs.DiskUsage, header *hushpb.ReplicaSnapshotChunk, stateSize, stagedSize uint64) error {
	freeSize, margin := usage.AvailBytes+stagedSize, header.StateSize/stagingMarginDivisor
	switch {
	case freeSize >= header.StateSize+margin:
		return nil
	case header.IsReceiverRemovable && stateSize > margin/2 && freeSize+stateSize >= header.StateSize:
		return errObsoleteState
	case freeSize >= header.StateSize:
		return nil
	}
	return fmt.Errorf("%w: it has %d bytes, and %d are available", errSnapshotTooLarge, header.StateSize, freeSize)
}

var errSnapshotTooLarge = errors.New("the disk cannot hold the snapshot")
