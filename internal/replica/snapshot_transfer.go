package replica

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
)

const (
	snapshotChunkSize = 256 << 10
	// snapshotChunkTimeout ends a transfer that makes no progress.
	snapshotChunkTimeout = 30 * time.Second
	// snapshotRetryDelay limits the load from a follower that cannot store snapshots.
	snapshotRetryDelay = time.Second
)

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
	g.updateNode(func() { header.Message, term = g.node.NewSnapshotMessage(request, header.Index), g.status.Term })
	if header.Message == nil {
		return errors.New("snapshot request is obsolete")
	}
	header.Message.Group = g.name
	connection, err := g.host.config.Dial(header.Message.ToName)
	if err != nil {
		return err
	}
	ctx, cancel := g.cancelOnStatus(g.ctx, func(status consensus.Status) bool { return status.Term != term })
	defer cancel()
	writer := &chunkWriter{maxSentSize: &g.sentSnapshotSize, timeout: time.AfterFunc(snapshotChunkTimeout, cancel)}
	defer writer.timeout.Stop()
	if writer.stream, err = hushpb.NewReplicaClient(connection).InstallSnapshot(ctx); err != nil {
		return err
	}
	if err := writer.sendChunk(header); err != nil {
		return err
	}
	if header.Index != consensus.BootstrapIndex {
		buffered := bufio.NewWriterSize(writer, snapshotChunkSize)
		if _, err := snapshot.WriteTo(buffered); err != nil {
			return err
		}
		if err := buffered.Flush(); err != nil {
			return err
		}
	}
	return writer.sendChunk(&hushpb.ReplicaSnapshotChunk{IsLast: true})
}

type chunkWriter struct {
	stream      hushpb.Replica_InstallSnapshotClient
	timeout     *time.Timer
	sentSize    uint64
	maxSentSize *atomic.Uint64
}

func (w *chunkWriter) Write(data []byte) (size int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		// gRPC may retain a message after Send, and an io.Writer must not retain data.
		if err := w.sendChunk(&hushpb.ReplicaSnapshotChunk{Data: bytes.Clone(chunk)}); err != nil {
			return size, err
		}
		size += len(chunk)
		w.sentSize += uint64(len(chunk))
		w.maxSentSize.Store(max(w.maxSentSize.Load(), w.sentSize))
	}
	return size, nil
}

func (w *chunkWriter) sendChunk(chunk *hushpb.ReplicaSnapshotChunk) error {
	w.timeout.Reset(snapshotChunkTimeout)
	err := w.stream.Send(chunk)
	if err != nil || chunk.IsLast {
		_, statusErr := w.stream.CloseAndRecv()
		return errors.Join(err, statusErr)
	}
	return nil
}

func (s *server) InstallSnapshot(stream hushpb.Replica_InstallSnapshotServer) error {
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	group, err := s.findGroup(header.Message)
	if err != nil {
		return err
	}
	if err := group.runHandler(func() error { return group.receiveSnapshot(header, chunkReader{stream}) }); err != nil {
		return err
	}
	return stream.SendAndClose(&hushpb.ReplicaAck{})
}

// receiveSnapshot stores the snapshot before Raft sees its message, so a failed transfer changes nothing.
func (g *Group) receiveSnapshot(header *hushpb.ReplicaSnapshotChunk, content io.WriterTo) error {
	if _, err := g.storage.snapshots.writeSnapshot(header.Index, content); err != nil {
		return err
	}
	g.logger.Info("received a snapshot", "index", header.Index, "peer", header.Message.FromName)
	g.updateNode(func() { g.node.Receive(header.Message) })
	return nil
}

type chunkReader struct {
	stream hushpb.Replica_InstallSnapshotServer
}

func (r chunkReader) WriteTo(writer io.Writer) (size int64, err error) {
	for {
		chunk, err := r.stream.Recv()
		if err != nil || chunk.IsLast {
			return size, err
		}
		if _, err := writer.Write(chunk.Data); err != nil {
			return size, err
		}
		size += int64(len(chunk.Data))
	}
}
