package transport

import "time"

// ConnectionsPerNode is fixed by the protocol, as the largest number of stripes in one transfer.
const ConnectionsPerNode = 4

// Local tuning choices. None is part of the protocol.
const (
	maxMessageSize       = 64 << 20
	maxStreamCount       = 16384
	streamWindowSize     = 8 << 20
	connectionWindowSize = 32 << 20
	readBufferSize       = 64 << 10
	writeBufferSize      = 128 << 10

	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	connectTimeout    = 3 * time.Second
	maxReconnectDelay = 250 * time.Millisecond

	// A node is probed when it has been silent for probeInterval during a call. It is suspected once
	// a probe has failed, or the silence has continued for the suspicion timeout.
	probeInterval       = 100 * time.Millisecond
	minSuspicionTimeout = 200 * time.Millisecond
	maxSuspicionTimeout = time.Second
	silenceHalfLife     = 15 * time.Second
	probeTimeout        = 2 * time.Second

	// pollInterval is how often a waiting call looks at the failure detector.
	pollInterval = 50 * time.Millisecond
	// retryDelay is the least time between a failed attempt and the next on the same node.
	retryDelay = 100 * time.Millisecond
	// hedgeDelay is how long Call waits for a responsive node before it also asks the next.
	hedgeDelay = 300 * time.Millisecond
)
