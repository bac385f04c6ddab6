package moderation

import (
	"context"
	"sync"
	"sync/atomic"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

// transferLeadershipIfIsolated runs for one term. The leader needs mailbox control, and each shard that stages rounds.
// A shard that has not started, or has drained, may be down, and must not make the leadership rotate.
func (m *Moderation) transferLeadershipIfIsolated(ctx context.Context) {
	var committed atomic.Pointer[hushpb.Decision]
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() {
		m.env.FollowDecisions(ctx, role.DecisionSubscription{
			BuildRequest: func() *hushpb.WatchDecisionsRequest { return new(hushpb.WatchDecisionsRequest) },
			Handle: func(decision *hushpb.Decision, _ *hushpb.WatchDecisionsResponse) error {
				if decision.Committed {
					committed.Store(decision)
				}
				return nil
			},
			IdleTimeout: m.env.Network.RoundTimeout, RetryDelay: retryDelay,
		})
	})
	m.env.TransferLeadershipIfIsolated(ctx, m.group, directory.Mailbox, func(topology *directory.Topology) []string {
		for _, number := range committed.Load().GetMailboxShards() {
			if replicas := topology.FindShard(number).GetReplicas(); m.env.Pool.IsIsolatedFrom(replicas) {
				return replicas
			}
		}
		return topology.Control
	})
}
