package mailbox

import (
	"context"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// computePages is the Results stage of the read class. It answers for the addresses that the shard owned in round
// plan.AsOf, as of that round, so every replica gives the same bytes at every later time (invariant I5). It writes nothing.
func (s *Shard) computePages(ctx context.Context, plan *hushpb.RoundPlan, shard uint32) (dataflow.Output, error) {
	config, input, err := s.fetchLaneInput(ctx, plan, shard)
	if err != nil {
		return nil, err
	}
	input, chunkReads := input.SplitChunkReads()
	addChunkPages := s.startChunkReads(ctx, config.Layout, plan.AsOf, chunkReads)
	var parts dataflow.Parts
	err = s.readCommittedRound(ctx, plan, func(reader *kv.Reader, _ *shardstate.Round) {
		parts = config.ComputeResults(reader, plan.AsOf, input, s.signAcknowledgements)
	})
	if err != nil {
		return nil, err
	}
	return parts, addChunkPages(parts)
}

// fetchLaneInput returns the operations on the addresses that the shard owned in round plan.AsOf, and a config with their layout.
func (s *Shard) fetchLaneInput(
	ctx context.Context, plan *hushpb.RoundPlan, shard uint32,
) (config shardstate.Config, _ *shardstate.Input, _ error) {
	if err := s.checkShard(shard); err != nil {
		return config, nil, err
	}
	if err := s.checkStaged(ctx, plan.AsOf); err != nil {
		return config, nil, err
	}
	published, err := s.env.Store.WaitForDirectory(ctx, plan.DirectorySerial)
	if err != nil {
		return config, nil, err
	}
	config = s.config
	config.Layout = published.GetLayout(dataflow.GetClass(plan))
	var partitions []byte
	if err := s.readCommittedRound(ctx, plan, func(_ *kv.Reader, round *shardstate.Round) { partitions = round.AddressPartitions }); err != nil {
		return config, nil, err
	}
	input, err := s.fetchFromExit(ctx, config, plan, partitions)
	return config, input, err
}
