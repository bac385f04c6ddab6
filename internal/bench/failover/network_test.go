package failover

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

const (
	// resetTimeout is the outage after which a connection is reset, as by TCP_USER_TIMEOUT.
	resetTimeout = 3 * time.Second
	// routeSetupDelay precedes a host's first connection to another, as on an overlay network.
	routeSetupDelay = 120 * time.Millisecond
)

// network delays bytes by half of a round trip, and holds those that cross a partition. It has no bandwidth limit.
type network struct {
	getRoundTrip func(firstHost, secondHost string) time.Duration
	// routeTimes maps a pair of hosts to the time.Time from which the first reaches the second.
	routeTimes sync.Map
	// addedDelay is the time.Duration by which all bytes arrive later, and uplinkDelay applies to those from members.
	addedDelay, uplinkDelay atomic.Int64
	// hostDelays maps a host to the time.Duration by which the bytes to and from it arrive later.
	hostDelays sync.Map

	mutex     sync.Mutex
	listeners map[string]*listener
	current   *partition
}

type partition struct {
	hosts []string
	// peers holds the hosts that they cannot reach, or is nil for all others.
	peers []string
	// isOutbound limits the partition to the connections that hosts open.
	isOutbound bool
	// minWriteSize is the size of the smallest write that the partition holds.
	minWriteSize int
	start        time.Time
	healed       chan struct{}
	hasReset     bool
}

// isolateHosts cuts hosts off from all others, silently, until heal is called.
func (n *network) isolateHosts(hosts []string) (heal func()) {
	return n.startPartition(&partition{hosts: hosts})
}

func (n *network) startPartition(cut *partition) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cut.start, cut.healed = time.Now(), make(chan struct{})
	n.current = cut
	return sync.OnceFunc(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.current, cut.hasReset = nil, time.Since(cut.start) >= resetTimeout
		close(cut.healed)
	})
}

// findPartition returns nil if a connection from firstHost to secondHost carries a write of writeSize bytes.
func (n *network) findPartition(firstHost, secondHost string, writeSize int) *partition {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.current == nil || slices.Contains(n.current.hosts, firstHost) == slices.Contains(n.current.hosts, secondHost) {
		return nil
	}
	if peers := n.current.peers; peers != nil && !slices.Contains(peers, firstHost) && !slices.Contains(peers, secondHost) {
		return nil
	}
	if writeSize < n.current.minWriteSize || n.current.isOutbound && !slices.Contains(n.current.hosts, firstHost) {
		return nil
	}
	return n.current
}

type listener struct {
	host     string
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (n *network) listen(host, address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	added := &listener{host: host, accepted: make(chan net.Conn)}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	n.listeners[address] = added
	return added
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.cancel(); return nil }
func (l *listener) Addr() net.Addr { return new(net.TCPAddr) }

func (n *network) newDialer(host string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		n.mutex.Lock()
		server := n.listeners[address]
		n.mutex.Unlock()
		if server == nil {
			return nil, syscall.ECONNREFUSED
		}
		for n.findPartition(host, server.host, 0) != nil {
			if err := notify.Sleep(ctx, time.Second); err != nil { // TCP resends a SYN after 1 s.
				return nil, err
			}
		}
		roundTrip := n.getRoundTrip(host, server.host)
		routeTime, _ := n.routeTimes.LoadOrStore([2]string{host, server.host}, time.Now().Add(routeSetupDelay))
		if err := notify.Sleep(ctx, max(time.Until(routeTime.(time.Time)), 0)+roundTrip); err != nil {
			return nil, err
		}
		newEnd := func() *conn { return &conn{network: n, hosts: [2]string{host, server.host}, delay: roundTrip / 2} }
		dialed, accepted := newEnd(), newEnd()
		dialed.peer, accepted.peer, dialed.isDialed = accepted, dialed, true
		select {
		case server.accepted <- accepted:
			return dialed, nil
		case <-server.ctx.Done():
			return nil, syscall.ECONNREFUSED
		}
	}
}

// conn is one end of a connection. Its writes never block.
type conn struct {
	network *network
	hosts   [2]string
	delay   time.Duration
	peer    *conn
	// isDialed is true for the end at hosts[0].
	isDialed bool

	changed      notify.Signal
	mutex        sync.Mutex
	incoming     []segment
	readDeadline time.Time
	err          error
}

// A segment without data ends the stream.
type segment struct {
	data    []byte
	arrival time.Time
	// heldBy is the partition that the segment was sent into, or nil.
	heldBy *partition
}

func (c *conn) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *conn) sendSegment(data []byte) {
	delay := c.delay + time.Duration(c.network.addedDelay.Load())
	if c.hosts[0] == memberHost && c.isDialed {
		delay += time.Duration(c.network.uplinkDelay.Load())
	}
	for _, host := range c.hosts {
		if hostDelay, isSlow := c.network.hostDelays.Load(host); isSlow {
			delay += hostDelay.(time.Duration)
		}
	}
	sent := segment{data, time.Now().Add(delay), c.network.findPartition(c.hosts[0], c.hosts[1], len(data))}
	c.peer.update(func() { c.peer.incoming = append(c.peer.incoming, sent) })
}

func (c *conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	err := c.err
	c.mutex.Unlock()
	if err != nil || len(data) == 0 {
		return 0, err
	}
	c.sendSegment(slices.Clone(data))
	return len(data), nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	for {
		changed := c.changed.Changed()
		size, next, deadline, err := c.takeArrived(buffer)
		if size > 0 || err != nil {
			return size, err
		}
		var healed <-chan struct{}
		var arrived, expired <-chan time.Time
		if next.heldBy != nil {
			healed = next.heldBy.healed
		} else if !next.arrival.IsZero() {
			arrived = time.After(time.Until(next.arrival))
		}
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-changed:
		case <-arrived:
		case <-healed:
			c.releaseHeld(next.heldBy)
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (c *conn) releaseHeld(healed *partition) {
	if healed.hasReset {
		c.update(func() { c.err = syscall.ECONNRESET })
		c.peer.update(func() { c.peer.err = syscall.ECONNRESET })
		return
	}
	c.update(func() { c.incoming[0].heldBy = nil })
}

// takeArrived returns the first segment that has not arrived, if any, and the read deadline.
func (c *conn) takeArrived(buffer []byte) (size int, next segment, deadline time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.incoming) > 0 && size < len(buffer) {
		first := &c.incoming[0]
		if first.heldBy != nil || time.Now().Before(first.arrival) {
			return size, *first, c.readDeadline, nil
		}
		if first.data == nil && size > 0 {
			break
		} else if first.data == nil {
			return 0, next, deadline, io.EOF
		}
		copiedSize := copy(buffer[size:], first.data)
		if size, first.data = size+copiedSize, first.data[copiedSize:]; len(first.data) == 0 {
			c.incoming = c.incoming[1:]
		}
	}
	return size, next, c.readDeadline, c.err
}

func (c *conn) Close() error {
	c.update(func() { c.err = net.ErrClosed })
	c.sendSegment(nil)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return new(net.TCPAddr) }
func (c *conn) RemoteAddr() net.Addr                 { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
