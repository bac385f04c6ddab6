package front

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

// Rates and windows are in queries for each session. journal/live-reads-shedding.md has the reasons.
const (
	// The window is windowGain times the shares that arrived between two offers, so a request takes at most that many intervals.
	windowGain = 2
	minWindow  = 1.0 / live.MaxQueryPeriod * windowGain
	maxWindow  = directory.MaxUndecidedRounds
	maxRate    = live.MaxOfferQueryCount
	// minYieldingRate is the least rate that late rounds cause, because live reads may not be why they are late.
	minYieldingRate = 0.5
	// decayFactor bounds how far one offer lowers the window or the yielding rate. A failover then sheds nothing.
	decayFactor = 0.8
	// recoveryStep is what a timely offer adds to the yielding rate.
	recoveryStep = 0.25
	// maxOwedCount bounds the queries that a session can make up for. It covers a failover, and the current round.
	maxOwedCount = directory.MaxUndecidedRounds + 2
	// initialOwedCount makes up for the rounds that a member misses while it changes fronts.
	initialOwedCount = 2
)

// A queryQuota is one session's claim to queries: one for each round number, whether or not that round has an offer.
// It depends on connection events and on the servers only, and never on what the member has waiting.
type queryQuota struct {
	owedCount int
	// phase is below 1. It starts at a random value, so that a rate below 1 skips different sessions in each offer.
	phase float64
}

func newQueryQuota() queryQuota { return queryQuota{initialOwedCount, rand.Float64()} }

func (q *queryQuota) addQueries(count int) { q.owedCount = min(q.owedCount+count, maxOwedCount) }

// takeQueries returns the number of queries in an offer, which is at most rate on average.
func (q *queryQuota) takeQueries(rate float64) int {
	q.phase += rate
	allowedCount := int(q.phase)
	q.phase -= float64(allowedCount)
	count := min(allowedCount, q.owedCount, maxRate) // phase + maxRate may round up.
	q.owedCount -= count
	return count
}

// A throttle is the congestion controller of one front: a window of queries in flight, which follows the throughput of shares.
// Its rate is usually maxRate, at which sessions get the queries that they are owed. Below 1, it sheds load.
// It reads no clock, and no input depends on a query's content.
type throttle struct {
	// yieldingRate falls while the time from a round's close to its offer exceeds delayBudget, and share requests
	// exceed contendedDuration. Faster shares show that their links and cores are not what delays rounds.
	delayBudget, contendedDuration time.Duration
	window, yieldingRate           float64
	// pendingCount queries have shares in flight, and deliveredCount have had them since the last offer.
	pendingCount, deliveredCount atomic.Int64
	// lastDuration is the time.Duration of the shares that arrived or failed last.
	lastDuration atomic.Int64
}

func newThrottle(roundInterval time.Duration) *throttle {
	return &throttle{
		delayBudget: directory.ComputeDelayBudget(roundInterval), contendedDuration: max(roundInterval, directory.MinCongestionInterval) / 2,
		window: maxWindow, yieldingRate: maxRate,
	}
}

// updateRate returns the rate of the next offer. roundDelay is that offer's delay since its round's close,
// or 0 if live reads share no node with rounds. Only one goroutine may call it.
func (t *throttle) updateRate(sessionCount int, roundDelay time.Duration) float64 {
	if sessionCount == 0 {
		return maxRate
	}
	delivered, pending := float64(t.deliveredCount.Swap(0))/float64(sessionCount), float64(t.pendingCount.Load())/float64(sessionCount)
	t.window = min(max(windowGain*delivered, decayFactor*t.window, minWindow), maxWindow)
	if roundDelay > t.delayBudget && time.Duration(t.lastDuration.Load()) > t.contendedDuration {
		t.yieldingRate = max(decayFactor*t.yieldingRate, minYieldingRate)
	} else {
		t.yieldingRate = min(t.yieldingRate+recoveryStep, maxRate)
	}
	return max(min(t.window-pending, t.yieldingRate), 0)
}

func (t *throttle) startQueries(count int) { t.pendingCount.Add(int64(count)) }

// finishQueries takes the time since the start of the queries' request.
func (t *throttle) finishQueries(count int, isDelivered bool, duration time.Duration) {
	t.lastDuration.Store(int64(duration))
	if t.pendingCount.Add(-int64(count)); isDelivered {
		t.deliveredCount.Add(int64(count))
	}
}
