package front

import (
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

const (
	// shedScore is the net number of congested offers that doubles the period. An offer at twice its limit counts double.
	shedScore = 3
	// The period halves after a hold of consecutive offers whose load is at most recoveryLoad. The hold doubles whenever
	// that causes congestion, and halves whenever it does not.
	recoveryLoad               = 0.8
	minHoldCount, maxHoldCount = 8, 128
	// maxPendingViewCount bounds the views whose shares are in flight.
	maxPendingViewCount = 2
)

// A shedder is the delay-based congestion controller of one front. It chooses the period: the number of offers
// for each query of a session. It reads no clock, and none of its inputs depends on a query's content.
type shedder struct {
	mutex sync.Mutex
	// roundLimit bounds the time from a round's close to its offer, and shareLimit the duration of share requests.
	roundLimit, shareLimit time.Duration
	// shareLoad is the last view's mean duration divided by shareLimit.
	shareLoad float64
	period    int
	score     int
	// calmCount counts up to holdCount. It starts at a random value, so that fronts do not recover at once.
	calmCount, holdCount int
	// isProbing means that the last change halved the period.
	isProbing                    bool
	offerCount, pendingViewCount int
	// pacingEnd is when the last view's last request starts.
	pacingEnd time.Time
}

// newShedder sets the limit of rounds just below the delay at which the entry skips or throttles them. Below that,
// late rounds cost a lively group less than halving its read rate does. See journal/live-reads-shedding.md.
func newShedder(roundInterval time.Duration) *shedder {
	interval := max(roundInterval, directory.MinCongestionInterval)
	return &shedder{roundLimit: 9 * interval / 4, shareLimit: interval, period: 1, holdCount: minHoldCount}
}

// planOffer takes an offer's delay since its round's close. It returns the elements of sessions that get a query, and
// the duration over which their requests must start. Unless there are none, the caller must call finishShares.
func (s *shedder) planOffer(sessions []*session, roundDelay, roundInterval time.Duration, now time.Time) (queried []*session, pacingDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updatePeriod(max(float64(roundDelay)/float64(s.roundLimit), s.shareLoad))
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
		s.shareLoad = float64(sum) / float64(len(durations)) / float64(s.shareLimit)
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
