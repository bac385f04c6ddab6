package transport_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/health/grpc_health_v1"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/testutil"
)

func TestConnectionMemoryOfOneListedNodeIsBounded(t *testing.T) {
	// Each call has its own connection, whose read buffer is as large as its request.
	const smallRequestSize = 64 << 10
	const maxCallCount = memoryLimit / (2 * smallRequestSize)
	var callCount atomic.Int64
	retainRequest := func(ctx context.Context, _ []byte, _ *transport.BulkConn) error {
		callCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}
	simulateLink(t, retainRequest, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		request := make([]byte, smallRequestSize)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range maxCallCount + 1 {
			go func() { _ = sendBulkRequest(ctx, pool, request) }() // The server may refuse or delay it.
			synctest.Wait()
		}
		if count := callCount.Load(); count < maxCallCount/2 || count > maxCallCount {
			t.Errorf("the server admitted %d connections of one node, expected %d to %d", count, maxCallCount/2, maxCallCount)
		}
	})
}

func TestClosedConnectionsReleaseTheirSlots(t *testing.T) {
	var callCount atomic.Int64
	acknowledge := func(_ context.Context, _ []byte, response *transport.BulkConn) error {
		callCount.Add(1)
		return response.WriteFrame(nil)
	}
	simulateLink(t, acknowledge, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		const connectionCount = 1100
		for range connectionCount {
			_, err := transport.Hedge(t.Context(), pool, []string{"hop1-1"}, nil, func(ctx context.Context, attempt *transport.Attempt) (error, error) {
				return attempt.CallBulk(ctx, nil, func(response *transport.BulkConn) error {
					_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
					return errors.Join(err, errors.New("an error of the caller closes its connection"))
				}), nil
			})
			testutil.RequireNoError(t, err)
		}
		if count := callCount.Load(); count != connectionCount {
			t.Errorf("the server admitted %d of %d successive connections", count, connectionCount)
		}
	})
}

func TestCallsOfOneListedNodeAreBoundedAndReleased(t *testing.T) {
	const maxCallCount = 4096
	simulateLink(t, nil, func(t *testing.T, pool *transport.Pool, _ *mtuListener) {
		client := grpc_health_v1.NewHealthClient(testutil.RequireValue(pool.Dial("hop1-1")))
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			admittedCount := 0
			for ; admittedCount <= maxCallCount; admittedCount++ {
				if _, err := testutil.RequireValue(client.Watch(ctx, new(grpc_health_v1.HealthCheckRequest))).Recv(); err != nil {
					break
				}
			}
			if cancel(); admittedCount != maxCallCount {
				t.Fatalf("the server admitted %d concurrent calls, expected %d", admittedCount, maxCallCount)
			}
			synctest.Wait()
		}
	})
}
