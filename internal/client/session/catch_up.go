package session

import (
	"math"
	"time"
)

// Every client must use the same numbers, or the entry could tell them apart. journal/phone-schedule.md has the reasons.
const (
	// A catch-up has hourPageCount × hours^absenceExponent pages, from minCatchUpPages to maxCatchUpPages.
	hourPageCount   = 30
	absenceExponent = 0.6
	minCatchUpPages = 12
	maxCatchUpPages = 512
	// The first wave has two thirds of the pages, and the second the rest. No wave exceeds maxWavePages, so its frame fits TCP's
	// initial window, and does not miss its round on a connection that was idle. Refusals halve that, down to minWavePages.
	minWavePages = 8
	maxWavePages = 40
	// A wave leaves at least waveDelay after the frame that the Handler needs to fill it, and dayIndexDelay more for
	// each day of digests. These are fixed: the Handler's running time must move no send (I10).
	waveDelay     = 100 * time.Millisecond
	dayIndexDelay = 100 * time.Millisecond
	// With low data, waves are at least lowDataWaveGap apart. A phone cannot build and verify one in each round, and
	// the slots that its Handler is too slow to fill are lost.
	lowDataWaveGap = 900 * time.Millisecond
	// A wave is prepared before that frame has arrived if it is due from minWaveWait to maxWaveWait after the request.
	minWaveWait = 600 * time.Millisecond
	maxWaveWait = 2100 * time.Millisecond
	// After promptRetryCount consecutive waves without an answer, the wait doubles up to maxRetryWait. On a slow uplink,
	// even the smallest wave misses its round, and delays the write slots behind it.
	promptRetryCount = 3
	maxRetryWait     = 16 * time.Second
)

// countCatchUpPages returns the size of the catch-up after absence.
func countCatchUpPages(absence time.Duration) int {
	return int(min(max(math.Round(hourPageCount*math.Pow(absence.Hours(), absenceExponent)), minCatchUpPages), maxCatchUpPages))
}

// catchUp divides the read slots that follow an absence into waves, each of which is one round's. It changes only with what the
// entry knows: when the member was online, when the entry sent indexes and pages, and how many slots it accepted (I10).
//
// The first wave waits for the indexes, without which the member does not know what to read. The second waits for the
// first one's pages, which have the mailboxes' sizes. Further ones follow on a timer, for as long as each is answered whole.
type catchUp struct {
	// pageCount slots have not been sent, or were not answered.
	pageCount int
	// syncRound is the newest decided round when the member came online. awaitsIndex is true until its index has arrived.
	syncRound   uint64
	awaitsIndex bool
	// indexDelay is the time that the Handler gets for the indexes.
	indexDelay time.Duration
	// pendingCount waves have no outcome. The last one, or else the request for the indexes, was sent at requestedAt.
	pendingCount int
	requestedAt  instant
	// readyAt is the earliest send of the next wave, once nothing is awaited.
	readyAt instant
	// waveLimit is maxWavePages, or less after a wave that was not answered whole.
	waveLimit int
	// isStreaming is true from a wave that was answered whole until one that is not.
	isStreaming bool
	// unansweredCount counts the consecutive waves without any answer.
	unansweredCount int
	// hasSentWave is false until the first wave. waveGap is the least time between two.
	hasSentWave bool
	waveGap     time.Duration
}

// start takes a member who comes online at now, after absence, and lacks indexDuration of indexes up to syncRound.
func (c *catchUp) start(now instant, absence, indexDuration time.Duration, syncRound uint64) {
	*c = catchUp{
		pageCount: min(max(c.pageCount, countCatchUpPages(absence)), maxCatchUpPages), pendingCount: c.pendingCount,
		syncRound: syncRound, awaitsIndex: indexDuration > 0, indexDelay: time.Duration(indexDuration.Hours() / 24 * float64(dayIndexDelay)),
		requestedAt: now - minWaveWait, readyAt: now + waveDelay, waveLimit: maxWavePages,
	}
}

// recordIndex takes the arrival of an index of the member's bucket.
func (c *catchUp) recordIndex(now instant, lastRound uint64) {
	if c.awaitsIndex && lastRound >= c.syncRound {
		c.awaitsIndex, c.readyAt = false, now+waveDelay+c.indexDelay
	}
}

func (c *catchUp) countWavePages() int {
	pageCount := c.pageCount
	if !c.hasSentWave {
		pageCount = (2*pageCount + 2) / 3
	}
	return min(pageCount, max(c.waveLimit, minWavePages))
}

// isWaveReady reports whether the next wave may leave at sendAt.
func (c *catchUp) isWaveReady(sendAt instant) bool {
	return !c.awaitsIndex && (c.pendingCount == 0 || c.isStreaming) && c.readyAt <= sendAt
}

// mayBecomeReady reports whether isWaveReady is true for sendAt, or would be after a frame that arrives from now on.
func (c *catchUp) mayBecomeReady(now, sendAt instant) bool {
	return c.isWaveReady(sendAt) || now+waveDelay <= sendAt
}

// planWave returns the size of the wave to prepare for sendAt, or 0. isWaveReady then decides whether it leaves.
func (c *catchUp) planWave(sendAt instant) int {
	if wait := sendAt - c.requestedAt; c.isWaveReady(sendAt) || minWaveWait <= wait && wait <= maxWaveWait {
		return c.countWavePages()
	}
	return 0
}

// recordWave takes the sending of a wave.
func (c *catchUp) recordWave(now instant, pageCount int) {
	c.pageCount, c.pendingCount, c.requestedAt = max(c.pageCount-pageCount, 0), c.pendingCount+1, now
	c.hasSentWave, c.readyAt = true, now+c.waveGap
}

// finishWave takes the outcome of a wave. The slots that the entry refused, or whose round failed, are sent again, cover included.
func (c *catchUp) finishWave(now instant, pageCount, answeredCount int) {
	c.pageCount, c.pendingCount = min(c.pageCount+pageCount-answeredCount, maxCatchUpPages), c.pendingCount-1
	if !c.isStreaming {
		c.readyAt = max(c.readyAt, now+waveDelay)
	}
	if c.unansweredCount++; answeredCount > 0 {
		c.unansweredCount = 0
	}
	if c.isStreaming = answeredCount == pageCount; c.isStreaming {
		c.waveLimit = min(2*c.waveLimit, maxWavePages)
	} else {
		retryWait := min(minWaveWait<<min(max(c.unansweredCount-promptRetryCount, 0), 8), maxRetryWait)
		c.readyAt, c.waveLimit = max(c.readyAt, now+retryWait), max(pageCount/2, answeredCount, minWavePages)
	}
}

// EnqueueBulkCall runs call as it would a method of the Handler, once no other call waits. Only the Handler may use it.
func (s *Session) EnqueueBulkCall(call func() error) { s.dispatcher.enqueueBulkCall(call, true) }
