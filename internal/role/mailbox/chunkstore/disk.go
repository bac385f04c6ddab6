package chunkstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// growthDivisor sets the part of the default reserve that grows with the store. Records take about a twelfth of the chunks' bytes.
const growthDivisor = 8

// computeReserve returns the free bytes below which the store refuses chunks. It is at least twice
// recordReserve, so on a shared disk, chunks are refused before messages. A reserveMiB of 0 selects the default.
func computeReserve(recordReserve, storeSize uint64, reserveMiB uint32) uint64 {
	return max(cmp.Or(uint64(reserveMiB)<<20, 2*recordReserve+storeSize/growthDivisor), 2*recordReserve)
}

// checkDisk keeps this replica's element of the head's full nodes current.
func (s *Store) checkDisk(ctx context.Context) error {
	running := s.current.Load()
	usage, err := vfs.Default.GetDiskUsage(s.directory)
	if err != nil {
		return err
	}
	size := running.state.GetDiskSize()
	reserve := computeReserve(s.ComputeRecordReserve(usage), size, s.Env.Topology().ChunkReserveMib)
	s.metrics.storeSize.Set(float64(size))
	s.metrics.headroom.Set(float64(usage.AvailBytes) - float64(reserve))
	state := &hushpb.ChunkCommand_DiskState{NodeName: s.Env.NodeName, IsFull: usage.AvailBytes < reserve}
	if state.IsFull == slices.Contains(running.head.Load().FullNodes, state.NodeName) || !running.Status().Ready {
		return nil
	}
	s.Env.Logger.Warn("the chunk store has crossed its disk reserve", "is_full", state.IsFull, "available_bytes", usage.AvailBytes)
	_, err = running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_DiskState_{DiskState: state}})
	return err
}

// listFullNodes returns the current replicas that are below their reserve.
func (s *Store) listFullNodes() []string {
	members := s.listMembers()
	return slices.DeleteFunc(slices.Clone(s.getHead().GetFullNodes()), func(name string) bool { return !slices.Contains(members, name) })
}
