package session

import (
	"net"
	"time"

	"hushmarket.example/hush/internal/net/browsersocket"
)

// In a browser, the Handler shares the session's only thread, and so delays each of its steps. The socket worker, which has a thread
// of its own, hides that (I10): it sends a frame releaseDelay after its step was due, and it records when each frame arrives. To the
// rest of the session, releaseDelay is part of the uplink's latency.
//
// It must cover a step and the longest work between two calls of preempt.Yield. journal/web-send-timing.md has the measurements.
const releaseDelay = 100 * time.Millisecond

func holdSocketWrites(raw net.Conn, releaseAt instant) {
	raw.(*browsersocket.Conn).HoldWrites(monotonicOrigin.Add(releaseAt))
}

func readArrival() instant { return browsersocket.GetLastArrival().Sub(monotonicOrigin) }

func readStepTime(dueAt instant) instant { return dueAt }
