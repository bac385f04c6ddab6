package entry

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// A stall of a replica, or of a path that many members share, makes their submissions late together. The
// seal then waits for them, so that members need no margin for it in every round. See journal/seal-timing.md.
const (
	// maxSealExtension bounds that wait, as does half of a round interval, unless commits are slow.
	maxSealExtension = 200 * time.Millisecond
	sealPollInterval = 2 * time.Millisecond
	// minToleratedDeficit is the number of missing members that never delays a seal.
	minToleratedDeficit = 8
	// A wait delays the members of every shard, so each shard of the round adds toleratedSharePerShard to that, up to maxToleratedShare.
	toleratedSharePerShard = 0.005
	maxToleratedShare      = 0.04
	// The tolerance decays over about toleranceRounds. A wait then times out in about one round in 180.
	toleranceRounds = 256
	// A deficit above both of these bounds is a failure, not variance.
	minFailureDeficit = 64
	minFailureShare   = 0.05
	// maxMeanExtension bounds the mean wait, over about meanExtensionRounds, that a smaller deficit can cause.
	maxMeanExtension    = maxSealExtension / 4
	meanExtensionRounds = 32
)

// Slow links, and nodes that wait for a core, lengthen each step of an opening. The waits for those steps
// are therefore multiples of the time that an opening takes to commit. See journal/bugs/late-rounds-admit-nothing.md.
const (
	// A plan commits in the control group and then in the shard, in each possibly behind the previous plan.
	planCommitCount = 4
	// Another replica needs about one commit's time to apply an opening and forward its admissions. The slower follower may need more.
	admissionCommitCount = 3
	// maxOpeningDelayDivisor bounds that time by a share of the round timeout, so that all waits take at most about a third of it.
	maxOpeningDelayDivisor = 20
	openingSampleCount     = 8
)

// openingMeter measures how long this replica's proposals of openings take. The zero value is ready to use.
type openingMeter struct {
	// samples holds the newest, oldest first. The caller of observeCommit owns it.
	samples [openingSampleCount]time.Duration
	// delay is the second longest time.Duration of samples, so that one election or pause does not count.
	delay atomic.Int64
}

// observeCommit follows the end of a proposal that began at start.
func (m *openingMeter) observeCommit(start time.Time) {
	copy(m.samples[:], m.samples[1:])
	m.samples[openingSampleCount-1] = time.Since(start)
	sorted := m.samples
	slices.Sort(sorted[:])
	m.delay.Store(int64(sorted[openingSampleCount-2]))
}

// discardSamples follows a plan that omits the shard. The waits that old samples cause would make its next seals late again.
func (m *openingMeter) discardSamples() {
	clear(m.samples[:])
	m.delay.Store(0)
}

func (m *openingMeter) getDelay(network *directory.Network) time.Duration {
	return min(time.Duration(m.delay.Load()), network.RoundTimeout/maxOpeningDelayDivisor)
}

// computeExcessDelay returns by how much a plan's way to the shards may exceed a third of a round interval.
func (m *openingMeter) computeExcessDelay(network *directory.Network) time.Duration {
	return max(planCommitCount*m.getDelay(network)-network.RoundInterval/3, 0)
}

// deficitTolerance is the number of members by which a round may fall short of recent ones without a wait.
// It adapts to the variance that background members and lossy links cause. The zero value is ready to use.
type deficitTolerance struct {
	mutex sync.Mutex
	limit health.Estimator[float64]
	// meanExtension is the moving average of the waits since it last raised limit.
	meanExtension health.Estimator[time.Duration]
}

func (t *deficitTolerance) isExceededBy(deficit int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(deficit) > max(t.limit.Value, minToleratedDeficit)
}

// observeWait takes the duration of a round's wait, and the deficit that remained after it.
func (t *deficitTolerance) observeWait(extension time.Duration, deficit, expectedCount int) {
	failureDeficit := max(minFailureDeficit, minFailureShare*float64(expectedCount))
	if float64(deficit) > failureDeficit {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limit.Value = max(t.limit.Value, minToleratedDeficit)
	t.meanExtension.AddSample(extension, health.Mean(meanExtensionRounds))
	switch {
	case float64(deficit) > t.limit.Value:
		t.limit.Value *= 2
	case t.meanExtension.Value > maxMeanExtension && t.limit.Value < failureDeficit:
		// Otherwise a few members could delay every round, by submitting just before its wait times out.
		t.limit.Value, t.meanExtension.Value = min(2*t.limit.Value, failureDeficit), 0
	default:
		t.limit.AddSample(0, health.Peak(toleranceRounds))
	}
}

// sealTimer decides how long after its close a round still admits submissions.
type sealTimer struct {
	env           *role.Environment
	log           *shardLog
	slotAllowance *atomic.Uint32
	// listUnappliedCommands is that of log.group.
	listUnappliedCommands func() [][]byte

	// commitDelay is the time.Duration that the last admission took to commit.
	commitDelay atomic.Int64
	// drainingCount is the number of running calls of waitForHeldAdmissions.
	drainingCount atomic.Int32
	tolerance     deficitTolerance
	openings      openingMeter
	// missedRounds holds, for each lane, the last round in which waitForEmptyLanes timed out on it.
	missedRounds [dataflow.LaneCount]atomic.Uint64
}

func (t *sealTimer) isThrottled() bool { return t.slotAllowance.Load() < directory.MaxSlotAllowance }

// getMaxLateness returns how long after its close time a round may open here, and still admit the submissions that
// waited for it. The control group of a throttled network opens no round after its close time.
func (t *sealTimer) getMaxLateness() time.Duration {
	if t.isThrottled() {
		return t.openings.computeExcessDelay(t.env.Network)
	}
	excessDelay := t.openings.computeExcessDelay(t.env.Network)
	return computeMaxHoldTime(t.env.Network, excessDelay) + excessDelay
}

// computeMaxHoldTime returns how long after its close a round of an unthrottled network may open. It covers a failover, unless
// excessDelay shows commits so slow that late rounds cannot catch up. A longer wait would then only delay the refusal.
func computeMaxHoldTime(network *directory.Network, excessDelay time.Duration) time.Duration {
	if excessDelay > network.RoundInterval/2 {
		return network.RoundInterval
	}
	return max(min(maxHoldRounds*network.RoundInterval, network.RoundTimeout/4), network.RoundInterval)
}

// computeMaxExtension returns how long a seal may wait for admissions.
func (t *sealTimer) computeMaxExtension() time.Duration {
	usual, scaled := min(maxSealExtension, t.env.Network.RoundInterval/2), admissionCommitCount*t.openings.getDelay(t.env.Network)
	// An outlier shows that only this shard's commits are slow. A longer wait for its members would delay those of all others.
	if scaled <= usual || slices.ContainsFunc(t.env.Topology().FindShard(t.log.number).GetReplicas(), t.env.Pool.IsAvoided) {
		return usual
	}
	return scaled
}

// computeAdmissionLimit returns the time after a round's close until which this replica proposes first attempts.
// A throttled network loses submissions to overload, which no wait remedies.
func (t *sealTimer) computeAdmissionLimit() time.Duration {
	if t.isThrottled() {
		return sealDelay
	}
	return sealDelay + t.computeMaxExtension()
}

// countDeficit does not wait for the admissions to commit, because the seal follows them in the log.
func (t *sealTimer) countDeficit(round uint64) (deficit, expectedCount int) {
	return t.log.state.CountDeficit(round, t.listUnappliedCommands())
}

// waitForLateAdmissions returns when the leader should seal round, which closed lateness after its close time.
func (t *sealTimer) waitForLateAdmissions(ctx context.Context, round uint64, lateness time.Duration) {
	if t.isThrottled() {
		// The other replicas' last admissions reach the leader late. After the seal, they would be
		// replicated only to be refused.
		t.log.waitForPhase(ctx, round, entrystate.PhaseSealed, min(time.Duration(t.commitDelay.Load()), t.env.Network.RoundInterval/2))
		return
	}
	// The agreed clock may be set back during the wait.
	start, timeout := time.Now(), t.computeAdmissionLimit()-max(t.log.measureAge(round)-lateness, sealDelay)
	if timeout <= 0 {
		return // This replica is catching up.
	}
	deficit, expectedCount := t.countDeficit(round)
	toleratedShare := min(toleratedSharePerShard*float64(len(t.log.state.ViewRound(round).Plan.GetEntryShards())), maxToleratedShare)
	for t.tolerance.isExceededBy(deficit) && float64(deficit) > toleratedShare*float64(expectedCount) &&
		time.Since(start) < timeout && notify.Sleep(ctx, sealPollInterval) == nil {
		deficit, expectedCount = t.countDeficit(round)
	}
	t.tolerance.observeWait(time.Since(start), deficit, expectedCount)
}

// waitForEmptyLanes lets the other replicas propose the submissions that they hold for round, which opened here openedAge
// after its close time. They learn of the opening later than the leader. A lane that has missed such a wait gets no other
// until it proposes an admission, so a replica that has failed or has no members delays one round.
func (t *sealTimer) waitForEmptyLanes(ctx context.Context, round uint64, openedAge time.Duration) {
	timeout := sealDelay + t.computeMaxExtension() - max(t.log.measureAge(round)-openedAge, sealDelay)
	if timeout <= 0 {
		return
	}
	for start := time.Now(); ; {
		lanes := t.log.state.ListEmptyLanes(round, t.listUnappliedCommands())
		maps.DeleteFunc(lanes, func(lane uint32, lastRound uint64) bool { return lastRound < t.missedRounds[lane].Load() })
		if len(lanes) == 0 || time.Since(start) >= timeout || notify.Sleep(ctx, sealPollInterval) != nil {
			for lane := range lanes {
				t.missedRounds[lane].Store(round)
			}
			return
		}
	}
}
