package entry

import (
	"net"
	"net/netip"
	"sync"
)

// findSource returns the IPv4 address or the IPv6 /64 of a peer. Peers without an IP address share one value.
func findSource(peer net.Addr) netip.Prefix {
	endpoint, _ := netip.ParseAddrPort(peer.String())
	address := endpoint.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// anonymousTable holds the connections that are not in the memberTable. One source may fill it, as
// a NAT does after a failover, but then loses connections to the other sources.
type anonymousTable struct {
	mutex   sync.Mutex
	sources map[net.Conn]netip.Prefix // at most maxAnonymousCount
	counts  map[netip.Prefix]int      // each positive
}

func newAnonymousTable() *anonymousTable {
	return &anonymousTable{sources: map[net.Conn]netip.Prefix{}, counts: map[netip.Prefix]int{}}
}

// addConnection reports whether raw was added. In a full table, raw replaces a random connection,
// and closes it, if the source of that one has more connections than its own.
func (t *anonymousTable) addConnection(raw net.Conn) bool {
	source := findSource(raw.RemoteAddr())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for other, otherSource := range t.sources { // Iteration starts at a random element.
		if len(t.sources) < maxAnonymousCount {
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

// removeConnection is idempotent.
func (t *anonymousTable) removeConnection(raw net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(raw)
}

func (t *anonymousTable) removeLocked(raw net.Conn) {
	if source, found := t.sources[raw]; found {
		delete(t.sources, raw)
		if t.counts[source]--; t.counts[source] == 0 {
			delete(t.counts, source)
		}
	}
}
