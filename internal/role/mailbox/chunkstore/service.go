package chunkstore

import (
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

func (s service) GetChunkMarker(context.Context, *hushpb.GetChunkMarkerRequest) (*hushpb.GetChunkMarkerResponse, error) {
	_, err := s.getReadyInstance() // The file follows.
	return &hushpb.GetChunkMarkerResponse{HasMarker: err == nil || HasMarker(s.directory)}, nil
}

// ReadChunks first closes the round, so that no later command changes the answer (invariant I5).
func (s service) ReadChunks(ctx context.Context, request *hushpb.ReadChunksRequest) (*hushpb.ChunkList, error) {
	if len(request.Addresses) > maxCallAddresses {
		return nil, status.Errorf(codes.InvalidArgument, "addresses has %d elements, the limit is %d", len(request.Addresses), maxCallAddresses)
	}
	running, err := s.getReadyInstance()
	if err != nil {
		return nil, err
	}
	if running.head.Load().ClosedRound >= request.AsOf {
		err = running.ReadBarrier(ctx)
	} else {
		_, err = running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_CloseRound{CloseRound: request.AsOf}})
	}
	if err != nil {
		return nil, err
	}
	chunks, err := s.findChunks(running, request.AsOf, request.Addresses)
	return &hushpb.ChunkList{Chunks: chunks}, err
}

func (s service) ImportChunks(ctx context.Context, list *hushpb.ChunkList) (*hushpb.ImportChunksResponse, error) {
	running, err := s.getReadyInstance()
	switch {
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
