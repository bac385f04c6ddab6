package entry

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// rosterTable holds the newest roster of each hop, for one leadership term. The zero value is ready to use.
type rosterTable struct {
	mutex sync.Mutex
	byHop map[directory.Operator]*hushpb.Roster
}

// followRoster runs until ctx ends.
func (t *rosterTable) followRoster(ctx context.Context, env *role.Environment, hop directory.Operator) {
	role.FollowStream(ctx, env, "roster", resubscribeDelay, transport.Subscription[hushpb.Roster]{
		ListNodes: func() []string { return env.Store.Topology(hop).GetControl() },
		// Another replica would have to measure the workers again, so only a failure should end the stream.
		IdleTimeout: env.Network.RoundInterval + health.ProbeTimeout,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.Roster], error) {
			return hushrpc.NewHopRosterClient(connection).WatchRoster(ctx, new(hushpb.WatchRosterRequest))
		},
		Handle: func(roster *hushpb.Roster) error {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if t.byHop == nil {
				t.byHop = map[directory.Operator]*hushpb.Roster{}
			}
			t.byHop[hop] = roster
			return nil
		},
	})
}

// applyRosters completes plan. For a hop that has sent no roster in this term, it repeats previous, which may be nil.
func (t *rosterTable) applyRosters(store *directory.Store, plan, previous *hushpb.RoundPlan) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	dataflow.ApplyRosters(plan, store.Topology, func(hop directory.Operator) *hushpb.Roster {
		if roster := t.byHop[hop]; roster != nil {
			return roster
		}
		return &hushpb.Roster{UnavailableWorkers: previous.GetUnavailableWorkers(), SlowWorkers: previous.GetSlowWorkers()}
	})
}
