package lane

import "time"

// LoadSignal is the entry's one judgement of the network's load. The governor computes it from the write rounds.
// No lane draws a conclusion of its own from a late or skipped write round.
type LoadSignal struct {
	// IsOverloaded means that a slot allowance limits the writes.
	IsOverloaded bool
	// Headroom is the factor by which the write rounds' typical delay may grow. Below 1, it has recently risen to
	// where rounds are skipped. An outage or a failover does not lower it, and a constant delay does so only for a while.
	Headroom float64
	// IsSkipping means that the write rounds' mean delay is so long that some are skipped, whatever its cause.
	IsSkipping bool
	// PeakDelay is the longest delay of the recent write rounds, the undecided ones included, whatever its cause.
	PeakDelay time.Duration
	// WriteCount is the size of the last write round that has finished.
	WriteCount uint64
}
