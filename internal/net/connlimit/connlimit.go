// Package connlimit bounds the connections of a public listener so that one source cannot exclude others.
package connlimit

import (
	"net"
	"net/netip"
	"sync"
)

// FindSource returns the IPv4 address or the IPv6 /64 of a peer. Peers without an IP address share one value.
func FindSource(peer net.Addr) netip.Prefix {
	endpoint, _ := netip.ParseAddrPort(peer.String())
	address := endpoint.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// Table holds a bounded number of connections. One source may fill it, as
// a NAT does after a failover, but then loses connections to the other sources.
type Table struct {
	limit   int
	mutex   sync.Mutex
	sources map[net.Conn]netip.Prefix // at most limit
	counts  map[netip.Prefix]int      // each positive
}

// NewTable returns a table for at most limit connections.
func NewTable(limit int) *Table {
	return &Table{limit: limit, sources: map[net.Conn]netip.Prefix{}, counts: map[netip.Prefix]int{}}
}

// AddConnection reports whether raw was added. In a full table, raw replaces a random connection,
// and closes it, if the source of that one has more connections than its own.
func (t *Table) AddConnection(raw net.Conn) bool {
	source := FindSource(raw.RemoteAddr())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for other, otherSource := range t.sources { // Iteration starts at a random element.
		if len(t.sources) < t.limit {
			break
		}
		if t.counts[otherSource] <= t.counts[source] {
			return false
		}
		other.Close()
		t.removeLocked(other)
	}
	t.sources[raw] = source
	t.counts[source]++
	return true
}

// RemoveConnection is idempotent.
func (t *Table) RemoveConnection(raw net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(raw)
}

func (t *Table) removeLocked(raw net.Conn) {
	if source, found := t.sources[raw]; found {
		delete(t.sources, raw)
		if t.counts[source]--; t.counts[source] == 0 {
			delete(t.counts, source)
		}
	}
}

// LimitListener returns a listener that keeps each connection in a Table of size limit until it is closed.
func LimitListener(inner net.Listener, limit int) net.Listener {
	return limitedListener{inner, NewTable(limit)}
}

type limitedListener struct {
	net.Listener
	table *Table
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.table.AddConnection(raw) {
			return limitedConn{raw, l.table}, nil
		}
		raw.Close()
	}
}

type limitedConn struct {
	net.Conn
	table *Table
}

func (c limitedConn) Close() error {
	c.table.RemoveConnection(c.Conn)
	return c.Conn.Close()
}
