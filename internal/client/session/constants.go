package session

import (
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Local tuning choices. None is part of the protocol. journal/session-timing.md has the reasons.
const (
	// A replica that owes a receipt is pinged after receiptProbeDelay of silence, and abandoned after
	// a further minSuspicionTimeout. Both grow with the round trip, and the second doubles each time
	// that it expires, so that a slow link settles on one replica.
	receiptProbeDelay   = 150 * time.Millisecond
	minSuspicionTimeout = health.DetectionDelay
	// maxReceiptProbeDelay bounds the growth of the probe delay while receipts are slow.
	maxReceiptProbeDelay = time.Second
	// ioTimeout bounds a dial, a write, and the wait for a Pong or a certificate.
	ioTimeout = 10 * time.Second

	// failoverTimeout is how long a session without a connection stays online.
	failoverTimeout = 5 * time.Second
	minBackoff      = 100 * time.Millisecond
	maxBackoff      = 5 * time.Second
	// A session that lacks a standby opens one within maxStandbyDelay. It keeps it for standbyRetention in the background.
	maxStandbyDelay  = time.Minute
	standbyRetention = time.Minute
	// standbyPingInterval is below the entry's idle timeout.
	standbyPingInterval = time.Minute

	// outcomeTimeout is how long after the round timeout a submission still waits for its replies.
	outcomeTimeout = 5 * time.Second
	// maxUnsignedLead is how far real slots may be ahead of the newest decision or index.
	maxUnsignedLead = 4 * directory.BackgroundPeriod

	// The entry's clock is sampled in each of a connection's first rounds, and then periodically,
	// which also keeps the connection alive.
	initialClockSampleCount = 3
	clockSampleInterval     = 30 * time.Second

	minFillAllowance    = 6 * time.Millisecond
	initialFillDuration = 20 * time.Millisecond
	minSendAllowance    = 5 * time.Millisecond
	// sendSpread is the fraction of a round over which members' submissions are spread.
	sendSpread = 0.35
	// lowDataSendSpread replaces it on low data. Half of those members submit to each round, so they arrive no faster.
	lowDataSendSpread = 0.2
	// stallThreshold is the lateness of a send from which its fill has presumably not run either.
	stallThreshold = 5 * time.Millisecond

	preparationTick = 16 * time.Millisecond
	sendTick        = 2 * time.Millisecond
	maxBatchSize    = 64

	maxQueuedCallCount = 4096
	// typicalCallCount covers a round's receipt, decision and two indexes.
	typicalCallCount = 4
	// maxBacklogSize bounds the bytes that wait behind a blocked write.
	maxBacklogSize = 4 << 20
	// cacheGenerationSize is half of the capacity of a documentCache, in bytes.
	cacheGenerationSize = 4 << 20
)

// Local tuning choices of live reads. journal/live-reads-client.md has the reasons.
const (
	// A query leaves at a random instant of the queryTick that holds the instant queryDelay after its offer.
	queryDelay = 3 * time.Millisecond
	queryTick  = 2 * time.Millisecond
	// maxQueriesPerRound bounds the rate of queries. An offer without a query counts too.
	maxQueriesPerRound   = 16
	maxPendingQueryCount = 8
	// A front may send frontFramesPerRound frames in a round interval, after frontFrameBurst.
	frontFramesPerRound = 16
	frontFrameBurst     = 256

	// A front sends something at least every round interval plus 200 ms.
	frontSilenceMargin = 550 * time.Millisecond
	frontCheckTick     = 32 * time.Millisecond
	// maxFrontBackoff is long because the mix reads meanwhile, and fronts refuse sessions when they are overloaded.
	maxFrontBackoff = 30 * time.Second
	// maxOfferLead is how far an offer's round may be ahead of the entry's clock.
	maxOfferLead = 5 * time.Second

	// A period's seeds are sent from minSeedLeadRounds, to maxSeedLead more, before it starts.
	minSeedLeadRounds = 4
	maxSeedLead       = time.Minute
)
