package entry

import (
	"context"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// proposeCommand returns once command has been applied locally. After an error, it may still commit.
func proposeCommand(ctx context.Context, group *replica.Group, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := group.Propose(ctx, command)
	return err
}

// callControl is role.CallControl with callTimeout, for the calls that members wait for.
func callControl[T any](ctx context.Context, env *role.Environment, operator directory.Operator, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return role.CallControl(ctx, env, operator, call)
}

// requestAbort asks the mailbox tier once to abort round. Callers repeat it until the round is decided.
func requestAbort(ctx context.Context, env *role.Environment, round uint64) {
	_, err := callControl(ctx, env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.AbortRoundResponse, error) {
		return hushrpc.NewMailboxRoundsClient(connection).AbortRound(ctx, &hushpb.AbortRoundRequest{Round: round})
	})
	env.Logger.Info("requested the abort of a round that a shard cannot seal", "round", round, "error", err)
}
