package mailbox

import (
	"context"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// followControlStream follows a stream of an operator's control replicas until ctx ends or handle fails.
func followControlStream[T any](
	ctx context.Context, env *role.Environment, operator directory.Operator,
	open func(context.Context, grpc.ClientConnInterface) (grpc.ServerStreamingClient[T], error), handle func(*T) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	cancel(transport.Follow(ctx, env.Pool, transport.Subscription[T]{
		ListNodes: func() []string { return env.Store.Topology(operator).Control },
		Open:      open,
		Handle: func(message *T) error {
			err := handle(message)
			if err != nil {
				cancel(err)
			}
			return err
		},
		IdleTimeout: env.Network.RoundInterval + maxStreamDelay,
	}))
	return context.Cause(ctx)
}

// waitForAcceptedLoss logs a halt, and blocks until the operator has accepted the loss of lostRound.
func waitForAcceptedLoss(ctx context.Context, env *role.Environment, message string, lostRound uint64) error {
	env.Logger.Error(message, "lost_round", lostRound, "current_round", env.CurrentRound(),
		"hint", "restore newer disks, or set accepted_loss_round in the mailbox topology to current_round")
	return env.Store.WaitUntil(ctx, func() bool { return env.Topology().AcceptedLossRound >= lostRound })
}
