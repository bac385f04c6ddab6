package mailbox

import (
	"context"
	"sync"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// chunkHoldings knows which draining shards still hold chunks, and so must not be removed. It is not
// replicated state: such a shard repeats its report every second, and a report holds until the next.
type chunkHoldings struct {
	hushrpc.UnimplementedChunkHoldingsServer
	byShard sync.Map // uint32 to bool
}

// ReportHoldings implements hushrpc.ChunkHoldingsServer.
func (h *chunkHoldings) ReportHoldings(_ context.Context, report *hushpb.HoldingsReport) (*hushpb.ReportHoldingsResponse, error) {
	h.byShard.Store(report.Shard, report.HoldsChunks)
	return &hushpb.ReportHoldingsResponse{}, nil
}

func (h *chunkHoldings) holdsChunks(shard uint32) bool {
	reported, _ := h.byShard.Load(shard)
	return reported == true
}
