package chunkstore

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// service implements hushrpc.ChunkStoreServer.
type service struct {
	hushrpc.UnimplementedChunkStoreServer
	*Store
}

// checkShard refuses a caller whose topology gives this node to another shard. That one's chunks could be removed, or reported absent.
func (s *Store) checkShard(number uint32) error {
	if number != s.Shard {
		return status.Errorf(codes.NotFound, "node %s holds the chunks of shard %d, not %d", s.Env.NodeName, s.Shard, number)
	}
	return nil
}

func (s service) GetChunkMarker(_ context.Context, request *hushpb.GetChunkMarkerRequest) (*hushpb.GetChunkMarkerResponse, error) {
	if err := s.checkShard(request.Shard); err != nil {
		return nil, err
	}
	if hasMarker := HasMarker(s.directory); hasMarker || s.isCreating.Load() {
		return &hushpb.GetChunkMarkerResponse{HasMarker: hasMarker}, nil
	}
	running := s.current.Load()
	if running == nil {
		return nil, errNotReady
	}
	current := running.Status()
	hasOtherVoters := len(current.Voters) > 0 && !slices.Equal(current.Voters, request.Voters)
	return &hushpb.GetChunkMarkerResponse{HasMarker: current.Ready || hasOtherVoters}, nil
}

// ReadChunks first closes the round, unless the request is provisional, so that no later command changes the answer (invariant I5).
func (s service) ReadChunks(ctx context.Context, request *hushpb.ReadChunksRequest) (*hushpb.ChunkList, error) {
	if len(request.Addresses) > maxCallAddresses {
		return nil, status.Errorf(codes.InvalidArgument, "addresses has %d elements, the limit is %d", len(request.Addresses), maxCallAddresses)
	}
	running, err := s.getReadyInstance()
	if err = cmp.Or(s.checkShard(request.Shard), err); err != nil {
		return nil, err
	}
	switch {
	case request.IsProvisional:
	case running.head.Load().ClosedRound >= request.AsOf:
		err = running.ReadBarrier(ctx)
	default:
		_, err = running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_CloseRound{CloseRound: request.AsOf}})
	}
	if err != nil {
		return nil, err
	}
	chunks, err := s.findChunks(running, request.AsOf, request.Addresses)
	return &hushpb.ChunkList{Chunks: chunks}, err
}

func (s service) ImportChunks(ctx context.Context, request *hushpb.ImportChunksRequest) (*hushpb.ImportChunksResponse, error) {
	list := &hushpb.ChunkList{Chunks: request.Chunks}
	running, err := s.getReadyInstance()
	switch err = cmp.Or(s.checkShard(request.Shard), err); {
	case slices.ContainsFunc(list.Chunks, func(chunk *chunkstate.Chunk) bool { return !chunkstate.IsWellFormed(chunk) }):
		return nil, status.Error(codes.InvalidArgument, "a chunk's address or data has the wrong size")
	case err != nil:
		return nil, err
	case len(s.listFullNodes()) > 0:
		return nil, status.Errorf(codes.FailedPrecondition, "the chunk store of shard %d is full", s.Shard)
	}
	err = s.addChunks(ctx, running, func() error {
		_, err := running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_Import{Import: list}})
		return err
	})
	return &hushpb.ImportChunksResponse{}, err
}
