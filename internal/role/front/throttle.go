package front

import (
	"math/rand/v2"
	"sync/atomic"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

// Rates and windows are in queries for each session. journal/live-reads-shedding.md has the reasons.
const (
	// The window is windowGain times the shares that arrived between two offers, so a request takes at most that many intervals.
	windowGain = 2
	maxWindow  = directory.MaxUndecidedRounds
	minRate    = 1.0 / live.MaxQueryPeriod
	maxRate    = live.MaxOfferQueryCount
	// decayFactor bounds how far one offer lowers the window. A failover then sheds nothing.
	decayFactor = 0.8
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
	window float64
	// pendingCount queries have shares in flight, and deliveredCount have had them since the last offer.
	pendingCount, deliveredCount atomic.Int64
}

func newThrottle() *throttle { return &throttle{window: maxWindow} }

// updateRate returns the rate of the next offer. slotRate is the share of its slots that the entry allows a foreground
// member, or maxRate if live reads share no node with rounds. Only one goroutine may call it.
//
// Queries follow slotRate, so that the entry's governor controls both loads. It would otherwise throttle the rounds
// to nothing, while the queries kept the same nodes saturated.
func (t *throttle) updateRate(sessionCount int, slotRate float64) float64 {
	if sessionCount == 0 {
		return maxRate
	}
	delivered, pending := float64(t.deliveredCount.Swap(0))/float64(sessionCount), float64(t.pendingCount.Load())/float64(sessionCount)
	t.window = min(max(windowGain*delivered, decayFactor*t.window, windowGain*minRate), maxWindow)
	return max(min(t.window-pending, max(slotRate, minRate), maxRate), 0)
}

func (t *throttle) startQueries(count int) { t.pendingCount.Add(int64(count)) }

func (t *throttle) finishQueries(count int, isDelivered bool) {
	if t.pendingCount.Add(-int64(count)); isDelivered {
		t.deliveredCount.Add(int64(count))
	}
}
