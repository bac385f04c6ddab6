package chunkstore

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// handoverChunkCount is the number of chunks in one step of a handover.
const handoverChunkCount = 4 * commandChunkCount

func (s *Store) isDraining() bool { return s.Env.Topology().FindShard(s.Shard).GetDraining() }

// handOverChunks makes one pass over the chunks of a draining shard that owns no address. It removes each once its owner has synced it.
func (s *Store) handOverChunks(ctx context.Context) error {
	running := s.current.Load()
	for last := (*chunkstate.Chunk)(nil); s.isDraining(); {
		owners := s.GetOwners()
		if len(owners) == 0 || *owners.SelectPartitions(s.Shard) != (dataflow.AddressPartitions{}) {
			return nil
		}
		var chunks []*chunkstate.Chunk
		err := running.readState(func(reader *kv.Reader) { chunks = chunkstate.ListChunks(reader, last, handoverChunkCount) })
		if err != nil || len(chunks) == 0 {
			return err
		}
		byOwner, removed := map[uint32][]*chunkstate.Chunk{}, new(hushpb.ChunkList)
		for _, last = range chunks {
			owner := owners[dataflow.AddressPartitionOf(Address(last.Address))]
			byOwner[owner] = append(byOwner[owner], last)
			removed.Chunks = append(removed.Chunks, &chunkstate.Chunk{Address: last.Address, Round: last.Round})
		}
		var calls errgroup.Group
		for owner, chunks := range byOwner {
			calls.Go(func() error { return s.sendChunks(ctx, owner, chunks) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		if _, err := running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_Remove{Remove: removed}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) sendChunks(ctx context.Context, shard uint32, chunks []*chunkstate.Chunk) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	replicas := s.Env.Topology().FindShard(shard).GetReplicas()
	_, err := transport.Hedge(ctx, s.Env.Pool, replicas, nil, func(ctx context.Context, attempt *transport.Attempt) (any, error) {
		return hushrpc.NewChunkStoreClient(attempt.Connection).ImportChunks(ctx, &hushpb.ChunkList{Chunks: chunks})
	})
	return err
}

// reportHoldings tells every control replica whether a draining shard holds chunks. It ignores failures, because it is repeated.
func (s *Store) reportHoldings(ctx context.Context) error {
	running, err := s.getReadyInstance()
	if err != nil || !s.isDraining() {
		return nil
	}
	report := &hushpb.HoldingsReport{Shard: s.Shard, HoldsChunks: running.head.Load().ChunkCount > 0}
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	var calls sync.WaitGroup
	for _, name := range s.Env.Topology().Control {
		calls.Go(func() {
			_, _ = transport.Call(ctx, s.Env.Pool, []string{name}, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
				return hushrpc.NewChunkHoldingsClient(connection).ReportHoldings(ctx, report)
			})
		})
	}
	calls.Wait()
	return nil
}
