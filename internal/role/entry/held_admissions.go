package entry

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// The submissions that waited for a late round enter the admission queue together, ahead of those of the next rounds.
// So those rounds' seals follow the queue's progress, and not the clock. See journal/late-rounds.md.
const (
	// maxDrainRounds bounds that wait, in round intervals.
	maxDrainRounds    = 2
	drainPollInterval = 5 * sealPollInterval
	// A step of progress admits 1/drainStepDivisor of the expected members, so that a few late ones prolong no wait.
	drainStepDivisor = 32
)

// waitForHeldAdmissions returns once the queue has no more submissions for the round of plan, which opened here openedAge
// after its close time. It returns at once unless that round, or the previous one, opened late.
func (t *sealTimer) waitForHeldAdmissions(ctx context.Context, plan *hushpb.RoundPlan, openedAge time.Duration) {
	isPreviousOpen := func() bool { return t.log.state.ViewRound(plan.PreviousRound).Phase == entrystate.PhaseOpen }
	if t.isThrottled() || openedAge < -maxSealExtension && !isPreviousOpen() {
		return
	}
	t.drainingCount.Add(1)
	defer t.drainingCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, maxDrainRounds*t.env.Network.RoundInterval)
	defer cancel()
	// The first step includes the other replicas' delay in learning of the opening.
	deadline := time.Now().Add(t.computeMaxExtension())
	deficit, expectedCount := t.countDeficit(plan.Round)
	for stepDeficit := deficit; t.tolerance.isExceededBy(deficit) && time.Now().Before(deadline) && notify.Sleep(ctx, drainPollInterval) == nil; {
		if deficit, _ = t.countDeficit(plan.Round); deficit < stepDeficit-expectedCount/drainStepDivisor || isPreviousOpen() {
			stepDeficit, deadline = deficit, time.Now().Add(t.computeMaxExtension()*3/4)
		}
	}
}

// isDraining reports whether a seal waits for the admission queue, so that no submission in it is late.
func (t *sealTimer) isDraining() bool { return t.drainingCount.Load() > 0 }
