package connlimit_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/net/connlimit"
)

type addressedConn struct {
	net.Conn
	address string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.address))
}

// connectFrom returns a nil server if gate refuses the connection.
func connectFrom(gate *connlimit.Gate, address string) (client, server net.Conn) {
	client, server = net.Pipe()
	server, _ = gate.AdmitConnection(addressedConn{server, address})
	return client, server
}

func isOpen(client net.Conn) bool {
	_ = client.SetReadDeadline(time.Unix(1, 0))
	_, err := client.Read(nil)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestReadStopsAtLimitUntilAuthenticated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxReadSize, sentSize = 100, 1000
		gate := connlimit.NewGate(connlimit.Limits{MaxCount: 2, MaxReadSize: maxReadSize, Timeout: time.Minute})
		for _, expectedSize := range []int{maxReadSize, sentSize} {
			client, server := connectFrom(gate, "192.0.2.1:1")
			go func() {
				_, _ = client.Write(make([]byte, sentSize))
				time.Sleep(time.Hour)
				client.Close()
			}()
			expectedDuration := time.Minute
			if expectedSize == sentSize {
				time.AfterFunc(time.Second, func() { connlimit.MarkAuthenticated(server.LocalAddr()) })
				expectedDuration = time.Hour + time.Second
			}
			start := time.Now()
			if data, _ := io.ReadAll(server); len(data) != expectedSize || time.Since(start) != expectedDuration {
				t.Errorf("read %d bytes in %v, expected %d in %v", len(data), time.Since(start), expectedSize, expectedDuration)
			}
		}
	})
}

func TestFloodIsBoundedAndExcludesNobody(t *testing.T) {
	const maxCount, floodAddress = 16, "192.0.2.1:1"
	gate := connlimit.NewGate(connlimit.Limits{MaxCount: maxCount})
	authenticated, server := connectFrom(gate, floodAddress)
	connlimit.MarkAuthenticated(server.LocalAddr())
	otherSource, _ := connectFrom(gate, "192.0.2.2:1")
	var flood []net.Conn
	for range 100 * maxCount {
		client, _ := connectFrom(gate, floodAddress)
		flood = append(flood, client)
	}
	openCount := 0
	for _, client := range flood {
		if isOpen(client) {
			openCount++
		}
	}
	if openCount != maxCount-1 {
		t.Errorf("%d connections of the flood are open, expected %d", openCount, maxCount-1)
	}
	if !isOpen(authenticated) || !isOpen(otherSource) {
		t.Errorf("authenticated connection is open = %v, other source's = %v, expected both", isOpen(authenticated), isOpen(otherSource))
	}
	otherSource.Close()
	if _, server := connectFrom(gate, "192.0.2.3:1"); server == nil {
		t.Error("a new source was refused")
	}
}

func TestIdleConnectionsDoNotExcludeTheirOwnSource(t *testing.T) {
	gate := connlimit.NewGate(connlimit.Limits{MaxCount: 4})
	for index := range 8 {
		if _, server := connectFrom(gate, "127.0.0.1:1"); server == nil {
			t.Fatalf("connection %d was refused", index)
		}
	}
}
