package connlimit

import (
	"net"
	"sync"
	"time"
)

// MaxHandshakeSize is a Limits.MaxReadSize with room for a TLS 1.3 handshake, which takes about 2 KiB, and for the
// headers of the first calls.
const MaxHandshakeSize = 16 << 10

// Limits bound the connections of a listener whose peers have not authenticated yet.
type Limits struct {
	MaxCount int
	// MaxReadSize, if not 0, is the number of bytes after which Read blocks until MarkAuthenticated or Close. It bounds
	// the memory that a peer can make any protocol layer buffer.
	MaxReadSize int
	// Timeout, if not 0, is the time after which an unauthenticated connection is closed.
	Timeout time.Duration
}

// A Gate applies Limits to each connection until MarkAuthenticated. When it is full, a new connection replaces a random
// one, unless the source of that one has fewer connections. To exclude a caller, even from the caller's own address,
// an attacker must therefore open about MaxCount connections during each of the caller's handshakes.
type Gate struct {
	limits Limits
	table  *Table
}

// NewGate returns an empty Gate.
func NewGate(limits Limits) *Gate {
	table := NewTable(limits.MaxCount)
	table.replacesEqualSource = true
	return &Gate{limits, table}
}

// AdmitConnection returns a limited connection over raw, or closes raw and returns false.
func (g *Gate) AdmitConnection(raw net.Conn) (net.Conn, bool) {
	conn := &gatedConn{Conn: raw, table: g.table, remainingSize: g.limits.MaxReadSize, released: make(chan struct{})}
	conn.isReadLimited = g.limits.MaxReadSize > 0
	if !g.table.AddConnection(conn) {
		raw.Close()
		return nil, false
	}
	if g.limits.Timeout > 0 {
		go conn.closeUnlessReleased(g.limits.Timeout)
	}
	return conn, true
}

// MarkAuthenticated lifts the limits of the connection whose LocalAddr method returned localAddress. gRPC and net/http
// give a handler that address, but not the connection. It is idempotent, and ignores connections without a Gate.
func MarkAuthenticated(localAddress net.Addr) {
	if address, isGated := localAddress.(gatedAddress); isGated {
		address.conn.releaseLimits()
	}
}

// LimitListener returns a listener whose connections pass through a new Gate.
func LimitListener(inner net.Listener, limits Limits) net.Listener {
	return gatedListener{inner, NewGate(limits)}
}

type gatedListener struct {
	net.Listener
	gate *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn, isAdmitted := l.gate.AdmitConnection(raw); isAdmitted {
			return conn, nil
		}
	}
}

type gatedAddress struct {
	net.Addr
	conn *gatedConn
}

// gatedConn allows one Read at a time.
type gatedConn struct {
	net.Conn
	table *Table
	// Only Read uses isReadLimited and remainingSize.
	isReadLimited bool
	remainingSize int
	// released is closed once the connection is authenticated or closed.
	released    chan struct{}
	releaseOnce sync.Once
}

func (c *gatedConn) LocalAddr() net.Addr { return gatedAddress{c.Conn.LocalAddr(), c} }

func (c *gatedConn) Read(buffer []byte) (int, error) {
	if c.isReadLimited && c.remainingSize == 0 {
		<-c.released
		c.isReadLimited = false
	}
	if !c.isReadLimited {
		return c.Conn.Read(buffer)
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.remainingSize)])
	c.remainingSize -= size
	return size, err
}

func (c *gatedConn) Close() error {
	defer c.releaseLimits() // After the socket is closed, so that a blocked Read fails.
	return c.Conn.Close()
}

func (c *gatedConn) releaseLimits() {
	c.releaseOnce.Do(func() {
		c.table.RemoveConnection(c)
		close(c.released)
	})
}

func (c *gatedConn) closeUnlessReleased(timeout time.Duration) {
	select {
	case <-c.released:
	case <-time.After(timeout):
		c.Close()
	}
}
