package replica

import (
	"bytes"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// A StagingStateMachine receives a snapshot directly into its own files, beside its state, and keeps what an interrupted
// transfer delivered. Its snapshots implement DifferentialSnapshot. Stage and DiscardStaged may run concurrently with
// every method but each other, Restore and Close.
type StagingStateMachine interface {
	DurableStateMachine
	// GetDiskSize returns the approximate bytes of the state's files, without the staged ones. It is safe for concurrent use.
	GetDiskSize() uint64
	// Stage calls request with a listing and the size of what is already staged, and reads the result of WriteDifference
	// for that listing. The snapshot at index is then durable, and Restore(index) with receipt as the content adopts it.
	// An error leaves the state intact.
	Stage(index uint64, request func(listing []byte, stagedSize uint64) (io.Reader, error)) (receipt []byte, err error)
	// DiscardStaged deletes what is staged.
	DiscardStaged() error
}

// A DifferentialSnapshot can omit what a StagingStateMachine has received from any earlier snapshot of any replica.
type DifferentialSnapshot interface {
	Snapshot
	// WriteDifference is called instead of WriteTo. It calls throttle with the bytes that it reads only to compare them.
	WriteDifference(writer io.Writer, listing []byte, throttle func(byteCount int) error) error
}

// comparisonSpeedup is how much faster than catchUpBytesPerSecond a sender may read what it need not send.
const comparisonSpeedup = 4

// errStagingUnsupported means that nothing was read from the snapshot.
var errStagingUnsupported = errors.New("the peer does not implement StageSnapshot")

func (g *Group) sendDifference(ctx context.Context, connection grpc.ClientConnInterface, writer *chunkWriter, header *hushpb.ReplicaSnapshotChunk, snapshot DifferentialSnapshot) error {
	stream, err := hushrpc.NewReplicaClient(connection).StageSnapshot(ctx)
	if err != nil {
		return err
	}
	writer.send = stream.Send
	writer.receiveStatus = func() error {
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}
	_ = stream.Send(header) // Recv reports the error.
	listing, err := stream.Recv()
	if status.Code(err) == codes.Unimplemented {
		return errStagingUnsupported
	} else if err != nil {
		return err
	}
	return writer.sendContent(func(content io.Writer) error {
		return snapshot.WriteDifference(content, listing.Data, func(byteCount int) error {
			writer.timeout.Reset(snapshotChunkTimeout)
			return g.throttleCatchUp(ctx, byteCount/comparisonSpeedup)
		})
	})
}

func (s *server) StageSnapshot(stream hushrpc.Replica_StageSnapshotServer) error {
	return s.serveSnapshot(stream, func(g *Group, header *hushpb.ReplicaSnapshotChunk) (content io.WriterTo, err error) {
		machine := g.storage.stagingMachine
		if machine == nil {
			return nil, status.Error(codes.Unimplemented, "the state machine does not stage snapshots")
		}
		receipt, err := machine.Stage(header.Index, func(listing []byte, stagedSize uint64) (io.Reader, error) {
			usage, err := getDiskUsage(g.storage.directory)
			if err != nil {
				return nil, err
			}
			if err := checkStagingSpace(usage, header, machine.GetDiskSize(), stagedSize); err != nil {
				return nil, err
			}
			g.logger.Info("receiving a snapshot", "index", header.Index, "bytes", header.StateSize, "staged_bytes", stagedSize)
			return &chunkReader{stream: stream}, stream.Send(&hushpb.ReplicaSnapshotChunk{Data: listing})
		})
		if errors.Is(err, errObsoleteState) {
			g.stopOnError(err)
		}
		return bytes.NewReader(receipt), err
	})
}

// discardAbandonedSnapshot deletes what is staged, unless the replica may still need it.
func (g *Group) discardAbandonedSnapshot() error {
	if g.storage.stagingMachine == nil || !g.snapshotMutex.TryLock() {
		return nil
	}
	defer g.snapshotMutex.Unlock()
	if current, _ := g.watchStatus(); !current.IsReady || current.AppliedIndex < current.CheckpointIndex {
		return nil
	}
	return g.storage.stagingMachine.DiscardStaged()
}
