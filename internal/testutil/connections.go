package testutil

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

// RequireConnectionLimit opens twice maxCount idle connections to a listener, and fails unless it closes all but
// maxCount of them. They are open until release is called.
func RequireConnectionLimit(t Reporter, network, address string, maxCount int) (release func()) {
	t.Helper()
	var connections []net.Conn
	var openCount atomic.Int64
	for range 2 * maxCount {
		connection, err := net.Dial(network, address)
		RequireNoError(t, err)
		connections = append(connections, connection)
		openCount.Add(1)
		go func() {
			_, _ = io.Copy(io.Discard, connection)
			openCount.Add(-1)
		}()
	}
	// The timeout is below that of any listener's idle connections.
	if !PollUntil(4*time.Second, 5*time.Millisecond, func() bool { return openCount.Load() <= int64(maxCount) }) {
		t.Fatalf("%d idle connections are open, expected at most %d", openCount.Load(), maxCount)
	}
	return func() {
		for _, connection := range connections {
			connection.Close()
		}
	}
}
