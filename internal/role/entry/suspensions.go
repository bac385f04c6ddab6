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
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// A new, wiped or rolled-back shard may lack suspensions. So a starting replica serves only once its list is confirmed: by
// moderation, by a serving replica, or by the mailbox tier's decisions. Until then it opens no round, which would hide a rollback.

// suspensionWait is the role.Waiter.DescribeWait of a shard without a confirmed suspension list.
const suspensionWait = "waits for the suspension list, from moderation or from an entry shard that holds it"

// followSuspensions copies moderation's suspension list into the log, where it outlives restarts.
func (l *shardLog) followSuspensions(ctx context.Context) {
	followSuspensions(ctx, l.env, l.state.GetSuspensions, func(signed *hushpb.Signed, _ *hushpb.SuspensionList) error {
		return l.proposeSuspensions(ctx, signed)
	}, l.confirmSuspensions)
}

func (l *shardLog) proposeSuspensions(ctx context.Context, signed *hushpb.Signed) error {
	return l.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Suspensions{Suspensions: signed}})
}

// confirmSuspensions has no effect without a list.
func (l *shardLog) confirmSuspensions() {
	if l.state.GetSuspensions().Signed != nil && !l.areSuspensionsConfirmed.Swap(true) {
		l.confirmationSignal.Broadcast()
	}
}

// hasSuspensions is false while this replica must not admit members.
func (l *shardLog) hasSuspensions() bool { return l.areSuspensionsConfirmed.Load() }

// confirmSuspensionsByDecisions confirms the list once the log has the newest committed round.
func (l *shardLog) confirmSuspensionsByDecisions(ctx context.Context) {
	for !l.hasSuspensions() {
		if hasMissed, err := l.hasMissedCommittedRound(ctx); err == nil && !hasMissed {
			l.confirmSuspensions()
		}
		if notify.Sleep(ctx, resubscribeDelay) != nil {
			return
		}
	}
}

func (l *shardLog) hasMissedCommittedRound(ctx context.Context) (bool, error) {
	return callControl(ctx, l.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (bool, error) {
		newest, _, err := l.env.FetchDecision(ctx, connection, 0, func(*hushpb.Decision) bool { return true })
		if err == nil {
			err = l.group.ReadBarrier(ctx)
		}
		lastRound := max(l.state.BuildReport().LastRound, firstRound-1)
		if err != nil || newest.Round <= lastRound {
			return false, err
		}
		missed, _, err := l.env.FetchDecision(ctx, connection, lastRound, func(next *hushpb.Decision) bool { return next.Committed || next.Round >= newest.Round })
		return missed.GetCommitted(), err
	})
}

// copyPeerSuspensions asks each other shard, and each replica of this one, because moderation may be down.
// It repeats that until the list is confirmed.
func (l *shardLog) copyPeerSuspensions(ctx context.Context) {
	for {
		var calls sync.WaitGroup
		for _, shard := range l.env.Topology().Shards {
			if shard.Number != l.number {
				calls.Go(func() { l.adoptSuspensions(ctx, shard.Replicas) })
				continue
			}
			for _, nodeName := range shard.Replicas {
				calls.Go(func() { l.adoptSuspensions(ctx, []string{nodeName}) })
			}
		}
		calls.Wait()
		if l.hasSuspensions() || notify.Sleep(ctx, resubscribeDelay) != nil {
			return
		}
	}
}

// adoptSuspensions takes a superseding list, and a confirmation, from any of replicas.
func (l *shardLog) adoptSuspensions(ctx context.Context, replicas []string) {
	response, list, err := fetchHeldSuspensions(ctx, l.env, replicas, nil)
	if err == nil {
		err = l.proposeSupersedingList(ctx, response.List, list)
	}
	if err == nil && !response.IsUnconfirmed {
		l.confirmSuspensions()
	}
}

// proposeSupersedingList has no effect unless the verified list supersedes the held one.
func (l *shardLog) proposeSupersedingList(ctx context.Context, signed *hushpb.Signed, list *hushpb.SuspensionList) error {
	if !l.state.GetSuspensions().IsSupersededBy(list) {
		return nil
	}
	return l.proposeSuspensions(ctx, signed)
}

// fetchHeldSuspensions returns the verified list of the shard with replicas, or an error if it has none. offeredList may be nil.
func fetchHeldSuspensions(ctx context.Context, env *role.Environment, replicas []string, offeredList *hushpb.Signed) (*hushpb.GetHeldSuspensionsResponse, *hushpb.SuspensionList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := transport.Call(ctx, env.Pool, replicas, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetHeldSuspensionsResponse, error) {
		return hushrpc.NewEntrySuspensionsClient(connection).GetHeldSuspensions(ctx, &hushpb.GetHeldSuspensionsRequest{OfferedList: offeredList})
	})
	if err != nil {
		return nil, nil, err
	}
	if response.List == nil {
		return nil, nil, errors.New("the entry shard holds no suspension list")
	}
	list := new(hushpb.SuspensionList)
	return response, list, env.Network.Verify(directory.Moderation, response.List, list)
}

// followSuspensions passes each verified list that is newer than getHeld's to storeList, until ctx ends. It calls
// confirmList whenever the held list is moderation's newest.
func followSuspensions(ctx context.Context, env *role.Environment, getHeld func() *entrystate.SuspensionList, storeList func(*hushpb.Signed, *hushpb.SuspensionList) error, confirmList func()) {
	role.FollowStream(ctx, env, "suspensions", resubscribeDelay, transport.Subscription[hushpb.WatchSuspensionsResponse]{
		ListNodes:   func() []string { return env.Store.Topology(directory.Moderation).Control },
		IdleTimeout: suspensionIdleTimeout,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchSuspensionsResponse], error) {
			return hushrpc.NewModerationMembersClient(connection).WatchSuspensions(ctx, &hushpb.WatchSuspensionsRequest{HeldList: getHeld().Signed})
		},
		Handle: func(response *hushpb.WatchSuspensionsResponse) error {
			var err error
			if list := new(hushpb.SuspensionList); response.List != nil {
				if err = env.Network.Verify(directory.Moderation, response.List, list); err == nil && list.Version > getHeld().Version {
					err = storeList(response.List, list)
				}
			}
			if err == nil {
				confirmList()
			}
			return err
		},
	})
}

type suspensionService struct {
	hushrpc.UnimplementedEntrySuspensionsServer
	log *shardLog
}

// GetHeldSuspensions implements hushrpc.EntrySuspensionsServer.
func (s suspensionService) GetHeldSuspensions(ctx context.Context, request *hushpb.GetHeldSuspensionsRequest) (*hushpb.GetHeldSuspensionsResponse, error) {
	if err := s.log.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	if list := new(hushpb.SuspensionList); request.OfferedList != nil {
		if err := s.log.env.Network.Verify(directory.Moderation, request.OfferedList, list); err != nil {
			return nil, err
		}
		if err := s.log.proposeSupersedingList(ctx, request.OfferedList, list); err != nil {
			return nil, err
		}
	}
	isUnconfirmed := !s.log.hasSuspensions() // A confirmation follows the list that it confirms.
	return &hushpb.GetHeldSuspensionsResponse{List: s.log.state.GetSuspensions().Signed, StartUnixMs: s.log.startUnixMs.Load(), IsUnconfirmed: isUnconfirmed}, nil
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
