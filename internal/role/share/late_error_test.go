package share

import (
	"context"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRequestSucceedsOnceItsLastChunkIsConsumed(t *testing.T) {
	c := startChain(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	testutil.RequireNoError(t, c.client.FetchShares(ctx, c.buildBatch(1, 8, 8), func(_ int, chunk *Chunk) error {
		cancel()
		chunk.Release()
		return nil
	}))
}
