package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// memoryLimit allows two requests of the maximum size.
const requestSize, memoryLimit = 4 << 20, 128 << 20

func TestRequestMemoryOfOneListedNodeIsBounded(t *testing.T) {
	var retainedSize atomic.Int64
	retainRequest := func(ctx context.Context, request []byte, _ *transport.BulkConn) error {
		retainedSize.Add(int64(len(request)))
		<-ctx.Done()
		return ctx.Err()
	}
	simulateLink(t, retainRequest, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		request := make([]byte, requestSize)
		for range memoryLimit/requestSize + 1 {
			go func() { _ = sendBulkRequest(t.Context(), pool, request) }() // The server may refuse or delay it.
			synctest.Wait()
		}
		switch size := retainedSize.Load(); {
		case size == 0:
			t.Fatal("no request reached the handler, expected at least 1")
		case size > memoryLimit:
			t.Errorf("the server admitted %d bytes of concurrent requests from one node, expected at most %d", size, memoryLimit)
		}
	})
}

func TestFinishedBulkRequestsReleaseTheirMemory(t *testing.T) {
	acknowledge := func(_ context.Context, _ []byte, response *transport.BulkConn) error { return response.WriteFrame(nil) }
	simulateLink(t, acknowledge, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		for range memoryLimit/requestSize + 1 {
			testutil.RequireNoError(t, sendBulkRequest(t.Context(), pool, make([]byte, requestSize)))
		}
	})
}

func TestGRPCRequestMemoryIsBoundedAndReleased(t *testing.T) {
	simulateLink(t, nil, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		client, request := grpc_health_v1.NewHealthClient(testutil.RequireValue(pool.Dial("hop1-1"))), new(grpc_health_v1.HealthCheckRequest)
		request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, requestSize-100)))
		admittedCount := 0
		for ; admittedCount <= memoryLimit/requestSize; admittedCount++ {
			stream, err := client.Watch(t.Context(), request) // The handler retains request.
			if err == nil {
				_, err = stream.Recv()
			}
			if err != nil {
				break
			}
		}
		if admittedCount != memoryLimit/requestSize {
			t.Fatalf("the server admitted %d concurrent requests, expected %d", admittedCount, memoryLimit/requestSize)
		}
		synctest.Wait()
		for range memoryLimit/requestSize + 1 {
			_, err := client.Check(t.Context(), request, grpc.WaitForReady(true))
			testutil.RequireNoError(t, err)
		}
	})
}

func TestClientStreamMemoryIsBoundedAndReleased(t *testing.T) {
	// A stalled handler leaves a stream's whole window unread, and a node may open 64 streams.
	const streamMemoryLimit, windowSize, messageSize = 384 << 20, 8 << 20, 1 << 20
	var receivedCount atomic.Int32
	service := &grpc.ServiceDesc{ServiceName: "test.Sink", HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{
		{StreamName: "Consume", ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			for stream.RecvMsg(new(wrapperspb.BytesValue)) == nil {
				receivedCount.Add(1)
			}
			return nil
		}},
		{StreamName: "Stall", ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			<-stream.Context().Done()
			return nil
		}},
	}}
	register := func(server *transport.Server) {
		server.AllowCallers(directory.Entry).RegisterService(service, struct{}{})
	}
	simulateServer(t, register, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		connection, message := testutil.RequireValue(pool.Dial("hop1-1")), wrapperspb.Bytes(make([]byte, messageSize-100))
		sendMessages := func(name string, count int) grpc.ClientStream {
			stream := testutil.RequireValue(connection.NewStream(t.Context(), &service.Streams[0], "/test.Sink/"+name, grpc.WaitForReady(true)))
			for ; count > 0 && stream.SendMsg(message) == nil; count-- {
			}
			synctest.Wait()
			return stream
		}
		first, heldSize := sendMessages("Stall", 0), 0
		for ; heldSize <= streamMemoryLimit && connection.(*grpc.ClientConn).GetState() == connectivity.Ready; heldSize += windowSize {
			sendMessages("Stall", windowSize/messageSize)
		}
		if heldSize <= streamMemoryLimit || first.SendMsg(message) == nil {
			t.Fatalf("the streams were sent %d bytes, expected the connection to close just above %d", heldSize, streamMemoryLimit)
		}
		const messageCount = streamMemoryLimit/messageSize + 1
		if sendMessages("Consume", messageCount); receivedCount.Load() != messageCount {
			t.Errorf("the handler received %d of %d successive messages", receivedCount.Load(), messageCount)
		}
	})
}
