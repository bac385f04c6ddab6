package outlier

import (
	"time"

	"hushmarket.example/hush/internal/replica"
)

const (
	// minClaimInterval exceeds the timeout of a leadership transfer.
	minClaimInterval = 2 * time.Second
	maxClaimInterval = 2 * time.Minute
)

// claimBackoff spaces out one replica's requests for the leadership. The interval doubles while they recur, because
// the replica may keep giving the leadership away for a cause that only a leader has. It has no clock.
type claimBackoff struct {
	lastClaim time.Time
	interval  time.Duration
}

// tryClaim reports whether a request is due, and records it if so.
func (b *claimBackoff) tryClaim(now time.Time) bool {
	age := now.Sub(b.lastClaim)
	if age < b.interval {
		return false
	}
	if b.lastClaim, b.interval = now, min(2*b.interval, maxClaimInterval); age > 2*maxClaimInterval {
		b.interval = minClaimInterval
	}
	return true
}

// claimLeaderships moves each group's leader to this node, if its site precedes the leader's by name. Rounds
// prefer sites in the same order, and a proposal from another site than the leader's costs one more round trip.
func (d *Detector) claimLeaderships(now time.Time, backoffs map[string]claimBackoff) {
	ownSite := d.config.Store.FindSite(d.config.Pool.NodeName)
	for _, status := range d.config.Replicas.Statuses() {
		if backoff := backoffs[status.Name]; isClaimable(status, ownSite, d.config.Store.FindSite(status.Leader)) && backoff.tryClaim(now) {
			backoffs[status.Name] = backoff
			d.config.Replicas.RequestLeadership(status.Name)
		}
	}
}

func isClaimable(status replica.Status, ownSite, leaderSite string) bool {
	return status.Ready && ownSite != "" && ownSite < leaderSite
}
