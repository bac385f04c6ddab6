package replica

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	maxQueuedMessageCount = 4096
	maxQueuedMessagesSize = 160 << 20
)

type senderKey struct {
	peerName string
	isBulk   bool
}

// A sender queues the messages of one stream. A full queue drops them, so a slow peer delays nobody else.
type sender struct {
	messages   chan *hushpb.ReplicaMessage // never closed
	queuedSize atomic.Int64
}

func getPayloadSize(message *hushpb.ReplicaMessage) (size int64) {
	for _, entry := range message.Entries {
		size += int64(len(entry.Data))
	}
	return size
}

// enqueueMessage requires g.mutex.
func (g *Group) enqueueMessage(message *hushpb.ReplicaMessage) {
	message.Group = g.wireName
	key := senderKey{message.ToName, message.IsBulk}
	peer := g.senders[key]
	if peer == nil {
		peer = &sender{messages: make(chan *hushpb.ReplicaMessage, maxQueuedMessageCount)}
		g.senders[key] = peer
		g.workers.Go(func() { g.runSender(peer) })
	}
	if size := getPayloadSize(message); len(peer.messages) < cap(peer.messages) && peer.queuedSize.Load()+size <= maxQueuedMessagesSize {
		peer.queuedSize.Add(size)
		peer.messages <- message
	}
}

// dequeueMessage returns nil once ctx is done.
func (s *sender) dequeueMessage(ctx context.Context) *hushpb.ReplicaMessage {
	select {
	case <-ctx.Done():
		return nil
	case message := <-s.messages:
		s.queuedSize.Add(-getPayloadSize(message))
		return message
	}
}

// runSender needs no backoff: while a connection is down, gRPC fails new streams without any I/O.
func (g *Group) runSender(peer *sender) {
	for g.ctx.Err() == nil {
		for message := peer.dequeueMessage(g.ctx); message != nil; {
			unsent, err := g.streamMessages(peer, message)
			g.logger.Debug("stream to peer ended", "peer", message.ToName, "error", err)
			g.updateNode(func() { g.node.ReportUnreachable(message.ToName) })
			message = unsent
		}
	}
}

// streamMessages sends first and its successors on one stream, until that fails or the group stops. An idle stream
// reports a peer's restart only at its next Send, so a failed message other than first is returned for a retry.
func (g *Group) streamMessages(peer *sender, first *hushpb.ReplicaMessage) (unsent *hushpb.ReplicaMessage, err error) {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	connection, err := g.host.config.Dial(first.ToName)
	if err != nil {
		return nil, err
	}
	stream, err := hushrpc.NewReplicaClient(connection).Send(ctx)
	if err != nil {
		return nil, err
	}
	for message := first; message != nil; message = peer.dequeueMessage(ctx) {
		if err := g.loadSpilledEntries(ctx, message); err != nil {
			return nil, err
		}
		if stream.Send(message) != nil {
			if _, err = stream.CloseAndRecv(); message == first {
				return nil, err
			}
			return message, err
		}
	}
	return nil, nil
}

func (g *Group) loadSpilledEntries(ctx context.Context, message *hushpb.ReplicaMessage) error {
	size, err := g.storage.spill.loadEntries(message)
	if err == nil {
		return g.throttleCatchUp(ctx, size)
	}
	// The log may have been compacted since message was queued. Otherwise the next start omits the file.
	if status, _ := g.watchStatus(); message.Entries[0].Index > status.CompactedIndex {
		g.stopOnError(err)
	}
	return err
}

// server implements hush.v1.Replica.
type server struct {
	hushrpc.UnimplementedReplicaServer
	host *Host
}

func (s *server) Send(stream hushrpc.Replica_SendServer) error {
	message, err := stream.Recv()
	if err != nil {
		return err
	}
	group, err := s.findGroup(message)
	if err != nil {
		return err
	}
	return group.runHandler(group.ctx, func() error { return group.receiveMessages(stream, message) })
}

// runHandler runs handle as a worker of the group. It returns as soon as ctx ends, which ends the RPC and so
// interrupts a Recv in handle. ctx must end when the group stops.
func (g *Group) runHandler(ctx context.Context, handle func() error) error {
	result := make(chan error, 1)
	g.updateNode(func() { g.workers.Go(func() { result <- handle() }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return status.Error(codes.Unavailable, "the group has stopped, or the call is superseded")
	}
}

// receiveMessages supersedes the peer's earlier sessions. So a vote or acknowledgement from a process that has since
// restarted, perhaps with an old disk, cannot arrive after its successor's recovery probe.
func (g *Group) receiveMessages(stream hushrpc.Replica_SendServer, message *hushpb.ReplicaMessage) (err error) {
	g.updateNode(func() { g.latestSessions[message.FromName] = message.SessionId })
	for ; err == nil; message, err = stream.Recv() {
		isLatest := false
		g.updateNode(func() {
			if isLatest = g.latestSessions[message.FromName] == message.SessionId; isLatest {
				g.node.Receive(message)
			}
		})
		if !isLatest {
			return status.Error(codes.Aborted, "stream is superseded")
		}
	}
	return err
}
