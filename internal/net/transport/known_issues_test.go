package transport_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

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
		for range maxCallCount + 1 {
			go func() { _ = sendBulkRequest(t.Context(), pool, request) }() // The server may refuse or delay it.
			synctest.Wait()
		}
		var err error
		if count := callCount.Load(); count > maxCallCount {
			err = fmt.Errorf("the server admitted %d connections of one node, expected at most %d", count, maxCallCount)
		}
		testutil.ExpectFailure(t, "a listed node can exhaust another node's memory with many connections", err)
	})
}
