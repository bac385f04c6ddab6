package moderation

// A shard that is published but not started streams nothing, so its cursor stays at 0. Mailbox control knows that it has no reports.

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

const unusedShardsLifetime = 5 * time.Second

// unusedShards is valid only briefly, and for one topology, because a shard that comes into use takes over earlier reports.
type unusedShards struct {
	*hushpb.ListUnusedShardsResponse
	topology   *directory.Topology
	expiryTime time.Time
}

// pollUnusedShards runs on every replica, because each reports the intake's progress.
func (m *Moderation) pollUnusedShards(ctx context.Context) error {
	for {
		if topology := m.env.Store.Topology(directory.Mailbox); len(topology.Shards) > 1 {
			m.fetchUnusedShards(ctx, topology)
		}
		if err := notify.Sleep(ctx, cursorInterval); err != nil {
			return err
		}
	}
}

// fetchUnusedShards ignores a failure, after which every shard counts as used.
func (m *Moderation) fetchUnusedShards(ctx context.Context, topology *directory.Topology) {
	expiryTime := time.Now().Add(unusedShardsLifetime)
	ctx, cancel := context.WithDeadline(ctx, expiryTime)
	defer cancel()
	response, err := role.CallControl(ctx, m.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.ListUnusedShardsResponse, error) {
			return hushrpc.NewMailboxAnswersClient(connection).ListUnusedShards(ctx, new(hushpb.ListUnusedShardsRequest))
		})
	if err == nil {
		m.unusedShards.Store(&unusedShards{response, topology, expiryTime})
	}
}

// findUnusedRound returns a round up to which shard is known to have stored no report, or 0.
func (m *Moderation) findUnusedRound(topology *directory.Topology, shard uint32) uint64 {
	unused := m.unusedShards.Load()
	if unused == nil || unused.topology != topology || time.Now().After(unused.expiryTime) || !slices.Contains(unused.Shards, shard) {
		return 0
	}
	return unused.DecidedRound
}
