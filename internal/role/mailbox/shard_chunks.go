package mailbox

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
	"hushmarket.example/hush/internal/role/mailbox/chunkstore"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

var (
	_ role.Waiter          = (*Shard)(nil)
	_ role.ProblemReporter = (*Shard)(nil)
)

// newChunkStore connects a chunk store to s, and registers the Results stage of the upload class.
func newChunkStore(s *Shard) *chunkstore.Store {
	s.env.Dataflow.GetClassEngine(onion.ClassUpload).RegisterStage(dataflow.Results, s.storeChunks)
	return chunkstore.New(chunkstore.Config{
		Env: s.env, Shard: s.config.Shard,
		GetCommittedRound: func() uint64 {
			if rounds := s.group.head.Load().CommittedRounds; len(rounds) > 0 {
				return rounds[len(rounds)-1].Round
			}
			return 0
		},
		GetOwners: func() partitionmap.Owners {
			head := s.group.head.Load()
			return partitionmap.GetOwners(head.PartitionMap, head.LastDecision.GetRound())
		},
		ComputeRecordReserve: func(usage vfs.DiskUsage) uint64 { return computeReserve(usage, s.env.Topology().DiskReserveMib) },
	})
}

// storeChunks is the Results stage of the upload class. The chunk group's log fixes its results (invariant I5).
func (s *Shard) storeChunks(ctx context.Context, plan *hushpb.RoundPlan, shard uint32) (dataflow.Output, error) {
	config, input, err := s.fetchLaneInput(ctx, plan, shard)
	if err != nil {
		return nil, err
	}
	chunks := make([]*chunkstate.Chunk, len(input.Operations))
	for index := range chunks {
		chunks[index] = &chunkstate.Chunk{Address: input.Operations[index].Address[:], Data: input.Operations[index].Body}
	}
	storedRounds, err := s.chunks.StoreRound(ctx, plan.Round, chunks)
	parts := input.AllocateResults()
	for index := 0; index < len(chunks) && err == nil; index++ {
		result := &onion.Result{Kind: onion.ResultChunkStored, Round: storedRounds[index]}
		if result.Round == 0 {
			result.Kind = onion.ResultRefused
		}
		err = input.Operations[index].SetResult(config.Layout, parts, result)
	}
	return parts, err
}

// startChunkReads looks up the chunks while the caller reads the records. addPages waits for them.
func (s *Shard) startChunkReads(
	ctx context.Context, layout onion.Layout, asOf uint64, reads []shardstate.Operation,
) (addPages func(dataflow.Parts) error) {
	addresses := make([]chunkstore.Address, len(reads))
	for index := range reads {
		addresses[index] = reads[index].Address
	}
	waitForChunks := s.chunks.StartLookup(ctx, asOf, addresses)
	return func(parts dataflow.Parts) error {
		chunks, isComplete := waitForChunks()
		for index := range reads {
			read, result := &reads[index], new(onion.Result)
			if data := chunks[read.Address]; data != nil {
				result.Kind, result.Data = onion.ResultChunkPage, layout.SliceChunkPage(data, read.StartIndex)
			} else if isComplete {
				result.Kind = onion.ResultAbsent
			}
			if err := read.SetResult(layout, parts, result); err != nil {
				return err
			}
		}
		return nil
	}
}

// DescribeWait implements role.Waiter.
func (s *Shard) DescribeWait() string { return s.chunks.DescribeWait() }

// DescribeProblem implements role.ProblemReporter.
func (s *Shard) DescribeProblem() string { return s.chunks.DescribeProblem() }
