package mailbox

import (
	"context"
	"sync"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// chunkHoldings knows which draining shards have moved all of their chunks, and so may be removed.
// It is not replicated state: such a shard repeats its report every second.
type chunkHoldings struct {
	hushrpc.UnimplementedChunkHoldingsServer
	getTopology func() *directory.Topology
	byShard     sync.Map // uint32 to holding
}

// holding is a shard's last report, and the version of the topology when it arrived.
type holding struct {
	holdsChunks     bool
	topologyVersion uint64
}

// ReportHoldings implements hushrpc.ChunkHoldingsServer.
func (h *chunkHoldings) ReportHoldings(_ context.Context, report *hushpb.HoldingsReport) (*hushpb.ReportHoldingsResponse, error) {
	h.byShard.Store(report.Shard, holding{report.HoldsChunks, h.getTopology().Version})
	return &hushpb.ReportHoldingsResponse{}, nil
}

// holdsChunks reports whether the shard's last report said so.
func (h *chunkHoldings) holdsChunks(shard uint32) bool {
	reported, found := h.byShard.Load(shard)
	return found && reported.(holding).holdsChunks
}

// isKnownEmpty is false for a silent shard. A report from an earlier topology may precede a time in which the shard was active.
func (h *chunkHoldings) isKnownEmpty(shard uint32) bool {
	reported, _ := h.byShard.Load(shard)
	return reported == holding{topologyVersion: h.getTopology().Version}
}
