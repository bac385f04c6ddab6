package front

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/live"
)

const testInterval = 500 * time.Millisecond

// shedderModel runs a shedder against delays that depend on the share of sessions that were queried.
type shedderModel struct {
	*shedder
	sessions []*session
	now      time.Time
	// lastQueried holds the sessions of the last offer that got a query.
	lastQueried []*session
}

func newShedderModel() *shedderModel {
	m := &shedderModel{shedder: newShedder(testInterval), now: time.Unix(1, 0)}
	for range 1024 {
		m.sessions = append(m.sessions, new(session))
	}
	return m
}

// runRounds returns the number of rounds with each period. The delays are those at the full rate, beyond the idle ones.
func (m *shedderModel) runRounds(count int, idleRoundDelay, addedRoundDelay, addedShareDelay time.Duration) map[int]int {
	counts := map[int]int{}
	for range count {
		scaleDelay := func(delay time.Duration) time.Duration {
			return delay * time.Duration(len(m.lastQueried)) / time.Duration(len(m.sessions))
		}
		m.now = m.now.Add(testInterval)
		m.lastQueried, _ = m.planOffer(m.sessions, idleRoundDelay+scaleDelay(addedRoundDelay), testInterval, m.now)
		m.finishShares([]time.Duration{20*time.Millisecond + scaleDelay(addedShareDelay)})
		counts[m.getPeriod()]++
	}
	return counts
}

func TestShedderFindsThePeriodAndRecovers(t *testing.T) {
	const idleDelay = 400 * time.Millisecond
	for _, test := range []struct {
		addedRoundDelay, addedShareDelay time.Duration
		expectedPeriod                   int
	}{{600 * time.Millisecond, 400 * time.Millisecond, 1}, {900 * time.Millisecond, 0, 2}, {1800 * time.Millisecond, 0, 4}, {0, 1200 * time.Millisecond, 4}, {0, 2400 * time.Millisecond, 8}} {
		m := newShedderModel()
		m.runRounds(4, idleDelay, 0, 0)
		if m.runRounds(10, idleDelay, test.addedRoundDelay, test.addedShareDelay); m.getPeriod() < test.expectedPeriod {
			t.Errorf("%+v: the period is %d after 10 rounds", test, m.getPeriod())
		}
		if counts := m.runRounds(300, idleDelay, test.addedRoundDelay, test.addedShareDelay); counts[test.expectedPeriod]+counts[2*test.expectedPeriod] < 200 {
			t.Errorf("%+v: the rounds by period are %v", test, counts)
		}
		m.runRounds(600, idleDelay, 0, 0)
		if counts := m.runRounds(100, idleDelay, 0, 0); counts[1] != 100 {
			t.Errorf("%+v: after the overload, the rounds by period are %v, expected only period 1", test, counts)
		}
	}
}

func TestShedderRarelyProbesARateThatCongests(t *testing.T) {
	m := newShedderModel()
	m.runRounds(200, 400*time.Millisecond, 900*time.Millisecond, 0)
	if counts := m.runRounds(1000, 400*time.Millisecond, 900*time.Millisecond, 0); counts[2] < 950 {
		t.Errorf("the rounds by period are %v, expected at least 950 with period 2", counts)
	}
}

func TestShedderIgnoresAFixedDelayAndOneLateRound(t *testing.T) {
	m := newShedderModel()
	m.runRounds(20, 850*time.Millisecond, 0, 0)
	m.runRounds(1, 3*time.Second, 0, 0)
	if counts := m.runRounds(20, 850*time.Millisecond, 0, 0); counts[1] != 20 {
		t.Errorf("the rounds by period are %v, expected only period 1", counts)
	}
}

// A failover makes a few rounds very late, and leaves the rest somewhat later than before.
func TestShedderReturnsToTheFullRateAfterAFailover(t *testing.T) {
	m := newShedderModel()
	m.runRounds(20, 400*time.Millisecond, 0, 0)
	m.runRounds(2, 3*time.Second, 0, 0)
	m.runRounds(2*minHoldCount, 750*time.Millisecond, 0, 0)
	if counts := m.runRounds(20, 750*time.Millisecond, 0, 0); counts[1] != 20 {
		t.Errorf("the rounds by period are %v, expected only period 1", counts)
	}
}

func TestSheddingIsStaggeredOverSessions(t *testing.T) {
	m, queryCounts := newShedderModel(), map[*session]int{}
	m.runRounds(6, 3*time.Second, 0, 0)
	for range live.MaxQueryPeriod {
		if m.runRounds(1, 3*time.Second, 0, 0); len(m.lastQueried) != len(m.sessions)/live.MaxQueryPeriod {
			t.Fatalf("%d of %d sessions got a query, expected an eighth", len(m.lastQueried), len(m.sessions))
		}
		for _, queried := range m.lastQueried {
			queryCounts[queried]++
		}
	}
	if len(queryCounts) != len(m.sessions) {
		t.Errorf("%d of %d sessions got a query within a period", len(queryCounts), len(m.sessions))
	}
}

func TestSharesInFlightAreBounded(t *testing.T) {
	m := newShedderModel()
	for index, step := range []struct {
		gap        time.Duration
		hasQueries bool
	}{{0, true}, {testInterval / 4, false}, {testInterval, true}, {testInterval, false}} {
		m.now = m.now.Add(step.gap)
		if queried, _ := m.planOffer(m.sessions, 0, testInterval, m.now); (len(queried) > 0) != step.hasQueries {
			t.Errorf("offer %d has %d queries, expected any: %t", index, len(queried), step.hasQueries)
		}
	}
}
