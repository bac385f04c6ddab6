package outlier

import "time"

// recoveryHold is the least time for which a node that has caught up stays avoided. It covers the reconnection of its
// other links. It ends at a multiple of itself on the wall clock, so that the nodes of a site resume together.
const recoveryHold = 4 * time.Second

// recovery keeps work off a node that was cut off or paused. Such a node answers probes long before it has
// caught up. The zero value is a node that has not reached a peer yet, which has missed nothing. It has no clock.
type recovery struct {
	hasReachedPeer bool
	// isBehind is true from an isolation until the node has applied what its peers had committed.
	isBehind bool
	holdEnd  time.Time
}

// addSample returns whether the node must be avoided.
func (r *recovery) addSample(now time.Time, isIsolated, isCurrent bool) bool {
	switch {
	case isIsolated:
		r.isBehind = r.hasReachedPeer
	case r.isBehind && isCurrent:
		r.isBehind, r.holdEnd = false, now.Add(2*recoveryHold-time.Duration(now.UnixNano())%recoveryHold)
	default:
		r.hasReachedPeer = true
	}
	return r.isBehind || now.Before(r.holdEnd)
}
