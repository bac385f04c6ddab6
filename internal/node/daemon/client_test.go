package daemon

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestPublicationWaitsOnlyForAStartingReplicaWithARemovedShard(t *testing.T) {
	topology := &directory.Topology{Topology: &hushpb.Topology{Operator: directory.Mailbox, Shards: []*hushpb.Shard{{Number: 2}}}}
	for occupiedShard, expected := range map[uint32][]uint32{1: {1}, 2: nil} {
		var callCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			status := Status{OccupiedShards: []uint32{occupiedShard}}
			if callCount.Add(1) > 2 {
				status.UnlistedShards = status.OccupiedShards
			}
			testutil.PanicOnError(json.NewEncoder(writer).Encode(status))
		}))
		defer server.Close()
		status := testutil.RequireValue(fetchSettledStatus(t.Context(), server.Listener.Addr().String(), topology))
		if !slices.Equal(status.UnlistedShards, expected) {
			t.Errorf("with addresses on shard %d, the unlisted shards are %v, expected %v", occupiedShard, status.UnlistedShards, expected)
		}
	}
}
