package chunkstore_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

// A topology can move a node to another shard, and the caller and the node learn that at different times.
func TestStoreRefusesCallsForAnotherShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	certificate := testutil.RequireValue(identitytls.IssueCertificate(cluster.IdentityKeys[directory.Mailbox], "mailbox-1"))
	pool := transport.NewPool(cluster.Store, certificate)
	defer pool.Close()
	client, waitForReady := hushrpc.NewChunkStoreClient(testutil.RequireValue(pool.Dial("mailbox-1"))), grpc.WaitForReady(true)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for shard, expected := range map[uint32]codes.Code{1: codes.OK, 2: codes.NotFound} {
		_, importErr := client.ImportChunks(ctx, &hushpb.ImportChunksRequest{Shard: shard}, waitForReady)
		_, readErr := client.ReadChunks(ctx, &hushpb.ReadChunksRequest{Shard: shard}, waitForReady)
		if status.Code(importErr) != expected || status.Code(readErr) != expected {
			t.Errorf("for shard %d, the import returned %v and the read %v, expected %v", shard, importErr, readErr, expected)
		}
	}
}
