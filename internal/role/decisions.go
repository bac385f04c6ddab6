package role

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// DecisionSubscription describes a stream of the mailbox tier's decisions.
type DecisionSubscription struct {
	// BuildRequest is called each time that the stream is opened.
	BuildRequest func() *hushpb.WatchDecisionsRequest
	// Handle receives each verified decision, and the response that carried it. An error reopens the stream.
	Handle func(*hushpb.Decision, *hushpb.WatchDecisionsResponse) error
	// IdleTimeout is as in transport.Subscription, and RetryDelay as in FollowStream.
	IdleTimeout, RetryDelay time.Duration
}

// FollowDecisions follows subscription until ctx ends.
func (e *Environment) FollowDecisions(ctx context.Context, subscription DecisionSubscription) {
	FollowStream(ctx, e, "decisions", subscription.RetryDelay, transport.Subscription[hushpb.WatchDecisionsResponse]{
		ListNodes: func() []string { return e.Store.Topology(directory.Mailbox).Control },
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchDecisionsResponse], error) {
			return hushrpc.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, subscription.BuildRequest())
		},
		Handle: func(response *hushpb.WatchDecisionsResponse) error {
			decision, err := e.Network.ParseDecision(response.Decision)
			if err != nil {
				return err
			}
			e.Dataflow.ObserveDecidedRound(decision.Round)
			return subscription.Handle(decision, response)
		},
		IdleTimeout: subscription.IdleTimeout,
	})
}

// FetchDecision returns the first decision after afterRound that satisfies condition, verified and in
// signed form. connection leads to a mailbox control replica. An afterRound of 0 starts at the newest decision.
func (e *Environment) FetchDecision(ctx context.Context, connection grpc.ClientConnInterface, afterRound uint64, condition func(*hushpb.Decision) bool) (*hushpb.Decision, *hushpb.Signed, error) {
	stream, err := hushrpc.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, &hushpb.WatchDecisionsRequest{AfterRound: afterRound})
	if err != nil {
		return nil, nil, err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return nil, nil, err
		}
		if decision, err := e.Network.ParseDecision(response.Decision); err != nil || condition(decision) {
			return decision, response.Decision, err
		}
	}
}
