package entry

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role"
)

// A new, wiped or rolled-back shard may lack suspensions. So a starting replica serves only once its list is confirmed: by
// moderation, by a serving replica, or by the other five operators. Until then it opens no round, which would hide a rollback.

// The values of role.Waiter.DescribeWait of a shard without a confirmed suspension list.
const (
	suspensionWait         = "waits for the suspension list, from moderation or from an entry shard that holds it"
	outdatedSuspensionWait = suspensionWait + ": its own copy lacks a later sanction or revocation"
)

// copySuspensions returns the copy of the list that is in the log, where it outlives restarts.
func (l *shardLog) copySuspensions() *suspensionCopy {
	return newSuspensionCopy(l.env, l.state.GetSuspensions, func(ctx context.Context, delta *hushpb.SuspensionDelta, _ *suspensionlist.List) error {
		return l.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_SuspensionDelta{SuspensionDelta: delta}})
	})
}

func (l *shardLog) followSuspensions(ctx context.Context) {
	l.suspensions.followModeration(ctx, l.confirmSuspensions)
}

// confirmSuspensions has no effect without a list.
func (l *shardLog) confirmSuspensions() {
	if l.state.GetSuspensions().Signed != nil && !l.areSuspensionsConfirmed.Swap(true) {
		l.confirmationSignal.Broadcast()
	}
}

// hasSuspensions is false while this replica must not admit members.
func (l *shardLog) hasSuspensions() bool { return l.areSuspensionsConfirmed.Load() }

func (l *shardLog) describeSuspensionWait() string {
	switch {
	case l.hasSuspensions():
		return ""
	case l.isBehindCheckpoint.Load():
		return outdatedSuspensionWait
	default:
		return suspensionWait
	}
}

// confirmSuspensionsByWitnesses confirms the list once no checkpoint is ahead of it, and the log has the newest committed round.
// The round shows a rollback even if moderation could reach only the entry.
func (l *shardLog) confirmSuspensionsByWitnesses(ctx context.Context) {
	for !l.hasSuspensions() {
		if l.coversCheckpoints(ctx) {
			if hasMissed, err := l.hasMissedCommittedRound(ctx); err == nil && !hasMissed {
				l.confirmSuspensions()
			}
		}
		if notify.Sleep(ctx, resubscribeDelay) != nil {
			return
		}
	}
}

// coversCheckpoints reads a majority of the control replicas of every witness operator. No round commits without those.
func (l *shardLog) coversCheckpoints(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	list := l.state.GetSuspensions()
	var isBehind atomic.Bool
	hasAnswers := l.env.CallWitnesses(ctx, len(role.WitnessOperators), func(connection grpc.ClientConnInterface) error {
		response, err := hushrpc.NewSuspensionWitnessClient(connection).ListCheckpoints(ctx, new(hushpb.ListCheckpointsRequest))
		for _, checkpoint := range response.GetCheckpoints() {
			if list.IsBehind(checkpoint.GetSealedVersion()) {
				isBehind.Store(true)
			}
		}
		return err
	})
	l.isBehindCheckpoint.Store(isBehind.Load() && list.Signed != nil)
	return hasAnswers && !isBehind.Load()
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
	adoptList := func(replicas []string) {
		if l.suspensions.copyFromShard(ctx, replicas) == nil {
			l.confirmSuspensions()
		}
	}
	for {
		var calls sync.WaitGroup
		for _, shard := range l.env.Topology().Shards {
			if shard.Number != l.number {
				calls.Go(func() { adoptList(shard.Replicas) })
				continue
			}
			for _, nodeName := range shard.Replicas {
				calls.Go(func() { adoptList([]string{nodeName}) })
			}
		}
		calls.Wait()
		if l.hasSuspensions() || notify.Sleep(ctx, resubscribeDelay) != nil {
			return
		}
	}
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
	// A confirmation follows the list that it confirms.
	response := &hushpb.GetHeldSuspensionsResponse{StartUnixMs: s.log.startUnixMs.Load(), IsUnconfirmed: !s.log.hasSuspensions()}
	list := s.log.state.GetSuspensions()
	if request.FirstPage == 0 {
		response.List = list.Signed
	}
	// A caller of an earlier release sends no versions, and would take a head for an empty list.
	if count := len(request.PageVersions); count == suspensionlist.PageCount {
		response.Pages, response.NextPage = list.SelectPages(request.PageVersions, request.FirstPage)
	} else if len(list.ListPages()) > 0 {
		return nil, status.Errorf(codes.InvalidArgument, "page_versions has %d elements, expected %d", count, suspensionlist.PageCount)
	}
	return response, nil
}

// OfferSuspensions implements hushrpc.EntrySuspensionsServer.
func (s suspensionService) OfferSuspensions(ctx context.Context, delta *hushpb.SuspensionDelta) (*hushpb.OfferSuspensionsResponse, error) {
	if err := s.log.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	outcome, err := s.log.suspensions.applyDelta(ctx, delta)
	if err == nil && outcome.IsIncomplete {
		err = errConflictingPages
	}
	return new(hushpb.OfferSuspensionsResponse), err
}

var errConflictingPages = errors.New("two copies of the suspension list conflict until moderation has merged them")

// enforceSuspensions passes on warnings, and ends the connections of suspended members.
func (m *memberRegistry) enforceSuspensions(ctx context.Context) {
	enforced := new(suspensionlist.List)
	for m.log.state.WaitUntil(ctx, func() bool { return m.log.state.GetSuspensions() != enforced }) == nil {
		previous := enforced
		if enforced = m.log.state.GetSuspensions(); enforced.HasSameRows(previous) {
			continue
		}
		for _, conn := range m.members.listConnections() {
			sendWarning(conn, previous, enforced)
			if cause := enforced.FindRefusal(conn.member); cause != nil {
				conn.closeWithRefusal(cause)
			}
		}
	}
}

func sendWarning(conn *connection, previous, current *suspensionlist.List) {
	standing := current.FindStanding(conn.member)
	if standing != nil && standing.WarnedUnixMs > previous.FindStanding(conn.member).GetWarnedUnixMs() {
		conn.sendFrames(&hushpb.ServerFrame{WarnedUnixMs: standing.WarnedUnixMs, Warning: &hushpb.Sanction{Reason: standing.WarningReason, Contact: current.Contact}})
	}
}
