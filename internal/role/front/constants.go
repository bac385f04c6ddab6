package front

import "time"

// Local tuning choices. None is part of the protocol.
const (
	// idleDelay is how long a front follows the segments after its last session.
	idleDelay = time.Minute
	// backfillRoundCount is the number of past rounds that a front fetches for its first session. The mailbox tier serves 8.
	backfillRoundCount = 6
	// maxTrackedRoundCount bounds the rounds whose fetches, segments or outcomes a front holds.
	maxTrackedRoundCount = 64
	// lateTimeout is how long an offer waits for the other kind of segment. That segment then goes with a later offer.
	lateTimeout = 150 * time.Millisecond
	// skipTimeout is how long a segment waits for an earlier round's, which is then left out. It covers a publisher's failover.
	skipTimeout = 700 * time.Millisecond
	// maxOffersPerRound limits the rate of offers while the rounds catch up.
	maxOffersPerRound = 4
	// A connection gets a heartbeat within heartbeatInterval of being silent for heartbeatMargin more than a round interval.
	heartbeatMargin   = 150 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond

	// A query waits for others to share a pass over the table: for gatherDelay, or if that is longer, for the time over which
	// the round's queries have arrived, divided by gatherSpreadDivisor. Under overload they arrive slowly, and each would take a pass.
	gatherDelay         = 2 * time.Millisecond
	gatherSpreadDivisor = 8
	// requestsPerOffer is the number of requests that a view's sessions are divided into, within the limits of their size.
	requestsPerOffer = 32
	// sessionsPerTask is the number of writes that justifies another thread.
	sessionsPerTask = 128

	// maxSessionsPerCore is half as much on a node that carries rounds.
	maxSessionsPerCore = 4096
	maxSessionCount    = 1 << 15
	// maxUnansweredOfferCount ends a session that costs shares and sends no queries.
	maxUnansweredOfferCount = 64
	// Each connection may send framesPerRound frames in a round interval, after frameBurst.
	framesPerRound = 2 * maxOffersPerRound
	frameBurst     = 2 * maxUnansweredOfferCount
	// closeDelay lets a member read a refusal, which a TCP reset could otherwise discard.
	closeDelay = 500 * time.Millisecond
)
