package testutil

import (
	"bytes"
	"io"
	"net"
	"time"
)

// DelayConnection returns a connection that passes data to and from remote after oneWayDelay.
func DelayConnection(remote net.Conn, oneWayDelay time.Duration) net.Conn {
	local, relay := net.Pipe()
	go copyDelayed(remote, relay, oneWayDelay)
	go copyDelayed(relay, remote, oneWayDelay)
	return local
}

func copyDelayed(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range segments {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // After a failure, the other direction closes source.
	}
}
