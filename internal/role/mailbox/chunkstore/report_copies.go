package chunkstore

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// reportCopyService implements hushrpc.ReportCopiesServer.
type reportCopyService struct {
	hushrpc.UnimplementedReportCopiesServer
	*Store
}

// FindChunks closes no round, because its answer is no input of the mix.
func (s reportCopyService) FindChunks(ctx context.Context, request *hushpb.FindChunksRequest) (*hushpb.ChunkList, error) {
	if len(request.Addresses) > maxCallAddresses {
		return nil, status.Errorf(codes.InvalidArgument, "addresses has %d elements, the limit is %d", len(request.Addresses), maxCallAddresses)
	}
	running, err := s.getReadyInstance()
	if err = cmp.Or(s.checkShard(cmp.Or(request.Shard, s.Shard)), err); err != nil {
		return nil, err
	}
	if err := running.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	chunks, err := s.findChunks(running, s.Env.CurrentRound()+1, request.Addresses)
	for _, chunk := range chunks {
		chunk.Round = 0
	}
	return &hushpb.ChunkList{Chunks: chunks}, err
}
