package transport

import (
	"time"

	"hushmarket.example/hush/internal/base/health"
)

// Local tuning choices. None is part of the protocol.
const (
	maxMessageSize       = 64 << 20
	maxStreamCount       = 16384
	streamWindowSize     = 8 << 20
	connectionWindowSize = 32 << 20
	readBufferSize       = 64 << 10
	writeBufferSize      = 128 << 10
	// maxRequestMemory bounds the bytes of one operator's unfinished gRPC requests, and separately of its large bulk requests.
	maxRequestMemory = 2 * maxMessageSize
	// maxStreamMemory bounds what one operator has sent on client streams and their handlers have not received. It holds a
	// full window and the largest Raft message from each of the four peers of three groups, and a snapshot's window for each group.
	maxStreamMemory   = 384 << 20
	maxHeaderListSize = 16 << 10
	// streamWorkerCount goroutines keep their grown stacks between calls. Long streams occupy some, and a call that finds none gets its own.
	streamWorkerCount = 32
	// maxIdleConnCount bounds the unused bulk connections to one node.
	maxIdleConnCount = 64
	// unlistedCallsPerSecond is the rate and the burst that a service allows all unlisted nodes of one operator.
	unlistedCallsPerSecond = 50

	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	bulkWriteTimeout  = keepaliveInterval + keepaliveTimeout
	connectTimeout    = 3 * time.Second
	maxReconnectDelay = 250 * time.Millisecond
	// redialDelay is how long a dial may take before a second one starts. TCP resends a lost SYN only after 1 s.
	redialDelay = 150 * time.Millisecond

	// watchRoundCount is how long after a call its node is probed in the background.
	watchRoundCount = 6

	// probePaddingSize fills a jumbo frame. A call that has waited for paddedProbeInterval causes such a probe, once in that interval.
	probePaddingSize    = 9000
	paddedProbeInterval = 2 * time.Second

	// pollInterval is how often a waiting call looks at the failure detector.
	pollInterval = health.ProbeInterval / 2
	// These bound the time between a failed attempt and the next on the same node.
	minRetryDelay = health.ProbeInterval
	maxRetryDelay = health.MaxSuspicionTimeout
	// maxRemoteStreamAge is how long a stream stays in another site while a replica in this one is healthy.
	maxRemoteStreamAge = 10 * time.Second
	// hedgeDelay is how long Call waits for a responsive node before it also asks the next.
	hedgeDelay = health.DetectionDelay
)
