package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/net/transport"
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
