package session

import (
	"slices"
	"time"
)

// Local tuning choices of the uplink's pacing. journal/upload-flow-control.md has the reasons.
const (
	// A fragment carries fragmentPeriod of the rate, and should occupy the uplink for at most uplinkShare of that time.
	// A write slot waits about that long behind it.
	fragmentPeriod  = 200 * time.Millisecond
	uplinkShare     = 0.7
	minFragmentSize = 512
	// Rates are in bytes a second.
	minUploadRate = 128
	maxUploadRate = 2 << 20
	// These bound the growth of the rate in one round trip, after one delay, which may be a lost packet, and after several.
	recoveryRateGain = 4
	steadyRateGain   = 1.25
	// Below idleRate, fragments are so far apart that doubling the rate builds no queue.
	idleRate = 1000
	// rateSampleCount consecutive delayed fragments lower the rate. Jitter, a write slot or one lost packet delay fewer.
	rateSampleCount = 4

	// probeSize bytes of padding measure an unknown uplink, during the round trip of the Hello.
	probeSize = 3 << 10
	// Below minReprobedRate, a further probe of that size would delay the write slots too much.
	minReprobedRate = 6000
	// A handshake that takes slowHandshakeExcess longer than the session's round trip is followed by a smaller probe first.
	slowHandshakeExcess = 120 * time.Millisecond
	smallProbeSize      = 1 << 10
	// A delay is relative to the shortest frame's time, which the Hello shows roughly. On an uplink that may be slow, a lone Ping
	// precedes one of basePingInterval fragments. After baseFrameGap, no proxy merges the next fragment into the packet of either.
	basePingInterval = 8
	baseFrameGap     = 10 * time.Millisecond
	// After maxDelayedCount consecutive delayed fragments, the upload pauses, and sends up to pausePingCount lone Pings. A delay that
	// outlasts those is not its own queue, but a longer path or another program's. Below minReprobedRate, a fragment is
	// often delayed by its own size, and the pause follows maxSlowDelayedCount.
	maxSlowDelayedCount = 8 * rateSampleCount
	maxDelayedCount     = 2 * rateSampleCount
	pausePingCount      = 8
	maxEmptyQueueDelay  = 50 * time.Millisecond
	pausePingInterval   = 250 * time.Millisecond
	// The bytes in flight grow from initialWindowSize as in TCP's slow start, until they carry fullWindowRate. A throttled
	// uplink looks fast until its token bucket is empty, and the write slots then wait behind all of them.
	initialWindowSize = 12 << 10
	fullWindowRate    = 400 << 10
	// maxQueueDelay bounds the bytes in flight, as a time at the rate beyond a round trip.
	maxQueueDelay = 2 * fragmentPeriod

	// A transit of up to predictableTransit needs little slack. Each further second gets one more.
	predictableTransit = 500 * time.Millisecond
	// The margin that late submissions have earned is at most maxMarginFactor times the transit, plus minMarginLimit.
	maxMarginFactor  = 4
	minMarginLimit   = 2 * time.Second
	maxArrivalMargin = 30 * time.Second
	// pacerLifetime is how long the measurements of a slow uplink apply to later connections.
	pacerLifetime = 30 * time.Second
)

// uploadPacer decides when the bytes of an upload leave, so that the uplink's queue stays short. Each fragment has a Ping behind
// it, whose Pong shows by how much the uplink has delayed it. The pacer follows only that, and never what a slot holds.
// It reads no clock.
type uploadPacer struct {
	rate float64
	// delayCount counts the delays of fragments. Those that left before delayedAt share the last. Without one, the rate follows each sample.
	delayCount int
	delayedAt  instant
	// deliveries describes the last fragments with a Pong, newest first. The newest reached the entry at lastArrival.
	deliveries  [rateSampleCount]delivery
	lastArrival instant
	// arrivalMargin follows by how much submissions have arrived later than predicted.
	arrivalMargin time.Duration

	// These fields describe the present connection. inFlight holds the fragments without a Pong, oldest first.
	inFlight                    []fragment
	lastSent                    fragment
	inFlightSize, deliveredSize int
	// sentCount counts the fragments, of which pingedCount preceded the last lone Ping.
	sentCount, pingedCount int
	// baseSentAt is when the Hello or the last lone Ping left.
	baseSentAt instant
	// pathDelay is by how much the shortest frame's time has risen for good. delayedCount counts the consecutive delayed fragments,
	// which began at promptRate.
	promptRate   float64
	pathDelay    time.Duration
	delayedCount int
	pause        pingPause
}

// pingPause counts the lone Pings of a pause, and holds the least of their delays.
type pingPause struct {
	sentCount, answeredCount int
	minDelay                 time.Duration
}

type fragment struct {
	sentAt instant
	size   int
	// rate is the pacer's at sentAt.
	rate      float64
	isOfPause bool
}

type delivery struct {
	size float64
	// delay is by how much longer than the shortest frame the fragment took. serviceTime leaves out its wait for the previous one.
	delay, serviceTime time.Duration
}

func computeRate(size float64, duration time.Duration) float64 {
	return uplinkShare * size / max(duration, time.Microsecond).Seconds()
}

func computeWindowSize(deliveredSize int, roundTrip time.Duration) int {
	return initialWindowSize + min(deliveredSize, int(fullWindowRate*roundTrip.Seconds()))
}

// startConnection keeps the rate of a slow uplink. A fast one is measured again, because the device may have left it.
func (p *uploadPacer) startConnection(now instant, handshakeExcess time.Duration) {
	isExpired := p.rate == 0 || now-p.lastSent.sentAt > pacerLifetime
	if isExpired {
		p.arrivalMargin = 0
	}
	if isExpired || p.getFragmentSize() >= probeSize {
		if p.rate, p.delayCount = probeSize/fragmentPeriod.Seconds(), 0; handshakeExcess > slowHandshakeExcess {
			p.rate = smallProbeSize / fragmentPeriod.Seconds()
		}
	} else if p.isTooSlow() {
		p.delayCount = 0
	}
	p.inFlight, p.inFlightSize, p.deliveredSize, p.sentCount, p.pingedCount, p.baseSentAt = nil, 0, 0, 0, 0, now
	p.pathDelay, p.delayedCount, p.pause = 0, 0, pingPause{}
}

// needsProbe repeats a delayed probe once, because a lost packet would otherwise postpone the first submission's round by seconds.
func (p *uploadPacer) needsProbe() bool {
	return p.deliveredSize == 0 || p.delayCount == 0 && p.deliveredSize < probeSize ||
		p.delayCount == 1 && p.deliveredSize <= probeSize && p.rate >= minReprobedRate
}

func (p *uploadPacer) isPaused() bool {
	return p.delayedCount >= maxSlowDelayedCount || p.delayedCount >= maxDelayedCount && p.promptRate >= minReprobedRate
}

func (p *uploadPacer) needsBasePing(now instant) bool {
	if p.isPaused() {
		return p.inFlightSize == 0 && p.pause.sentCount < pausePingCount && now >= p.baseSentAt+pausePingInterval
	}
	return (p.delayCount > 0 || p.needsProbe()) && p.sentCount%basePingInterval == 1 && p.pingedCount != p.sentCount
}

// recordBasePing adds an empty fragment.
func (p *uploadPacer) recordBasePing(now instant) {
	p.baseSentAt, p.pingedCount, p.inFlight = now, p.sentCount, append(p.inFlight, fragment{sentAt: now, isOfPause: p.isPaused()})
	if p.isPaused() {
		p.pause.sentCount++
	}
}

// recordPausePing ends the pause once the queue has drained, or has shown that it does not.
func (p *uploadPacer) recordPausePing(delay time.Duration) {
	if p.pause.answeredCount++; p.pause.answeredCount == 1 || delay < p.pause.minDelay {
		p.pause.minDelay = delay
	}
	if delay > maxEmptyQueueDelay {
		if p.pause.answeredCount < pausePingCount {
			return
		}
		p.pathDelay, p.delayCount = p.pathDelay+p.pause.minDelay, 1
	}
	p.delayedCount, p.pause = 0, pingPause{}
}

func (p *uploadPacer) getProbeSize() int {
	if p.rate >= minReprobedRate {
		return probeSize
	}
	return p.getFragmentSize()
}

func (p *uploadPacer) isTooSlow() bool { return p.rate != 0 && p.rate < 2*minUploadRate }

func (p *uploadPacer) getFragmentSize() int {
	return max(int(p.rate*fragmentPeriod.Seconds()), minFragmentSize)
}

func (p *uploadPacer) computeDuration(size int) time.Duration {
	return time.Duration(float64(size) / p.rate * float64(time.Second))
}

// planFragment returns how many of remainingSize bytes may leave next, and when. size is 0 if that needs a Pong first.
func (p *uploadPacer) planFragment(remainingSize int, roundTrip time.Duration) (size int, dueAt instant) {
	windowSize := computeWindowSize(p.deliveredSize, roundTrip)
	size = min(remainingSize, p.getFragmentSize(), windowSize)
	if p.inFlightSize > 0 && p.inFlightSize+size > min(windowSize, int(p.rate*(roundTrip+maxQueueDelay).Seconds())) {
		return 0, 0
	}
	return size, p.lastSent.sentAt + p.computeDuration(p.lastSent.size)
}

func (p *uploadPacer) recordSend(now instant, size int) {
	p.lastSent = fragment{sentAt: now, size: size, rate: p.rate}
	p.inFlight, p.inFlightSize, p.sentCount = append(p.inFlight, p.lastSent), p.inFlightSize+size, p.sentCount+1
}

// recordDelivery takes by how much longer than the shortest frame the oldest fragment in flight took to reach the entry.
func (p *uploadPacer) recordDelivery(delay time.Duration) {
	delivered := p.inFlight[0]
	p.inFlight, p.inFlightSize, p.deliveredSize = p.inFlight[1:], p.inFlightSize-delivered.size, p.deliveredSize+delivered.size
	if delay < 0 {
		p.pathDelay, delay = max(p.pathDelay+delay, 0), 0
	}
	if delivered.size == 0 {
		if delivered.isOfPause && p.isPaused() && p.pause.answeredCount < p.pause.sentCount {
			p.recordPausePing(delay)
		} else if delay <= maxEmptyQueueDelay {
			p.delayedCount = 0
		}
		return
	}
	// The last fragment of a submission can be short, and its delay is then mostly that of others.
	size := max(float64(delivered.size), min(delivered.rate*fragmentPeriod.Seconds(), probeSize))
	arrival := delivered.sentAt + delay
	copy(p.deliveries[1:], p.deliveries[:])
	p.deliveries[0], p.lastArrival = delivery{size, delay, min(delay, max(arrival-p.lastArrival, 0))}, arrival
	isPrompt := func(recent delivery) bool { return computeRate(recent.size, recent.delay) >= p.rate }
	isStartup, isDelayed, gain := p.delayCount == 0, delay.Seconds() > uplinkShare*fragmentPeriod.Seconds(), steadyRateGain
	if p.delayedCount++; !isDelayed {
		p.delayedCount = 0
	} else if p.delayedCount == 1 {
		p.promptRate = delivered.rate
	}
	if isDelayed && (isStartup || delivered.sentAt >= p.delayedAt) {
		p.delayCount, p.delayedAt = p.delayCount+1, arrival
	}
	if p.delayCount == 1 && delivered.size >= probeSize { // The delay of a smaller fragment is too imprecise.
		gain = recoveryRateGain
	} else if delay <= maxEmptyQueueDelay && p.rate < idleRate {
		gain = 2
	}
	switch sample := computeRate(size, delay); {
	case isStartup:
		p.rate, p.deliveries = sample, [rateSampleCount]delivery{p.deliveries[0]}
	case slices.ContainsFunc(p.deliveries[:], isPrompt):
		p.rate = max(p.rate, min(sample, delivered.rate*gain))
	default:
		// A queue releases fragments at the uplink's rate, whereas those behind a lost packet arrive together.
		var total delivery
		for _, recent := range p.deliveries[:rateSampleCount-1] {
			total.size, total.serviceTime = total.size+recent.size, total.serviceTime+recent.serviceTime
		}
		p.rate = min(p.rate, computeRate(total.size, total.serviceTime))
	}
	p.rate = min(max(p.rate, minUploadRate), maxUploadRate)
}

// predictTransit returns by how much longer than the shortest frame size further bytes will take to reach the entry, and the
// slack to add to that. The entry holds an early submission, whereas a late one is lost.
func (p *uploadPacer) predictTransit(size int, roundTrip time.Duration) (transit, slack time.Duration) {
	transit = p.computeDuration(size)
	for sentSize := computeWindowSize(p.deliveredSize, roundTrip); sentSize < size; transit += roundTrip {
		sentSize += computeWindowSize(p.deliveredSize+sentSize, roundTrip)
	}
	margin := min(p.arrivalMargin, maxMarginFactor*(transit+roundTrip)+minMarginLimit)
	return transit, max(transit/4+max(transit+roundTrip-predictableTransit, 0), margin)
}

// recordLateness takes by how much a submission has arrived, or would have, after its predicted transit. That may be negative.
func (p *uploadPacer) recordLateness(lateness time.Duration) {
	p.arrivalMargin = min(max(p.arrivalMargin*7/8, 2*lateness), maxArrivalMargin)
}
