package lane

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// relayJoin passes a request that this replica has refused to the control replicas that nodeName cannot reach. The leader
// keeps its leadership while it is partitioned from a lane, whose members could otherwise neither read nor upload.
// It returns refusal if none of those replicas plans the round. A relayed request is not relayed again.
func (p *Planner) relayJoin(ctx context.Context, nodeName string, request *hushpb.JoinRoundRequest, refusal error) (*hushpb.JoinRoundResponse, error) {
	if transport.IsFinal(refusal) || len(request.SuspectedNodes) == 0 {
		return nil, refusal
	}
	relayed := proto.CloneOf(request)
	relayed.SuspectedNodes, relayed.LaneNodeName = nil, nodeName
	for _, target := range p.env.Topology().Control {
		if target == p.env.NodeName || !slices.Contains(request.SuspectedNodes, target) || p.env.Pool.IsIsolatedFrom([]string{target}) {
			continue
		}
		if response, err := p.callPlanner(ctx, target, relayed); err == nil || status.Code(err) == codes.FailedPrecondition {
			return response, err
		}
	}
	return nil, refusal
}

// callPlanner makes one attempt, and cancels it once target is suspected.
func (p *Planner) callPlanner(ctx context.Context, target string, request *hushpb.JoinRoundRequest) (*hushpb.JoinRoundResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return transport.Hedge(transport.WithIsolationHandler(ctx, cancel), p.env.Pool, []string{target}, nil,
		func(ctx context.Context, attempt *transport.Attempt) (*hushpb.JoinRoundResponse, error) {
			response, err := hushrpc.NewLanePlansClient(attempt.Connection).JoinRound(ctx, request)
			if err != nil && !transport.IsFinal(err) {
				cancel()
			}
			return response, err
		})
}
