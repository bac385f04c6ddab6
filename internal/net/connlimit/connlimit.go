// Package connlimit bounds the connections of a listener, and what they hold before they authenticate, so
// that one source cannot exclude others.
package connlimit

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
)

// FindSource returns the IPv4 address or the IPv6 /64 of a peer. Peers without an IP address share one value.
func FindSource(peer net.Addr) netip.Prefix {
	endpoint, _ := netip.ParseAddrPort(fmt.Sprint(peer)) // The peer of a Unix socket can be nil.
	address := endpoint.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// Table holds a bounded number of connections. One source may fill it, as
// a NAT does after a failover, but then loses connections to the other sources.
type Table struct {
	limit int
	// replacesEqualSource also lets a connection replace one whose source has as many, such as its own source.
	replacesEqualSource bool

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
	replaced, isAdded := t.insertConnection(raw)
	if replaced != nil {
		replaced.Close() // It may call RemoveConnection.
	}
	return isAdded
}

func (t *Table) insertConnection(raw net.Conn) (replaced net.Conn, isAdded bool) {
	source := FindSource(raw.RemoteAddr())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for other, otherSource := range t.sources { // Iteration starts at a random element.
		if len(t.sources) < t.limit {
			break
		}
		if surplus := t.counts[otherSource] - t.counts[source]; surplus < 0 || surplus == 0 && !t.replacesEqualSource {
			return nil, false
		}
		replaced = other
		t.removeLocked(other)
	}
	t.sources[raw] = source
	t.counts[source]++
	return replaced, true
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
