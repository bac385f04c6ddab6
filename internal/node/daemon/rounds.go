package daemon

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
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
	o.env.FollowDecisions(ctx, role.DecisionSubscription{
		BuildRequest: func() *hushpb.WatchDecisionsRequest {
			return &hushpb.WatchDecisionsRequest{AfterRound: o.decidedRound.Load()}
		},
		Handle:      o.recordDecision,
		IdleTimeout: o.env.Network.RoundTimeout + o.env.Network.RoundInterval,
		RetryDelay:  o.env.Network.RoundInterval,
	})
	return nil
}

func (o observerRole) recordDecision(decision *hushpb.Decision, _ *hushpb.WatchDecisionsResponse) error {
	if decision.Committed {
		o.committedRound.Store(decision.Round)
		o.committed.Inc()
	} else {
		o.aborted.Inc()
	}
	o.decidedRound.Store(decision.Round)
	return nil
}
