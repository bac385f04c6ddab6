package session

import (
	"slices"
	"sync"
	"time"
)

// maxClockDrift bounds the relative rate of the local clock and the entry's.
const maxClockDrift = 200e-6

var monotonicOrigin = time.Now()

// instant is a reading of the local monotonic clock.
type instant = time.Duration

func readMonotonic() instant { return time.Since(monotonicOrigin) }

// maxWallSkewChange is the change of readWallSkew that shows a sleep, or a step of the wall clock.
const maxWallSkewChange = time.Second

// readWallSkew returns the wall clock minus the monotonic clock.
func readWallSkew() time.Duration {
	now := time.Now()
	return time.Duration(now.UnixNano()) - now.Sub(monotonicOrigin)
}

// entryClock relates the entry's time to the local monotonic clock. Each round trip bounds the offset
// between them from both sides, and the clock keeps the intersection of those bounds.
type entryClock struct {
	isKnown bool
	// The entry's Unix time minus the local instant was in [minOffset, maxOffset] at sampledAt.
	minOffset, maxOffset time.Duration
	sampledAt            instant
	// uplinkDelays holds by how much recent requests took longer to reach the entry than the fastest did. The
	// last was answered at delaySampledAt. They do not overlap, so one stall lengthens only one.
	uplinkDelays   [3]time.Duration
	delaySampledAt instant
	// wallSkew is readWallSkew at the last sample. It last changed before skewChangedAt.
	wallSkew      time.Duration
	skewChangedAt instant
	// mayBeStale means that the last sample may have preceded a sleep, although it arrived afterwards.
	mayBeStale bool
}

// isCurrent reports whether estimateTime accounts for every sleep, during which the monotonic clock may stop.
func (c *entryClock) isCurrent(wallSkew time.Duration) bool {
	return c.isKnown && !c.mayBeStale && (wallSkew-c.wallSkew).Abs() <= maxWallSkewChange
}

// addSample records that the entry's clock read unixNs between sent and received.
func (c *entryClock) addSample(unixNs int64, sent, received instant) {
	c.addSampleWithSkew(unixNs, sent, received, readWallSkew())
}

func (c *entryClock) addSampleWithSkew(unixNs int64, sent, received instant, wallSkew time.Duration) {
	minOffset, maxOffset := time.Duration(unixNs)-received, time.Duration(unixNs)-sent
	if (wallSkew - c.wallSkew).Abs() > maxWallSkewChange {
		c.skewChangedAt = received
	}
	c.wallSkew, c.mayBeStale = wallSkew, false
	drift := time.Duration(float64(received-c.sampledAt) * maxClockDrift)
	// An empty intersection means that the entry's clock jumped or that this machine was suspended.
	if low, high := max(minOffset, c.minOffset-drift), min(maxOffset, c.maxOffset+drift); c.isKnown && low <= high {
		minOffset, maxOffset, c.mayBeStale = low, high, sent < c.skewChangedAt
	}
	c.isKnown, c.minOffset, c.maxOffset, c.sampledAt = true, minOffset, maxOffset, received
	if sent >= c.delaySampledAt {
		copy(c.uplinkDelays[1:], c.uplinkDelays[:])
		c.uplinkDelays[0], c.delaySampledAt = time.Duration(unixNs)-sent-maxOffset, received
	}
}

// estimateUplinkDelay returns a lasting delay on the way to the entry, which estimateRoundTrip omits.
func (c *entryClock) estimateUplinkDelay() time.Duration { return slices.Min(c.uplinkDelays[:]) }

// estimateRoundTrip returns roughly the shortest recent round trip.
func (c *entryClock) estimateRoundTrip() time.Duration { return c.maxOffset - c.minOffset }

func (c *entryClock) estimateOffset() time.Duration { return c.minOffset + c.estimateRoundTrip()/2 }

// estimateTime returns the entry's time at a local instant.
func (c *entryClock) estimateTime(at instant) time.Time {
	return time.Unix(0, int64(at+c.estimateOffset()))
}

// estimateInstant is the inverse of estimateTime.
func (c *entryClock) estimateInstant(entryTime time.Time) instant {
	return time.Duration(entryTime.UnixNano()) - c.estimateOffset()
}

// clockReader reads an entryClock for a caller that does not hold the mutex that guards it.
type clockReader struct {
	mutex *sync.Mutex
	clock *entryClock
}

// readTime returns the entry's time, and false before the first sample.
func (r clockReader) readTime() (time.Time, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.clock.isKnown {
		return time.Time{}, false
	}
	return r.clock.estimateTime(readMonotonic()), true
}
