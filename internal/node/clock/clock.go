// Package clock gives a node the time on which its operator's control replicas agree, so that
// neither safety nor progress rests on one machine's wall clock (invariant I9).
package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

const (
	// maxSampleAge is how long a reading counts toward a quorum.
	maxSampleAge = time.Minute
	// maxSleep bounds one sleep, so that WaitUntil notices a step of the agreed time.
	maxSleep = 250 * time.Millisecond
)

// Clock is the median of the control replicas' wall clocks, carried forward on the local monotonic
// clock. A minority of wrong clocks, the local one included, cannot move it. It is safe for concurrent use.
type Clock struct {
	origin     time.Time
	wallOffset atomic.Int64
	// agreed is the agreed Unix time in nanoseconds at origin, or 0 before the first quorum.
	agreed atomic.Int64

	mutex   sync.Mutex
	samples map[string]sample
}

// sample bounds one replica's wall clock at origin to originUnixNs ± uncertainty.
type sample struct {
	originUnixNs int64
	uncertainty  time.Duration
	taken        time.Time
}

// New returns a clock that has no samples yet.
func New() *Clock {
	return &Clock{origin: time.Now(), samples: map[string]sample{}}
}

// SetWallOffset shifts this node's wall clock, to test clock skew and the passing of days.
func (c *Clock) SetWallOffset(offset time.Duration) { c.wallOffset.Store(int64(offset)) }

// ReadWall returns this node's own wall clock: its vote on the agreed time.
func (c *Clock) ReadWall() time.Time {
	return time.Now().Add(time.Duration(c.wallOffset.Load())).Round(0)
}

// Now returns the agreed time, or the local wall clock until IsAgreed.
func (c *Clock) Now() time.Time {
	if agreed := c.agreed.Load(); agreed != 0 {
		return time.Unix(0, agreed).Add(time.Since(c.origin))
	}
	return c.ReadWall()
}

// IsAgreed reports whether a quorum of clocks has reached Now. Once true, it stays true.
// Check it before an irreversible step, such as opening a round or erasing a key.
func (c *Clock) IsAgreed() bool { return c.agreed.Load() != 0 }

// WaitUntilAgreed blocks until IsAgreed.
func (c *Clock) WaitUntilAgreed(ctx context.Context) error { return c.WaitUntil(ctx, time.Time{}) }

// WaitUntil blocks until IsAgreed and Now has reached deadline.
func (c *Clock) WaitUntil(ctx context.Context, deadline time.Time) error {
	for {
		remaining := maxSleep / 10
		if c.IsAgreed() {
			if remaining = deadline.Sub(c.Now()); remaining <= 0 {
				return nil
			}
		}
		if err := notify.Sleep(ctx, min(remaining, maxSleep)); err != nil {
			return err
		}
	}
}

// AddSample records that nodeName's wall clock read wall at some instant since requested, and
// recomputes the agreed time over voters, the current control replicas.
func (c *Clock) AddSample(voters []string, nodeName string, wall, requested time.Time) {
	uncertainty := time.Since(requested) / 2
	next := sample{wall.UnixNano() - int64(requested.Sub(c.origin)+uncertainty), uncertainty, requested}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A recent, more precise sample stays unless the new one contradicts it.
	held, found := c.samples[nodeName]
	if !found || next.uncertainty <= held.uncertainty || time.Since(held.taken) > maxSampleAge/2 ||
		time.Duration(next.originUnixNs-held.originUnixNs).Abs() > next.uncertainty+held.uncertainty {
		c.samples[nodeName] = next
	}
	var readings []int64
	for _, voter := range voters {
		if held, found := c.samples[voter]; found && time.Since(held.taken) < maxSampleAge {
			readings = append(readings, held.originUnixNs)
		}
	}
	if agreed, found := findAgreement(readings, len(voters)/2+1); found {
		c.agreed.Store(agreed)
	}
}

// maxDisagreement is the widest spread of clocks that still counts as agreement.
const maxDisagreement = time.Second

// findAgreement returns the latest time that quorum readings have reached, provided that some
// quorum of readings lies within maxDisagreement.
func findAgreement(readings []int64, quorum int) (int64, bool) {
	slices.Sort(readings)
	for first := 0; first+quorum <= len(readings); first++ {
		if time.Duration(readings[first+quorum-1]-readings[first]) <= maxDisagreement {
			return readings[len(readings)-quorum], true
		}
	}
	return 0, false
}
