package daemon

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/transport"
)

// roundObserver follows the signed decisions, so that each operator can see from its own control
// replicas whether the whole network commits rounds. Nothing but status and metrics depends on it.
type roundObserver struct {
	decidedRound, committedRound atomic.Uint64
}

type observerRole struct {
	*roundObserver
	env                *role.Environment
	committed, aborted prometheus.Counter
}

func (o *roundObserver) newRole(env *role.Environment) role.Role {
	decisions := promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hush_node_rounds_total", Help: "Signed round decisions that this control replica has observed.",
	}, []string{"outcome"})
	return observerRole{o, env, decisions.WithLabelValues("committed"), decisions.WithLabelValues("aborted")}
}

// Run implements role.Role.
func (o observerRole) Run(ctx context.Context) error {
	for {
		// A refusal must not restart the node's other roles.
		_ = transport.Follow(ctx, o.env.Pool, transport.Subscription[hushpb.WatchDecisionsResponse]{
			ListNodes: func() []string { return o.env.Store.Topology(directory.Mailbox).Control },
			Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchDecisionsResponse], error) {
				return hushpb.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, &hushpb.WatchDecisionsRequest{AfterRound: o.decidedRound.Load()})
			},
			Handle:      o.recordDecision,
			IdleTimeout: o.env.Network.RoundTimeout + o.env.Network.RoundInterval,
		})
		if notify.Sleep(ctx, o.env.Network.RoundInterval) != nil {
			return nil
		}
	}
}

func (o observerRole) recordDecision(response *hushpb.WatchDecisionsResponse) error {
	var decision hushpb.Decision
	if err := o.env.Network.Verify(directory.Mailbox, response.Decision, &decision); err != nil {
		return err
	}
	if decision.Committed {
		o.committedRound.Store(decision.Round)
		o.committed.Inc()
	} else {
		o.aborted.Inc()
	}
	o.decidedRound.Store(decision.Round)
	return nil
}
