package health

import "time"

// recoveryHold is the least time for which a node that has caught up stays avoided. It covers the reconnection of its other links.
const recoveryHold = 4 * time.Second

// Recovery keeps work off a node that was cut off or paused. Such a node answers probes long before it has caught up.
type Recovery struct {
	// IsBehind is true from an isolation until the node has applied what its peers had committed.
	IsBehind bool
	// HoldEnd is origin plus a multiple of period, so that the nodes of a site resume with the same round.
	HoldEnd time.Time
	// LeadStart is when the node may lead again: just after the seal of the first round that opens after HoldEnd. An earlier
	// transfer would slow the rounds that still run in another site, and delay members' submissions past their seal.
	LeadStart time.Time

	origin                time.Time
	period, roundInterval time.Duration
	// A node that has not reached a peer yet has only started.
	hasReachedPeer bool
}

// NewRecovery takes the open time of any round. A hold ends halfway between two open times.
func NewRecovery(openTime time.Time, roundInterval time.Duration) *Recovery {
	return &Recovery{roundInterval: roundInterval, origin: openTime.Add(roundInterval / 2), period: (recoveryHold + roundInterval - 1).Truncate(roundInterval)}
}

// AddSample updates the state.
func (r *Recovery) AddSample(now time.Time, isIsolated, isCurrent bool) {
	switch {
	case isIsolated:
		r.IsBehind = r.hasReachedPeer
	case r.IsBehind && isCurrent:
		r.IsBehind, r.HoldEnd = false, now.Add(2*r.period-now.Sub(r.origin)%r.period)
		r.LeadStart = r.HoldEnd.Add(r.roundInterval*3/2 + r.roundInterval/5)
	default:
		r.hasReachedPeer = true
	}
}

// IsActive reports whether the node must be avoided.
func (r *Recovery) IsActive(now time.Time) bool { return r.IsBehind || now.Before(r.HoldEnd) }

// MayLead reports whether the node may ask for a leadership.
func (r *Recovery) MayLead(now time.Time) bool { return !r.IsBehind && !now.Before(r.LeadStart) }
