package replica

import (
	"context"
	"slices"

	"hushmarket.example/hush/internal/replica/consensus"
)

const maxPendingReadCount = 65536

// Propose commits command and returns the result of its first local Apply. It works on any replica, and retries
// after a leader change or message loss until ctx is done. A command can therefore be applied more than once, and
// must be idempotent. After a context error or ErrStopped it may still be applied. Propose copies command.
func (g *Group) Propose(ctx context.Context, command []byte) (result []byte, err error) {
	if len(command) > MaxCommandSize {
		return nil, ErrCommandTooLarge
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer g.host.metrics.startTimer(g.name, "propose").ObserveDuration()
	buffer, results := consensus.NewProposalBuffer(command), make(chan []byte, 1)
	var id uint64
	g.updateNode(func() {
		var ok bool
		if id, ok = g.node.Propose(buffer); ok {
			g.proposalResults[id] = results
		} else {
			err = ErrOverloaded
		}
	})
	if err != nil {
		return nil, err
	}
	if result, err = receiveValue(ctx, g, results); err != nil {
		g.updateNode(func() {
			g.node.RemoveProposal(id)
			delete(g.proposalResults, id)
		})
	}
	return result, err
}

// ListUnappliedCommands returns the commands that the local log has received and not yet applied. They may never commit,
// but those that do precede every later proposal. The caller must not modify them.
func (g *Group) ListUnappliedCommands() [][]byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.node.ListUnappliedCommands()
}

// ReadBarrier returns once the local state includes every command that was committed before the call. It works on
// any replica and relies on no clock. Concurrent calls share one round trip to a quorum.
func (g *Group) ReadBarrier(ctx context.Context) (err error) {
	done := make(chan struct{})
	var id uint64
	g.updateNode(func() {
		if len(g.pendingReads) < maxPendingReadCount {
			id = g.node.RequestRead()
			g.pendingReads[id] = done
		} else {
			err = ErrOverloaded
		}
	})
	if err != nil {
		return err
	}
	if _, err = receiveValue(ctx, g, done); err != nil {
		g.updateNode(func() { delete(g.pendingReads, id) })
	}
	return err
}

// RunAsLeader calls run once in each term in which this replica is the leader, after the entries of earlier terms
// are applied, and cancels its context on step-down. It returns when ctx is done or the group stops, after run has
// returned. It is not a lock: a deposed leader learns of its successor late, and its proposals still commit.
func (g *Group) RunAsLeader(ctx context.Context, run func(ctx context.Context)) {
	for lastTerm := uint64(0); ctx.Err() == nil; {
		status, err := g.waitForStatus(ctx, func(status consensus.Status) bool { return status.LeaderTerm > lastTerm })
		if err != nil {
			return
		}
		lastTerm = status.LeaderTerm
		termCtx, cancel := g.cancelOnStatus(ctx, func(current consensus.Status) bool { return current.LeaderTerm != status.LeaderTerm })
		run(termCtx)
		<-termCtx.Done()
		cancel()
	}
}

// TransferLeadership starts a transfer to the most current follower, and reports whether it could.
func (g *Group) TransferLeadership() (isTransferring bool) {
	g.updateNode(func() { isTransferring = g.node.TransferLeadership() })
	return isTransferring
}

// Status returns the current status.
func (g *Group) Status() Status {
	current, _ := g.watchStatus()
	status := Status{
		Name: g.name, Ready: current.IsReady, IsLeader: current.IsLeader, Leader: current.Leader,
		Term: current.Term, CommitIndex: current.CommitIndex, AppliedIndex: current.AppliedIndex, IncompatiblePeers: g.listIncompatiblePeers(),
		HasRecovered: current.HasRecovered, IncarnationID: current.IncarnationID,
		Scrubbed: g.isScrubbed.Load() && g.hasCaughtUp.Load(), IsStalled: g.isStalled(), IsIsolated: g.isIsolated,
	}
	for _, member := range current.Membership.GetMembers() {
		if member.IsLearner {
			status.Learners = append(status.Learners, member.Name)
		} else {
			status.Voters = append(status.Voters, member.Name)
		}
	}
	slices.Sort(status.Voters)
	slices.Sort(status.Learners)
	return status
}

// WaitReady blocks until Status().Ready.
func (g *Group) WaitReady(ctx context.Context) error {
	_, err := g.waitForStatus(ctx, func(status consensus.Status) bool { return status.IsReady })
	return err
}

func (g *Group) watchStatus() (status consensus.Status, changed <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status, g.statusChanged
}

func (g *Group) waitForStatus(ctx context.Context, isExpected func(consensus.Status) bool) (consensus.Status, error) {
	for {
		status, changed := g.watchStatus()
		if isExpected(status) {
			return status, nil
		}
		if _, err := receiveValue(ctx, g, changed); err != nil {
			return status, err
		}
	}
}

// cancelOnStatus returns a context that is canceled once shouldCancel is true or the group stops.
func (g *Group) cancelOnStatus(parent context.Context, shouldCancel func(consensus.Status) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		_, _ = g.waitForStatus(ctx, shouldCancel)
	}()
	return ctx, cancel
}

// receiveValue receives from channel, unless ctx is done or group stops first.
func receiveValue[T any](ctx context.Context, group *Group, channel <-chan T) (value T, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-group.ctx.Done():
		return value, ErrStopped
	}
}
