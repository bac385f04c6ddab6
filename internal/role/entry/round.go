package entry

import (
	"context"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// roundRunner takes each round from its close to its replies and its release, and reports it to the control group.
type roundRunner struct {
	env       *role.Environment
	log       *shardLog
	decisions *decisionFeed
	timer     *sealTimer
	flushes   *flushSchedule
	load      *loadMeter
	metrics   *shardMetrics
	workers   *sync.WaitGroup

	// sealSignal is broadcast when a round has been sealed.
	sealSignal notify.Signal
	mutex      sync.Mutex
	rounds     map[uint64]*liveRound
}

// startRounds runs each round that the replicated state holds. Every replica runs every round, so
// that no step waits for an election to assign it.
func (r *roundRunner) startRounds(ctx context.Context) {
	_ = r.log.state.WaitUntil(ctx, func() bool {
		for _, plan := range r.log.state.ListPlans() {
			r.startRound(ctx, plan)
		}
		return false
	})
}

// startRound returns the local state of a round, and runs the round unless it is running.
func (r *roundRunner) startRound(ctx context.Context, plan *hushpb.RoundPlan) *liveRound {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if round := r.rounds[plan.Round]; round != nil {
		return round
	}
	round := &liveRound{plan: plan}
	r.rounds[plan.Round] = round
	r.workers.Go(func() {
		r.closeRound(ctx, round)
		r.releaseRound(ctx, plan.Round)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.rounds, plan.Round)
	})
	return round
}

// closeRound returns once the round is sealed, decided or released.
func (r *roundRunner) closeRound(ctx context.Context, round *liveRound) {
	number := round.plan.Round
	closeTime := r.env.Network.CloseTime(number)
	// A round that has opened after its close time closes now.
	openedAge := min(r.log.measureAge(number), r.timer.getMaxLateness())
	lateness := max(openedAge, 0)
	if r.env.Clock.WaitUntil(ctx, closeTime.Add(lateness+sealDelay)) != nil {
		return
	}
	r.timer.waitForHeldAdmissions(ctx, round.plan, openedAge)
	r.timer.waitForLateAdmissions(ctx, number, lateness)
	r.timer.waitForEmptyLanes(ctx, number, openedAge)
	for ctx.Err() == nil {
		switch phase := r.log.state.ViewRound(number).Phase; {
		case phase == entrystate.PhaseSealed:
			r.sealSignal.Broadcast()
			// The reply pass lets the hops release the round, so it runs for an empty lane too,
			// unless this replica is catching up.
			window := lateFetchWindow + r.timer.openings.computeExcessDelay(r.env.Network)
			if !r.decisions.isSettled(number) {
				window += lateness
			}
			if r.log.measureAge(number) < window {
				r.startReplyPass(ctx, round, r.log.getLane())
			}
			return
		case phase == entrystate.PhaseOpen:
			if r.proposeClose(ctx, number) == nil {
				continue
			}
		case phase == entrystate.PhaseAbandoned && !r.decisions.isSettled(number):
			requestAbort(ctx, r.env, number)
		case phase != entrystate.PhaseUnknown: // A round is unknown here only during the replay after a snapshot.
			return
		}
		_ = notify.Sleep(ctx, retryInterval)
	}
}

// proposeClose seals a round if this replica has run since before it opened, which shows that the
// group has lost none of its admissions. If no replica can show that, the round is abandoned.
func (r *roundRunner) proposeClose(ctx context.Context, round uint64) error {
	command := &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}}
	var delay time.Duration
	if !r.log.uptime.coversRound(round) {
		if err := r.log.group.ReadBarrier(ctx); err != nil {
			return err
		}
		command.Command, delay = &hushpb.EntryShardCommand_Abandon{Abandon: round}, abandonDelay
	} else if !r.log.group.Status().IsLeader {
		delay = followerSealDelay
	}
	if r.log.waitForPhase(ctx, round, entrystate.PhaseSealed, delay) {
		return nil
	}
	return r.log.proposeHeader(ctx, command)
}

// releaseRound drops a round retentionDelay after its decision.
func (r *roundRunner) releaseRound(ctx context.Context, round uint64) {
	// A peer may release the round although this replica has not received the decision.
	for !r.decisions.isSettled(round) {
		if r.log.waitForPhase(ctx, round, entrystate.PhaseReleased, retryInterval) || ctx.Err() != nil {
			return
		}
	}
	// The reports omit a released round, so the governor would never learn of the slowest ones.
	if decisionDelay := r.log.measureAge(round); r.log.uptime.coversRound(round) {
		defer time.AfterFunc(retentionDelay/2, func() { r.load.finishRound(round, decisionDelay, r.log.measureAge(round)) }).Stop()
	}
	for delay := retentionDelay; !r.log.waitForPhase(ctx, round, entrystate.PhaseReleased, delay) && ctx.Err() == nil; delay = retryInterval {
		_ = r.log.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: round}})
	}
}
