package role

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
)

// CallControl makes a hedged call to operator's control replicas. It starts at this node's own replica, if
// there is one, and otherwise spreads the calling nodes over the replicas.
func CallControl[T any](ctx context.Context, env *Environment, operator directory.Operator, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	return transport.Call(ctx, env.Pool, transport.PreferNode(env.Store.Topology(operator).Control, env.NodeName), call)
}

// FollowStream follows subscription until ctx ends. After a final error it waits retryDelay and
// subscribes again, so that another group's refusal does not restart this node. streamName is for the log.
func FollowStream[T any](ctx context.Context, env *Environment, streamName string, retryDelay time.Duration, subscription transport.Subscription[T]) {
	for {
		err := transport.Follow(ctx, env.Pool, subscription)
		if notify.Sleep(ctx, retryDelay) != nil {
			return
		}
		env.Logger.Warn("subscription was refused and is being retried", "stream", streamName, "error", err)
	}
}
