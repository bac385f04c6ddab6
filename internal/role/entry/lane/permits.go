package lane

import (
	"context"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

// A member asks for a permit before it sends large onions. The lane grants permits in the order of the requests, at the rate of
// its quota, and none while its rounds fail. So a backlog waits without sending anything, and resumes with the first round that
// works. A permit reserves nothing, and Submit does not require one.

const (
	// initialQuota applies until a lane's first plan.
	initialQuota = 48
	// maxFailedRounds is the number of consecutive rounds without replies from which a lane is failing.
	maxFailedRounds = 2
	// grantsPerRound is how often in a round the waiting requests are served.
	grantsPerRound = 8
	// probeIntervalRounds is the least distance between two empty rounds.
	probeIntervalRounds = 2
	// Permits cost nothing, and may stay unused. If requests have waited for usageRounds in which the submissions used under
	// half of the quota, permits are granted twice as fast, up to maxOverbooking times.
	usageRounds    = 4
	maxOverbooking = 64
)

// roundHealth summarizes a lane's newest rounds.
type roundHealth struct {
	// quota is that of the round that closed last, or 0 if that had no plan. A wrong clock can leave closedRound in the future.
	quota       int
	closedRound uint64
	// failedCount counts the rounds without replies since answeredRound.
	failedCount   int
	answeredRound uint64
	probeRound    uint64
}

func (h *roundHealth) recordPass(round uint64, hasReplies bool) {
	switch {
	case round < h.answeredRound:
	case hasReplies:
		h.answeredRound, h.failedCount = round, 0
	default:
		h.failedCount++
	}
}

func (h *roundHealth) isFailing() bool { return h.failedCount >= maxFailedRounds }

// permitQueue holds at most one request for each recipient. It reads no clock.
type permitQueue[R comparable] struct {
	added notify.Signal

	mutex sync.Mutex
	// repetitions and recipients partition the keys of slotCounts. Each is in the order of service.
	repetitions, recipients []R
	slotCounts              map[R]int
	// repetitionExcess is how many more slots went to repetitions than to the recipients that waited meanwhile.
	repetitionExcess int
	// tokens is the number of slots that could be granted at refillTime. One grant may overdraw it.
	tokens     float64
	refillTime time.Time
	// overbooking multiplies the quota. Requests have waited since usageStart, and usedCount slots have arrived.
	overbooking, usedCount int
	usageStart             time.Time
}

type permit[R any] struct {
	recipient R
	slotCount int
}

func (q *permitQueue[R]) addRequest(recipient R, slotCount int, isRepetition bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.slotCounts == nil {
		q.slotCounts = map[R]int{}
	}
	if _, isQueued := q.slotCounts[recipient]; !isQueued && isRepetition {
		q.repetitions = append(q.repetitions, recipient)
	} else if !isQueued {
		q.recipients = append(q.recipients, recipient)
	}
	q.slotCounts[recipient] = slotCount
}

func (q *permitQueue[R]) recordUse(slotCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.usedCount += slotCount
}

// adaptOverbooking requires mutex.
func (q *permitQueue[R]) adaptOverbooking(now time.Time, quota int, interval time.Duration) {
	switch {
	case quota == 0 || q.tokens > 0 || now.Sub(q.refillTime) > interval: // No request has waited for the rate.
		q.overbooking = 1
	case now.Sub(q.usageStart) < usageRounds*interval:
		return
	case 2*q.usedCount < usageRounds*quota:
		q.overbooking = min(2*q.overbooking, maxOverbooking)
	case q.usedCount > usageRounds*quota:
		q.overbooking = max(q.overbooking*usageRounds*quota/q.usedCount, 1)
	}
	q.usageStart, q.usedCount = now, 0
}

// takePermits grants quota slots in each interval, and at most half of them at once.
func (q *permitQueue[R]) takePermits(now time.Time, quota int, interval time.Duration) (permits []permit[R]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.adaptOverbooking(now, quota, interval)
	quota *= q.overbooking
	q.tokens = min(q.tokens+float64(quota)*max(now.Sub(q.refillTime), 0).Seconds()/interval.Seconds(), float64(quota)/2)
	for q.refillTime = now; q.tokens > 0 && len(q.slotCounts) > 0; {
		next := q.popRequest()
		permits, q.tokens = append(permits, next), q.tokens-float64(next.slotCount)
	}
	return permits
}

// popRequest prefers repetitions, but gives them at most half of the slots while other requests wait.
// It requires mutex, and at least one request.
func (q *permitQueue[R]) popRequest() permit[R] {
	isRepetition := len(q.repetitions) > 0 && (q.repetitionExcess <= 0 || len(q.recipients) == 0)
	queue := &q.recipients
	if isRepetition {
		queue = &q.repetitions
	}
	next := permit[R]{(*queue)[0], q.slotCounts[(*queue)[0]]}
	delete(q.slotCounts, next.recipient)
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	if !isRepetition {
		q.repetitionExcess = max(q.repetitionExcess, 0) - next.slotCount
	} else if len(q.recipients) > 0 {
		q.repetitionExcess += next.slotCount
	}
	return next
}

func (q *permitQueue[R]) hasRequests() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.slotCounts) > 0
}

// pruneRequests keeps the requests whose recipient isWaiting.
func (q *permitQueue[R]) pruneRequests(isWaiting func(R) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	deleteIfObsolete := func(recipient R) bool {
		isObsolete := !isWaiting(recipient)
		if isObsolete {
			delete(q.slotCounts, recipient)
		}
		return isObsolete
	}
	q.repetitions, q.recipients = slices.DeleteFunc(q.repetitions, deleteIfObsolete), slices.DeleteFunc(q.recipients, deleteIfObsolete)
}

// RequestPermit does not block. Config.SendPermit answers it, or the request that replaces it, while GrantPermits runs.
// isRepetition follows an incomplete Answer. Those slots have waited for their turn already, and so go first, up to half of the rate.
func (l *Lane[R]) RequestPermit(recipient R, slotCount int, isRepetition bool) {
	l.permits.addRequest(recipient, slotCount, isRepetition)
	l.permits.added.Broadcast()
}

// GrantPermits serves the requests until ctx ends.
func (l *Lane[R]) GrantPermits(ctx context.Context) {
	interval := l.Env.Network.RoundInterval
	for l.permits.added.WaitUntil(ctx, l.permits.hasRequests) == nil && ctx.Err() == nil {
		permits := l.permits.takePermits(time.Now(), l.findQuota(ctx), interval)
		for _, granted := range permits {
			l.SendPermit(granted.recipient, granted.slotCount)
		}
		if len(permits) == 0 {
			_ = notify.Sleep(ctx, interval/grantsPerRound) // The loop's condition ends it.
			l.permits.pruneRequests(l.IsWaiting)
		}
	}
}

// findQuota returns how many slots a round can be expected to carry. If only a further round can raise that from 0, it starts one.
func (l *Lane[R]) findQuota(ctx context.Context) int {
	if l.IsOverloaded != nil && l.IsOverloaded() {
		return 0
	}
	committedRound := l.GetCommittedRound()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A plan needs a recent committed round.
	isStale := max(committedRound, l.health.closedRound)+l.Env.Network.CountRounds(l.Env.Network.RoundTimeout) < l.Env.CurrentRound()
	if isStale || l.health.quota == 0 || l.health.isFailing() {
		l.startProbe(ctx)
		return 0
	}
	return l.health.quota
}

// startProbe starts a round that needs no submission. It tests the planner, the hops and the mailbox shards, at no member's cost.
// It requires mutex.
func (l *Lane[R]) startProbe(ctx context.Context) {
	network := l.Env.Network
	round := network.RoundAt(l.Env.Clock.Now().Add(network.RoundInterval / 4))
	isRecent := l.health.probeRound <= round && round < l.health.probeRound+probeIntervalRounds
	if !isRecent && round > l.sealedRound && l.rounds[round] == nil {
		l.health.probeRound = round
		l.startRound(ctx, round)
	}
}
