package entry

import (
	"context"
	"sync"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/entry/entrystate"
	"hushmarket.example/hush/internal/notify"
)

// A stall of a replica, or of a path that many members share, makes their submissions late together. The
// seal then waits for them, so that members need no margin for it in every round. See journal/seal-timing.md.
const (
	// maxSealExtension bounds that wait, as does half of a round interval.
	maxSealExtension = 200 * time.Millisecond
	sealPollInterval = 2 * time.Millisecond
	// minToleratedDeficit is the number of missing submissions that never delays a seal.
	minToleratedDeficit = 8
	// toleranceDecay applies in each round. It makes about one wait in 180 rounds time out.
	toleranceDecay = 1.0 / 256
	// A deficit above both of these bounds is a failure, not variance.
	minFailureDeficit = 64
	minFailureShare   = 0.05
)

// deficitTolerance is the number of submissions by which a round may fall short of recent ones without a wait.
// It adapts to the variance that background members and lossy links cause. The zero value is ready to use.
type deficitTolerance struct {
	mutex sync.Mutex
	limit float64
}

func (t *deficitTolerance) isExceededBy(deficit int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(deficit) > max(t.limit, minToleratedDeficit)
}

// observeDeficit takes the deficit that remained after a round's wait.
func (t *deficitTolerance) observeDeficit(deficit, expectedCount int) {
	if float64(deficit) > max(minFailureDeficit, minFailureShare*float64(expectedCount)) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.limit = max(t.limit, minToleratedDeficit); float64(deficit) > t.limit {
		t.limit *= 2
	} else {
		t.limit -= t.limit * toleranceDecay
	}
}

func (s *Shard) isThrottled() bool { return s.slotAllowance.Load() < directory.MaxSlotAllowance }

// computeAdmissionLimit returns the time after a round's close until which this replica proposes first attempts.
// A throttled network loses submissions to overload, which no wait remedies.
func (s *Shard) computeAdmissionLimit() time.Duration {
	if s.isThrottled() {
		return sealDelay
	}
	return sealDelay + min(maxSealExtension, s.env.Network.RoundInterval/2)
}

// waitForLateAdmissions returns when the leader should seal round.
func (s *Shard) waitForLateAdmissions(ctx context.Context, round uint64) {
	if s.isThrottled() {
		// The other replicas' last admissions reach the leader late. After the seal, they would be
		// replicated only to be refused.
		s.waitForPhase(ctx, round, entrystate.PhaseSealed, min(time.Duration(s.commitDelay.Load()), s.env.Network.RoundInterval/2))
		return
	}
	limit := s.computeAdmissionLimit()
	if s.measureAge(round) >= limit {
		return // This replica is catching up.
	}
	deficit, expectedCount := s.state.CountDeficit(round)
	for s.tolerance.isExceededBy(deficit) && s.measureAge(round) < limit && notify.Sleep(ctx, sealPollInterval) == nil {
		deficit, expectedCount = s.state.CountDeficit(round)
	}
	s.tolerance.observeDeficit(deficit, expectedCount)
}
