package replica

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/consensus"
)

const (
	snapshotChunkSize = 256 << 10
	// snapshotChunkTimeout ends a transfer that makes no progress.
	snapshotChunkTimeout = 30 * time.Second
	// snapshotRetryDelay limits the load from a follower that cannot store snapshots.
	snapshotRetryDelay = time.Second
	// catchUpBytesPerSecond limits the snapshots and spilled entries that a durable state machine's replica sends.
	catchUpBytesPerSecond = 128 << 20
)

// throttleCatchUp keeps a durable state machine's transfers, which can last hours, from delaying its commits.
func (g *Group) throttleCatchUp(ctx context.Context, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil && g.storage.durableMachine != nil; byteCount -= backgroundBurstSize {
		err = g.catchUpLimiter.WaitN(ctx, min(byteCount, backgroundBurstSize))
	}
	return err
}

func (g *Group) serveSnapshotRequest(request consensus.SnapshotRequest) {
	timer := g.host.metrics.startTimer(g.name, "snapshot_send")
	err := g.useSnapshot(func(snapshot Snapshot) error { return g.sendSnapshot(request, snapshot) })
	timer.ObserveDuration()
	if errors.Is(err, ErrCorrupt) {
		g.stopOnError(err)
	} else if err != nil && g.ctx.Err() == nil {
		g.logger.Warn("snapshot transfer failed", "error", err)
		_, _ = receiveValue(g.ctx, g, time.After(snapshotRetryDelay))
	}
	g.updateNode(func() { g.node.ReportSnapshot(request, err == nil) })
}

func (g *Group) sendSnapshot(request consensus.SnapshotRequest, snapshot Snapshot) error {
	header := &hushpb.ReplicaSnapshotChunk{Index: max(snapshot.Index(), consensus.BootstrapIndex)}
	var term uint64
	g.updateNode(func() {
		header.Message, term = g.node.NewSnapshotMessage(request, header.Index), g.status.Term
		header.IsReceiverRemovable = g.node.IsRemovable(request)
	})
	if header.Message == nil {
		return errors.New("snapshot request is obsolete")
	}
	header.Message.Group = g.wireName
	connection, err := g.host.config.Dial(header.Message.ToName)
	if err != nil {
		return err
	}
	ctx, cancel := g.cancelOnStatus(g.ctx, func(status consensus.Status) bool { return status.Term != term })
	defer cancel()
	var sentSize uint64
	writer := &chunkWriter{timeout: time.AfterFunc(snapshotChunkTimeout, cancel), throttle: func(byteCount int) error {
		sentSize += uint64(byteCount)
		g.sentSnapshotSize.Store(max(g.sentSnapshotSize.Load(), sentSize))
		return g.throttleCatchUp(ctx, byteCount)
	}}
	defer writer.timeout.Stop()
	if machine := g.storage.stagingMachine; machine != nil && header.Index != consensus.BootstrapIndex {
		header.StateSize = machine.GetDiskSize()
		if err := g.sendDifference(ctx, connection, writer, header, snapshot.(DifferentialSnapshot)); !errors.Is(err, errStagingUnsupported) {
			return err
		}
	}
	return sendWholeSnapshot(ctx, connection, writer, header, snapshot)
}

func sendWholeSnapshot(ctx context.Context, connection grpc.ClientConnInterface, writer *chunkWriter, header *hushpb.ReplicaSnapshotChunk, snapshot Snapshot) error {
	stream, err := hushrpc.NewReplicaClient(connection).InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	writer.send = stream.Send
	writer.receiveStatus = func() error {
		_, err := stream.CloseAndRecv()
		return err
	}
	if err := writer.sendChunk(header); err != nil {
		return err
	}
	return writer.sendContent(func(content io.Writer) (err error) {
		if header.Index != consensus.BootstrapIndex {
			_, err = snapshot.WriteTo(content)
		}
		return err
	})
}

type chunkWriter struct {
	send          func(*hushpb.ReplicaSnapshotChunk) error
	receiveStatus func() error // waits for the end of the call
	throttle      func(byteCount int) error
	timeout       *time.Timer
}

// sendContent sends what writeContent writes, and ends the call.
func (w *chunkWriter) sendContent(writeContent func(io.Writer) error) error {
	buffered := bufio.NewWriterSize(w, snapshotChunkSize)
	if err := writeContent(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return w.sendChunk(&hushpb.ReplicaSnapshotChunk{IsLast: true})
}

func (w *chunkWriter) Write(data []byte) (size int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		// gRPC may retain a message after Send, and an io.Writer must not retain data.
		if err := errors.Join(w.throttle(len(chunk)), w.sendChunk(&hushpb.ReplicaSnapshotChunk{Data: bytes.Clone(chunk)})); err != nil {
			return size, err
		}
		size += len(chunk)
	}
	return size, nil
}

func (w *chunkWriter) sendChunk(chunk *hushpb.ReplicaSnapshotChunk) error {
	w.timeout.Reset(snapshotChunkTimeout)
	err := w.send(chunk)
	if err != nil || chunk.IsLast {
		return errors.Join(err, w.receiveStatus())
	}
	return nil
}

type chunkStream interface {
	Recv() (*hushpb.ReplicaSnapshotChunk, error)
}

func (s *server) InstallSnapshot(stream hushrpc.Replica_InstallSnapshotServer) error {
	err := s.serveSnapshot(stream, func(*Group, *hushpb.ReplicaSnapshotChunk) (io.WriterTo, error) {
		return bufio.NewReaderSize(&chunkReader{stream: stream}, snapshotChunkSize), nil
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(&hushpb.ReplicaAck{})
}

// serveSnapshot stores the result of receiveContent before Raft sees its message, so a failed transfer changes no state.
// It first ends any earlier transfer, whose sender may be dead, and waits until an accepted snapshot has been restored.
func (s *server) serveSnapshot(stream chunkStream, receiveContent func(*Group, *hushpb.ReplicaSnapshotChunk) (io.WriterTo, error)) error {
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	g, err := s.findGroup(header.Message)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	if cancelPrevious := g.cancelIncomingSnapshot.Swap(&cancel); cancelPrevious != nil {
		(*cancelPrevious)()
	}
	return g.runHandler(ctx, func() error {
		g.snapshotMutex.Lock()
		defer g.snapshotMutex.Unlock()
		for status, _ := g.watchStatus(); status.AppliedIndex < status.CheckpointIndex; status, _ = g.watchStatus() {
			if err := notify.Sleep(ctx, tickInterval); err != nil {
				return err
			}
		}
		content, err := receiveContent(g, header)
		if err != nil {
			return err
		}
		if _, err := g.storage.snapshots.writeSnapshot(header.Index, content); err != nil {
			return err
		}
		g.logger.Info("received a snapshot", "index", header.Index, "peer", header.Message.FromName)
		g.updateNode(func() { g.node.Receive(header.Message) })
		return nil
	})
}

// A chunkReader returns io.EOF only after the last chunk.
type chunkReader struct {
	stream chunkStream
	data   []byte
	isLast bool
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 {
		if r.isLast {
			return 0, io.EOF
		}
		chunk, err := r.stream.Recv()
		if errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		r.data, r.isLast = chunk.Data, chunk.IsLast
	}
	count := copy(buffer, r.data)
	r.data = r.data[count:]
	return count, nil
}
