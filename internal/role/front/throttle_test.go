package front

import (
	"math"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

const (
	testInterval     = 500 * time.Millisecond
	testSessionCount = 1024
)

// throttleModel runs a throttle against a link that carries capacity queries for each session and round, in order.
type throttleModel struct {
	*throttle
	quotas []queryQuota
	now    time.Duration
	// queue holds the requests in flight. The link is busy until the last one's end.
	queue []modelRequest
	// queryCounts holds each session's queries in the last call of runRounds.
	queryCounts []int
}

type modelRequest struct {
	queryCount int
	start, end time.Duration
}

func newThrottleModel() *throttleModel {
	m := &throttleModel{throttle: newThrottle()}
	for index := range testSessionCount {
		m.quotas = append(m.quotas, queryQuota{phase: float64(index) / testSessionCount})
	}
	return m
}

// runRounds returns the queries for each session and round, and the longest request.
func (m *throttleModel) runRounds(count int, capacity, slotRate float64) (rate float64, maxDuration time.Duration) {
	m.queryCounts = make([]int, testSessionCount)
	for range count {
		for m.now += testInterval; len(m.queue) > 0 && m.queue[0].end <= m.now; m.queue = m.queue[1:] {
			m.finishQueries(m.queue[0].queryCount, true)
		}
		offerRate, queryCount := m.updateRate(testSessionCount, slotRate), 0
		for index := range m.quotas {
			m.quotas[index].addQueries(1)
			takenCount := m.quotas[index].takeQueries(offerRate)
			m.queryCounts[index] += takenCount
			queryCount += takenCount
		}
		rate += float64(queryCount) / testSessionCount / float64(count)
		for ; queryCount > 0; queryCount -= 64 {
			request := modelRequest{min(queryCount, 64), m.now, m.now}
			if len(m.queue) > 0 {
				request.end = m.queue[len(m.queue)-1].end
			}
			request.end += time.Duration(float64(testInterval) * float64(request.queryCount) / testSessionCount / capacity)
			m.startQueries(request.queryCount)
			m.queue, maxDuration = append(m.queue, request), max(maxDuration, request.end-request.start)
		}
	}
	return rate, maxDuration
}

func TestThrottleUsesTheCapacityFairlyAndRecoversInAFewRounds(t *testing.T) {
	for _, capacity := range []float64{4, 1.1, 0.9, 0.6, 0.3} {
		m := newThrottleModel()
		m.runRounds(40, capacity, maxRate)
		rate, maxDuration := m.runRounds(200, capacity, maxRate)
		if t.Logf("capacity %v: rate %.2f, longest request %v", capacity, rate, maxDuration); rate < 0.9*min(capacity, 1) || maxDuration > live.QueryTimeout {
			t.Errorf("capacity %v: the rate is %.2f and the longest request %v, expected 90%% of the capacity within %v", capacity, rate, maxDuration, live.QueryTimeout)
		}
		if least, most := slices.Min(m.queryCounts), slices.Max(m.queryCounts); most-least > maxOwedCount {
			t.Errorf("capacity %v: sessions have %d to %d queries", capacity, least, most)
		}
		m.runRounds(5, 4, maxRate)
		if rate, _ := m.runRounds(1, 4, maxRate); rate < 1 {
			t.Errorf("capacity %v: 5 rounds after the overload, the rate is %.2f, expected at least 1", capacity, rate)
		}
	}
}

func TestQueriesFollowTheSlotsThatTheEntryAllows(t *testing.T) {
	for slotRate, expected := range map[float64]float64{16: 1, 1: 1, 0.75: 0.75, 0.25: 0.25, 0.01: minRate} {
		m := newThrottleModel()
		m.runRounds(20, 4, slotRate)
		if rate, _ := m.runRounds(40, 4, slotRate); math.Abs(rate-expected) > 0.01 {
			t.Errorf("slot rate %v: the query rate is %.2f, expected %v", slotRate, rate, expected)
		}
		m.runRounds(3, 4, maxRate)
		if rate, _ := m.runRounds(1, 4, maxRate); rate < 1 {
			t.Errorf("3 rounds after a slot rate of %v, the query rate is %.2f, expected at least 1", slotRate, rate)
		}
	}
}

func TestStalledSharesBoundTheQueriesInFlight(t *testing.T) {
	m := newThrottleModel()
	if m.runRounds(20, 0.001, maxRate); m.pendingCount.Load() > directory.MaxUndecidedRounds*testSessionCount {
		t.Errorf("%d queries are in flight, expected at most %d for each of %d sessions", m.pendingCount.Load(), directory.MaxUndecidedRounds, testSessionCount)
	}
}

func TestSessionMakesUpForSkippedRounds(t *testing.T) {
	var quota queryQuota
	var counts []int
	for _, roundCount := range []int{1, 4, 1, 1, 1, 100, 1, 1, 1, 1} {
		quota.addQueries(roundCount)
		counts = append(counts, quota.takeQueries(maxRate))
	}
	if expected := []int{1, 2, 2, 2, 1, 2, 2, 2, 2, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the offers have %v queries, expected %v", counts, expected)
	}
}

func TestRoundingNeverExceedsTheQueriesOfAnOffer(t *testing.T) {
	quota := queryQuota{owedCount: maxOwedCount, phase: math.Nextafter(1, 0)}
	if count := quota.takeQueries(maxRate); count != maxRate {
		t.Errorf("the offer has %d queries, expected %d", count, maxRate)
	}
}

// One round's shares are delayed by a failover of a second, and the later ones queue behind them.
func TestFailoverOfSharesCostsNoQuery(t *testing.T) {
	const roundCount = 10
	m := newThrottleModel()
	m.runRounds(20, 4, maxRate)
	m.queue[0].end += time.Second
	if rate, _ := m.runRounds(roundCount, 4, maxRate); slices.Min(m.queryCounts) != roundCount {
		t.Errorf("the rate is %.2f and the least query count %d, expected %d for every session", rate, slices.Min(m.queryCounts), roundCount)
	}
}
