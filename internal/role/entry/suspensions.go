package entry

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// suspensionWait is the role.Waiter.DescribeWait of a shard without a suspension list.
const suspensionWait = "waits for the suspension list, from moderation or from an entry shard that holds it"

// followSuspensions copies moderation's suspension list into the log, where it outlives restarts.
func (l *shardLog) followSuspensions(ctx context.Context) {
	followSuspensions(ctx, l.env, l.state.GetSuspensions, func(signed *hushpb.Signed, _ *hushpb.SuspensionList) error {
		return l.proposeSuspensions(ctx, signed)
	})
}

func (l *shardLog) proposeSuspensions(ctx context.Context, signed *hushpb.Signed) error {
	return l.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Suspensions{Suspensions: signed}})
}

// hasSuspensions is false for a new or wiped shard, which must not admit members yet.
func (l *shardLog) hasSuspensions() bool { return l.state.GetSuspensions().Signed != nil }

// copyPeerSuspensions adopts a superseding list of another shard, because moderation may be down while this one is new,
// wiped or rolled back. It asks each other shard once, and repeats that while this one has no list.
func (l *shardLog) copyPeerSuspensions(ctx context.Context) {
	for {
		var calls sync.WaitGroup
		for _, shard := range l.env.Topology().Shards {
			if shard.Number != l.number {
				calls.Go(func() {
					if signed, list, err := fetchHeldSuspensions(ctx, l.env, shard.Replicas); err == nil && l.state.GetSuspensions().IsSupersededBy(list) {
						_ = l.proposeSuspensions(ctx, signed) // Without a list, the next pass repeats it.
					}
				})
			}
		}
		calls.Wait()
		if l.hasSuspensions() || notify.Sleep(ctx, resubscribeDelay) != nil {
			return
		}
	}
}

// fetchHeldSuspensions returns the verified list of the shard with replicas, or an error if it has none.
func fetchHeldSuspensions(ctx context.Context, env *role.Environment, replicas []string) (*hushpb.Signed, *hushpb.SuspensionList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := transport.Call(ctx, env.Pool, replicas, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetHeldSuspensionsResponse, error) {
		return hushpb.NewEntrySuspensionsClient(connection).GetHeldSuspensions(ctx, new(hushpb.GetHeldSuspensionsRequest))
	})
	if err != nil {
		return nil, nil, err
	}
	if response.List == nil {
		return nil, nil, errors.New("the entry shard holds no suspension list")
	}
	list := new(hushpb.SuspensionList)
	return response.List, list, env.Network.Verify(directory.Moderation, response.List, list)
}

// followSuspensions passes each verified list that is newer than getHeld's to storeList, until ctx ends.
func followSuspensions(ctx context.Context, env *role.Environment, getHeld func() *entrystate.SuspensionList, storeList func(*hushpb.Signed, *hushpb.SuspensionList) error) {
	role.FollowStream(ctx, env, "suspensions", resubscribeDelay, transport.Subscription[hushpb.WatchSuspensionsResponse]{
		ListNodes:   func() []string { return env.Store.Topology(directory.Moderation).Control },
		IdleTimeout: suspensionIdleTimeout,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchSuspensionsResponse], error) {
			return hushpb.NewModerationMembersClient(connection).WatchSuspensions(ctx, &hushpb.WatchSuspensionsRequest{HeldList: getHeld().Signed})
		},
		Handle: func(response *hushpb.WatchSuspensionsResponse) error {
			if response.List == nil {
				return nil
			}
			list := new(hushpb.SuspensionList)
			if err := env.Network.Verify(directory.Moderation, response.List, list); err != nil || list.Version <= getHeld().Version {
				return err
			}
			return storeList(response.List, list)
		},
	})
}

type suspensionService struct {
	hushpb.UnimplementedEntrySuspensionsServer
	log *shardLog
}

// GetHeldSuspensions implements hushpb.EntrySuspensionsServer.
func (s suspensionService) GetHeldSuspensions(ctx context.Context, _ *hushpb.GetHeldSuspensionsRequest) (*hushpb.GetHeldSuspensionsResponse, error) {
	if err := s.log.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return &hushpb.GetHeldSuspensionsResponse{List: s.log.state.GetSuspensions().Signed, StartUnixMs: s.log.startUnixMs.Load()}, nil
}

// enforceSuspensions passes on warnings, and ends the connections of suspended members.
func (m *memberRegistry) enforceSuspensions(ctx context.Context) {
	enforced := new(entrystate.SuspensionList)
	for m.log.state.WaitUntil(ctx, func() bool { return m.log.state.GetSuspensions() != enforced }) == nil {
		previous := enforced
		enforced = m.log.state.GetSuspensions()
		for _, conn := range m.members.listConnections() {
			sendWarning(conn, previous, enforced)
			if cause := enforced.FindRefusal(conn.member); cause != nil {
				conn.closeWithRefusal(cause)
			}
		}
	}
}

func sendWarning(conn *connection, previous, current *entrystate.SuspensionList) {
	if standing := current.FindStanding(conn.member); standing.GetWarnedUnixMs() > previous.FindStanding(conn.member).GetWarnedUnixMs() {
		conn.sendFrames(&hushpb.ServerFrame{WarnedUnixMs: standing.WarnedUnixMs, Warning: &hushpb.Sanction{Reason: standing.WarningReason, Contact: current.Contact}})
	}
}
