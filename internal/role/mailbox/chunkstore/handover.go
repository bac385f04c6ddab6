package chunkstore

import (
	"context"

	"golang.org/x/sync/errgroup"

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

// handOverChunks makes one pass over the chunks of a draining shard that owns no address.
// It removes each once control has recorded that its owner has synced it, and then that this store may remove it.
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
		serial := max(running.head.Load().ExportSerial, running.holdings.Load().GetExportSerial()) + 1
		if _, err := s.syncHoldings(ctx, running, serial); err != nil {
			return err
		}
		command := &chunkstate.Command{Command: &hushpb.ChunkCommand_Remove{Remove: removed}, ExportSerial: serial}
		if _, err := running.proposeCommand(ctx, command); err != nil {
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
		return hushrpc.NewChunkStoreClient(attempt.Connection).ImportChunks(ctx, &hushpb.ImportChunksRequest{Shard: shard, Chunks: chunks})
	})
	return err
}
