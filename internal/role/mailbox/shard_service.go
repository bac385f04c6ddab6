package mailbox

import (
	"context"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// shardService implements the gRPC services of a shard replica.
type shardService struct {
	hushrpc.UnimplementedMailboxIntakeServer
	hushrpc.UnimplementedMailboxShardServer
	*Shard
}

func (s *Shard) checkShard(number uint32) error {
	if number != s.config.Shard {
		return status.Errorf(codes.NotFound, "node %s holds shard %d, not %d", s.env.NodeName, s.config.Shard, number)
	}
	return nil
}

// readAfterRound calls read once the replica has applied round, unless the shard is halted.
func (s *Shard) readAfterRound(ctx context.Context, round uint64, read func(*kv.Reader, *shardstate.Head)) error {
	if err := s.group.waitWhileReady(ctx, func(head *shardstate.Head) bool { return head.LastDecision.GetRound() >= round || head.LostRound != 0 }); err != nil {
		return err
	}
	return s.group.readState(func(reader *kv.Reader, head *shardstate.Head) {
		if head.LostRound != 0 || head.LastDecision.GetRound() < round {
			reader.SetError(errHalted)
		} else {
			read(reader, head)
		}
	})
}

func (s shardService) WatchReports(request *hushpb.WatchReportsRequest, stream grpc.ServerStreamingServer[hushpb.WatchReportsResponse]) error {
	err := s.checkShard(request.Shard)
	cursor := shardstate.IntakeCursor{CompleteRound: min(request.AfterRound, math.MaxInt64)}
	for err == nil {
		var response *hushpb.WatchReportsResponse
		if err = s.readAfterRound(stream.Context(), cursor.CompleteRound+1, func(reader *kv.Reader, head *shardstate.Head) {
			response = s.config.ListReports(reader, head, &cursor)
		}); err == nil {
			err = stream.Send(response)
		}
	}
	return err
}

func (s shardService) GetShardHead(ctx context.Context, request *hushpb.GetShardHeadRequest) (*shardstate.Head, error) {
	if err := s.checkShard(request.Shard); err != nil {
		return nil, err
	}
	if err := s.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return s.group.head.Load(), nil
}

func (s shardService) ExportRecords(ctx context.Context, request *hushpb.ExportRecordsRequest) (response *hushpb.ExportRecordsResponse, err error) {
	if err := s.checkShard(request.Shard); err != nil {
		return nil, err
	}
	if size := len(dataflow.AddressPartitions{}); len(request.AddressPartitions) != size {
		return nil, status.Errorf(codes.InvalidArgument, "address_partitions has %d bytes, expected %d", len(request.AddressPartitions), size)
	}
	err = s.readAfterRound(ctx, request.LastRound, func(reader *kv.Reader, head *shardstate.Head) {
		response = s.config.ExportRecords(reader, head, request)
	})
	return response, err
}
