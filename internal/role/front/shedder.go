package front

import (
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/live"
)

const (
	// shedScore is the net number of congested offers that doubles the period. An offer at twice its limit counts double.
	shedScore = 3
	// The period halves after a hold of consecutive offers whose load is at most recoveryLoad. The hold doubles whenever
	// that causes congestion, and halves whenever it does not.
	recoveryLoad               = 0.8
	minHoldCount, maxHoldCount = 8, 128
	// baseRiseCount is the number of samples over which a delay that shedding does not remove becomes the base delay.
	baseRiseCount = 128
	// maxPendingViewCount bounds the views whose shares are in flight.
	maxPendingViewCount = 2
)

// A delaySignal compares delays with their least value, so that a network that is slow without load sheds nothing.
type delaySignal struct {
	// The limit is margin more than base, within minLimit and maxLimit.
	margin, minLimit, maxLimit time.Duration
	base                       health.Estimator[time.Duration]
	// load is the last delay divided by the limit.
	load float64
}

func (s *delaySignal) addSample(delay time.Duration, canBaseRise bool) {
	gains := health.Gains{Fall: 1}
	if canBaseRise && s.load > recoveryLoad {
		gains.Rise = 1.0 / baseRiseCount
	}
	s.base.AddSample(min(delay, s.maxLimit), gains)
	// recoveryLoad of the limit must exceed the base, or the period could never fall.
	s.load = float64(delay) / float64(min(max(s.base.Value*5/4+s.margin, s.minLimit), s.maxLimit))
}

// A shedder is the delay-based congestion controller of one front. It chooses the period: the number of offers
// for each query of a session. It reads no clock, and none of its inputs depends on a query's content.
type shedder struct {
	mutex sync.Mutex
	// rounds has the time from a round's close to its offer, and shares has the duration of share requests.
	rounds, shares delaySignal
	period         int
	score          int
	// calmCount counts up to holdCount. It starts at a random value, so that fronts do not recover at once.
	calmCount, holdCount int
	// isProbing means that the last change halved the period.
	isProbing                    bool
	offerCount, pendingViewCount int
	// pacingEnd is when the last view's last request starts.
	pacingEnd time.Time
}

// newShedder keeps the limit of rounds below the delay at which the entry skips or throttles them, which is about 3 intervals.
func newShedder(roundInterval time.Duration) *shedder {
	interval := max(roundInterval, 500*time.Millisecond) // As in the entry's governor.
	s := &shedder{
		rounds: delaySignal{margin: interval / 2, minLimit: 3 * interval / 2, maxLimit: 9 * interval / 4},
		shares: delaySignal{margin: interval / 4, maxLimit: interval},
		period: 1, holdCount: minHoldCount,
	}
	s.rounds.base.Value, s.shares.base.Value = s.rounds.maxLimit, s.shares.maxLimit
	return s
}

// planOffer takes an offer's delay since its round's close. It returns the elements of sessions that get a query, and
// the duration over which their requests must start. Unless there are none, the caller must call finishShares.
func (s *shedder) planOffer(sessions []*session, roundDelay, roundInterval time.Duration, now time.Time) (queried []*session, pacingDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rounds.addSample(roundDelay, s.period == live.MaxQueryPeriod)
	s.updatePeriod(max(s.rounds.load, s.shares.load))
	// Rounds that catch up, or shares that stall, must not multiply the traffic.
	if now.Before(s.pacingEnd) || s.pendingViewCount >= maxPendingViewCount {
		return nil, 0
	}
	// Offers are counted instead of rounds, because skipped rounds could always hit the same sessions.
	s.offerCount++
	for index := s.offerCount % s.period; index < len(sessions); index += s.period {
		queried = append(queried, sessions[index])
	}
	if len(queried) > 0 {
		s.pendingViewCount++
	}
	pacingDuration = time.Duration(pacingShare * float64(roundInterval) * min(float64(len(sessions))/fullPacingSessionCount, 1))
	s.pacingEnd = now.Add(pacingDuration)
	return queried, pacingDuration
}

// finishShares takes the durations of one view's requests.
func (s *shedder) finishShares(durations []time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingViewCount--
	var sum time.Duration
	for _, duration := range durations {
		sum += duration
	}
	if len(durations) > 0 {
		s.shares.addSample(sum/time.Duration(len(durations)), s.period == live.MaxQueryPeriod)
	}
}

func (s *shedder) getPeriod() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.period
}

func (s *shedder) updatePeriod(load float64) {
	if load > 1 {
		s.score += int(min(load, 2))
	} else {
		s.score = max(s.score-1, 0)
	}
	if s.calmCount++; load > recoveryLoad {
		s.calmCount = max(s.calmCount-1-minHoldCount/2, 0)
	}
	switch {
	case s.score >= shedScore:
		if s.isProbing {
			s.holdCount = min(2*s.holdCount, maxHoldCount)
		}
		s.period, s.isProbing = min(2*s.period, live.MaxQueryPeriod), false
	case s.calmCount >= s.holdCount:
		if s.isProbing {
			s.holdCount = max(s.holdCount/2, minHoldCount)
		}
		s.period, s.isProbing = max(s.period/2, 1), s.period > 1 || s.holdCount > minHoldCount
	default:
		return
	}
	s.score, s.calmCount = 0, -rand.N(s.holdCount/2)
}
