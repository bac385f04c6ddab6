package liverows

import (
	"sync/atomic"

	"hushmarket.example/hush/internal/protocol/live"
)

// cadence records which offers had a query. A front that sheds load asks for one in only some rounds.
type cadence struct {
	// skippedRound is the newest offer without a query that is within live.MaxQueryPeriod of an answer.
	skippedRound atomic.Uint64
	// The remaining fields are guarded by Tracker.mutex. period is the distance between the last two queries.
	offerRound, queryRound, period uint64
}

func (c *cadence) addOffer(round, answeredRound uint64, hasQuery bool) {
	if c.offerRound = round; hasQuery {
		c.queryRound, c.period = round, min(round-c.queryRound, live.MaxQueryPeriod)
	} else if round <= answeredRound+live.MaxQueryPeriod {
		c.skippedRound.Store(round)
	}
}

// isMixFaster reports whether the mix should read a queued row of rowRound, because the next query is far off or overdue.
func (c *cadence) isMixFaster(rowRound, decidedRound uint64) bool {
	return c.offerRound > c.queryRound && (c.queryRound+c.period >= decidedRound+graceRounds || rowRound+graceRounds <= decidedRound)
}
