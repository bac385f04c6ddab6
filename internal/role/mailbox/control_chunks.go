package mailbox

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// UpdateHoldings implements hushrpc.ChunkHoldingsServer.
func (s controlService) UpdateHoldings(ctx context.Context, update *hushpb.HoldingsUpdate) (_ *hushpb.HoldingsRecord, err error) {
	// The error is retryable, because a new shard's topology may still be spreading.
	if s.env.Topology().FindShard(update.Shard) == nil {
		return nil, status.Errorf(codes.Unavailable, "the topology lacks shard %d", update.Shard)
	}
	if err := s.checkAvailable(); err != nil {
		return nil, err
	}
	if !controlstate.HasEffect(s.group.head.Load(), update) {
		err = s.group.ReadBarrier(ctx)
	}
	head := s.group.head.Load()
	if err == nil && controlstate.HasEffect(head, update) {
		err = s.executeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Holdings{Holdings: update}})
		head = s.group.head.Load()
	}
	return controlstate.GetHoldings(head, update.Shard), err
}

// listChunkHolders returns the shards that may hold chunks, whether topology lists them or not.
// A listed shard that has been in use counts until its store has first reported, as after an upgrade.
func listChunkHolders(head *controlstate.Head, topology *directory.Topology) (shards []uint32) {
	for shard, record := range head.Holdings {
		if record.HoldsChunks {
			shards = append(shards, shard)
		}
	}
	for _, shard := range topology.Shards {
		if head.Holdings[shard.Number] == nil && head.FirstCommittedRounds[shard.Number] != 0 {
			shards = append(shards, shard.Number)
		}
	}
	return shards
}

// lacksChunkHolder reports whether topology is current and omits a shard that holds chunks, as after a restore from before
// the shard's removal. No round may then commit, or a download would be told that its chunks are absent.
func lacksChunkHolder(head *controlstate.Head, topology *directory.Topology) bool {
	return topology.Version >= head.TopologyVersion &&
		slices.ContainsFunc(listChunkHolders(head, topology), func(shard uint32) bool { return topology.FindShard(shard) == nil })
}
