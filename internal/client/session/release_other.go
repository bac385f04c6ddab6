//go:build !js

package session

import "net"

// releaseDelay is the time from when a step is due until its frames leave. Only a browser needs one: see release_js.go.
const releaseDelay = 0

// holdSocketWrites makes the later writes to raw leave no earlier than releaseAt.
func holdSocketWrites(net.Conn, instant) {}

// readArrival returns when the frame that is being handled arrived.
func readArrival() instant { return readMonotonic() }

// readStepTime returns when the running step started, as far as the entry can tell. It was due at the given instant.
func readStepTime(instant) instant { return readMonotonic() }
