package health

import "time"

// recoveryHold is the least time for which a node that has caught up stays avoided. It covers the reconnection of its
// other links. It ends at a multiple of itself on the wall clock, so that the nodes of a site resume together.
const recoveryHold = 4 * time.Second

// Recovery keeps work off a node that was cut off or paused. Such a node answers probes long before it has
// caught up. The zero value is a node that has not reached a peer yet, which has missed nothing.
type Recovery struct {
	hasReachedPeer bool
	// IsBehind is true from an isolation until the node has applied what its peers had committed.
	IsBehind bool
	holdEnd  time.Time
}

// AddSample returns whether the node must be avoided.
func (r *Recovery) AddSample(now time.Time, isIsolated, isCurrent bool) bool {
	switch {
	case isIsolated:
		r.IsBehind = r.hasReachedPeer
	case r.IsBehind && isCurrent:
		r.IsBehind, r.holdEnd = false, now.Add(2*recoveryHold-time.Duration(now.UnixNano())%recoveryHold)
	default:
		r.hasReachedPeer = true
	}
	return r.IsBehind || now.Before(r.holdEnd)
}
