package mailbox

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/onion"
)

var (
	errRefused         = status.Error(codes.ResourceExhausted, "mailbox control is halted, or its answer queue is full")
	errShardsUnchecked = status.Error(codes.Unavailable, "a restarted mailbox control replica aborts no round until every shard has answered")
)

// controlService implements the gRPC services of a control replica.
type controlService struct {
	hushrpc.UnimplementedMailboxDecisionsServer
	hushrpc.UnimplementedMailboxRoundsServer
	hushrpc.UnimplementedMailboxAnswersServer
	hushrpc.UnimplementedMailboxControlServer
	hushrpc.UnimplementedChunkHoldingsServer
	*Control
}

// checkAvailable returns an error unless the state is known not to have been rolled back.
func (c *Control) checkAvailable() error {
	if !c.hasCheckedPeers.Load() {
		return errNotReady
	}
	if c.group.head.Load().LostDecision != nil {
		return errHalted
	}
	return nil
}

// executeCommand proposes a command that must not run on a rolled-back state.
func (c *Control) executeCommand(ctx context.Context, command *controlstate.Command) error {
	if err := c.checkAvailable(); err != nil {
		return err
	}
	if isAbort := command.GetAbortRound() != 0 || command.GetOpen().GetInvalid() || command.GetStaged().GetRefused(); isAbort && !c.hasCheckedShards.Load() {
		return errShardsUnchecked
	}
	result, err := c.group.Propose(ctx, hushpb.Marshal(command))
	if len(result) > 0 {
		return errRefused
	}
	return err
}

func (s controlService) WatchShardRounds(request *hushpb.WatchShardRoundsRequest, stream grpc.ServerStreamingServer[hushpb.WatchShardRoundsResponse]) error {
	if err := s.checkEvidence(stream.Context(), request.LastDecision); err != nil {
		return err
	}
	cursor := controlstate.ShardCursor{Shard: request.Shard, DecidedRound: request.LastDecision.GetRound()}
	for {
		previousHead := s.group.head.Load()
		if err := s.checkAvailable(); err != nil {
			return err
		}
		var response *hushpb.WatchShardRoundsResponse
		err := s.group.readState(func(reader *kv.Reader, head *controlstate.Head) { response = cursor.ReadNext(reader, head) })
		if err != nil {
			return err
		}
		if response != nil {
			err = stream.Send(response)
		} else {
			err = s.group.waitWhileReady(stream.Context(), func(head *controlstate.Head) bool { return head != previousHead })
		}
		if err != nil {
			return err
		}
	}
}

func (s controlService) ReportStaged(ctx context.Context, report *hushpb.StagedReport) (*hushpb.ReportStagedResponse, error) {
	_, report.NodeName = transport.GetCaller(ctx)
	return &hushpb.ReportStagedResponse{}, s.executeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: report}})
}

func (s controlService) GetOpenedRound(ctx context.Context, request *hushpb.GetOpenedRoundRequest) (opened *hushpb.OpenedRound, err error) {
	if err := s.group.waitWhileReady(ctx, func(head *controlstate.Head) bool { return controlstate.HasDecidedBefore(head, request.Round) }); err != nil {
		return nil, err
	}
	if err := s.checkAvailable(); err != nil {
		return nil, err
	}
	err = s.group.readState(func(reader *kv.Reader, head *controlstate.Head) {
		opened = controlstate.DescribeRound(reader, head, request)
	})
	if err == nil && opened == nil {
		err = status.Errorf(codes.Aborted, "round %d has aborted, was not opened or is no longer published", request.Round)
	}
	return opened, err
}

func (s controlService) ReportImported(ctx context.Context, report *hushpb.ImportedReport) (*hushpb.ReportImportedResponse, error) {
	return &hushpb.ReportImportedResponse{}, s.executeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Imported{Imported: report}})
}

func (s controlService) AbortRound(ctx context.Context, request *hushpb.AbortRoundRequest) (*hushpb.AbortRoundResponse, error) {
	// The request can overtake the round's plan.
	if err := s.group.waitWhileReady(ctx, func(head *controlstate.Head) bool { return controlstate.GetLastOpenedRound(head) >= request.Round }); err != nil {
		return nil, err
	}
	return &hushpb.AbortRoundResponse{}, s.abortRound(ctx, request.Round)
}

func (s controlService) GetLastOpenedRound(ctx context.Context, _ *hushpb.GetLastOpenedRoundRequest) (*hushpb.GetLastOpenedRoundResponse, error) {
	if err := s.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return &hushpb.GetLastOpenedRoundResponse{Round: controlstate.GetLastOpenedRound(s.group.head.Load())}, nil
}

func (s controlService) WriteAnswers(ctx context.Context, request *hushpb.WriteAnswersRequest) (*hushpb.WriteAnswersResponse, error) {
	bodySize := s.env.Network.OnionLayout.RecordBodySize
	if len(request.Answers) > maxAnswerBatch || slices.ContainsFunc(request.Answers, func(answer *hushpb.AnswerRecord) bool {
		return len(answer.Address) != onion.AddressSize || len(answer.WriteId) != onion.WriteIDSize || len(answer.Body) != bodySize
	}) {
		return nil, status.Errorf(codes.InvalidArgument, "expected at most %d answers, each with an address, write_id and body of %d, %d and %d bytes",
			maxAnswerBatch, onion.AddressSize, onion.WriteIDSize, bodySize)
	}
	// The state machine would take a part of the request, and each retry would queue that part again.
	if s.group.head.Load().QueuedAnswerBytes >= controlstate.MaxQueuedAnswerBytes*3/4 {
		return nil, errRefused
	}
	for answers := range slices.Chunk(request.Answers, batchBytes/bodySize) {
		command := &controlstate.Command{Command: &hushpb.MailboxControlCommand_Answers{Answers: &hushpb.WriteAnswersRequest{Answers: answers}}}
		if err := s.executeCommand(ctx, command); err != nil {
			return nil, err
		}
	}
	return &hushpb.WriteAnswersResponse{}, nil
}
